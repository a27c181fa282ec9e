# stale-copy-settles-new-list: a reinstated device said that it was synced in a group of which it lacked every write

**Status:** fixed.

**How it showed.** `TestEveryClaimHoldsInRandomRunsWithGroups` found it in one of its first hundred seeds. A clerk whose grant lay in the root was revoked, and the revocation was withdrawn while it was away. On its return it said `synced` in its group for seconds, without the writes that its hub had there.

**Cause.** It set those writes aside as unwanted, since they came before the withdrawal. It then opened the list again. But a copy that is aside settles the entries of every list, and such copies are judged again only four times a second. So the new list passed over them too, and counted as judged by the present grants.

**Fix.** A list that starts while such copies have yet to be judged again counts as judged by the earlier grants. If it passes over anything, it is not level, and is opened again half a second later.

**Test.** `TestADeviceThatIsReinstatedWhileAwayIsNotSyncedWithoutItsGroup` in groups_agree_test.go. It fails without the fix with "it is synced, and lacks the write".

**Cost.** Such a device is synced about half a second later.

**Attempts to break it.** An independent check read it for a change of grants just before and just after the start of a list, and found nothing. The search that found it had failed once more, for another cause: [stale-list-answers-inquiry](stale-list-answers-inquiry.md).
