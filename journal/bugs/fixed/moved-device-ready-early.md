# moved-device-ready-early: a restored phone stopped waiting for a hub that was delivering

**Status:** fixed.

**How it showed.** The phone had been moved to another group after its backup was made. It said that it was ready after five seconds, and its next write forked its key.

**Cause.** `Granted` went only to members of several groups. The phone had one, and was no newcomer, so it passed over its new group's history. Nothing was saved, and so
it saw no progress.

**Fix.** `Granted` goes to every reader whose grant in a group comes in the list.

**Test.** `TestARestoredDeviceWaitsForTheGroupThatItWasMovedTo` in groups_rights_test.go, which is the first reproduction. It fails without the fix with "it is ready
without its own write".

**Cost.** One more message when a device first fetches its group.

**Attempts to break it.** An independent check restored a phone that had gained a second group and kept its first, by a grant in that group and by one in the root, beside a hub at 50 kB a second. It was not ready before it had its own write.
