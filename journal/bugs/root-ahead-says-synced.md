# root-ahead-says-synced: a hub, and a phone on its word, can say `synced` while the root shows a later write of an author whose earlier write in a group is missing

**Status:** open.

**Found by** a reading of the known limits against the promises.

**How it shows.** A device enters a task in the north, and then renames a shelter. Only the new name gets out, by way of the south, before the device goes away. A hub then has the new name without the task, and it and the north's phones say that the north is synced.

**What is fixed.** With no link to a hub, the phones now name the north as unsynced, also to each other and after a restart. `TestAGroupThatItsRootIsAheadOfIsNotSyncedWithAnotherThatLacksAsMuch` and `TestAHubEndsTheLeadOfARootWriteThatCameOnAnOutsidersLink` show that.

**A dead link counts as a hub's word.** A phone that is level with a hub goes by that hub, also in the half minute for which a dead link goes unnoticed. If the root's write comes in that time, the phone notes no wait, and nothing makes one when the link ends.
So the wrong `synced` lasts for the whole split, although the hub never vouched for that state. An independent check still saw it after 77 s, and after a restart.
A fix has not been tried, and no test shows this case yet. The phone could keep such a wait dormant, drop it once the hub is heard level again, and begin it if the link ends first.

**Why the rest is open.** The root's write does not say in which group its author had written, and [cannot be held back](fixed/root-not-after-group.md). A hub would have to doubt every group in which the author may write. For an author with the scope `*` that never returns, that is every group on every device, for good.
[When the root leads](../when-the-root-leads.md) has the options. A session token orders one client's own writes.

**Test.** `TestBugAHubWhoseRootIsAheadOfAGroupIsNotSyncedThere` in internal/testing/acceptance/groups.
