# two-successors: two tickets to replace one key each let a device in

**Status:** fixed.

**Found by.** An independent check of the operator's tools.

**How it showed.** `replace` was run twice for one key. Both tickets admitted a device with the same name and roles, and the second device got no rows.

**Cause.** The inviter looked for a successor when it issued a ticket, and not when one was used.

**Fix.** A device that claims such a ticket voids the inviter's other tickets for that key, in the same save. See [the rule](../../handover.md).

Two inviters who each replace the key still admit one device each. They may be out of each other's reach, and each could grant those roles anyway.

**Test.** `TestOnlyTheFirstDeviceToJoinSucceedsAKey`, in internal/testing/acceptance/members.

**Cost.** If the first device gives up in the middle of its join, a third `replace` is needed.

**An independent try at breaking it.** Two tickets, with the inviter killed between the joins; the second was void.
