# sync-gives-up-while-sending: the command sync failed while its writes were steadily going out

**Status:** fixed.

**How it showed.** On a slow line it failed after 15 s with "nothing has arrived".

**Cause.** Only a change of the position counted as movement.

**Fix.** Acknowledgements count too, and so do the bytes that cross the links which it is waiting for.

**Test.** `TestSyncGoesOnWhileItsWritesAreGoingOut` in internal/cli/sync_test.go. It fails without the fix with "nothing has arrived for 5s". The first reproduction now
passes.

**Cost.** None known.

**Attempts to break it.** None yet.
