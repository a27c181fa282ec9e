# root-ahead-says-synced: a group can say `synced` while the root shows a later write of an author whose earlier write in the group is missing

**Status:** open.

**Found by** a reading of the known limits against the promises.

**How it showed.** A hub enters a task in the north, and then renames a shelter. Two phones of the north have the new name from the south, and lack the task. Once they are linked, each answers with the new name, without the task, and says that the north is synced.

**Cause.** An operation of the root has no parent in a group. [No system can hold the root's write back](fixed/root-not-after-group.md), but the answer could name the group as unsynced, and that is not built.

**What is left to try.** The root's write already has [a trace](../../docs/protocol/writers.md#traces) of its author's last operation, but does not name that operation's group. If it did, a liar could keep the group unsynced until it is revoked. A session token already orders one client's own writes.

**Test.** `TestBugAGroupThatItsRootIsAheadOfIsNotSyncedWithAnotherThatLacksAsMuch`.
