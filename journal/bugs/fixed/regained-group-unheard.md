# regained-group-unheard: a narrowed device could miss that it had been granted its group again

**Status:** fixed.

**How it showed.** Random grants and revocations found it. A phone that follows only the south said that it was synced, and followed no group, though it held a grant there.

**Cause.** Having lost its group, it asks for the root alone, until the peer starts that list again for a change of its rights. If the change came just before that list had started, there was no second start.

**Fix.** A sender that starts such a list, for a reader that may read its group again, starts it again at once.

**Test.** `TestANarrowedDeviceHearsOfAGrantThatCrossesItsRequestForTheRoot` in internal/sync/engine/access_test.go. It fails without the fix with "not within 30s".

**Cost.** One more `Again` in that case.

**Attempts to break it.** An independent check only read it, and ran its test twice. Nothing was found.
