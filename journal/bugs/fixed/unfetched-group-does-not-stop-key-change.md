# unfetched-group-does-not-stop-key-change: a hub that had never fetched a group changed a key of the root, and the group's rows vanished

**Status:** fixed.

**Found by.** An independent check of restores, on real processes.

**How it showed.** A lead opened the east. The founder heard of that only through the north, and renamed a shelter on which the east's tasks rested.

**Cause.** A group that was opened after the hub had all others did not count as lacking, so that nobody could stop such changes by opening a group.

**Fix.** It counts, and the floor has lost that state.

**Test.** `TestAHubThatHasNeverFetchedAGroupChangesNoKeyOfTheRoot` in internal/testing/acceptance/catchup fails without the fix.

**Cost.** Whoever may open groups can have such changes refused, until the hub's owner gives `--accept-old-disk`.

**An independent try at breaking it.** A cascaded change of key, an upsert and a guarded delete, while serving, by command after a kill, and after a restart; all were refused.
