# sync-ignores-salvage: `tidewatch sync` ended well while the only copies of the device's writes waited in `salvage`

**Status:** fixed.

**Found by.** An independent check that recorded what clients were told while real processes failed.

**How it showed.** A phone made 20 writes offline, and one bit of the third decayed. After the repair, `sync` said "In sync" and ended well. The hub had 2 of the 20.

**Cause.** It waited for acknowledgements only of what was in the log.

**Fix.** It is not done while a write of the device's is known to be missing. When its patience ends, it fails with the status's reason, which says how to accept the loss.

**Test.** `TestASyncIsNotDoneWhileOwnWritesAreCutFromTheLog` in catchup_test.go fails without the fix with "the sync is done".

**Cost.** Such a device's `sync` fails until the writes are back, or `salvage` is moved out of the folder.

**Attempts to break it.** An independent check spoilt an early write and the last one, in a group that was followed and in one that was left out, and ran `sync` twice. It ended well only when the peer had every write.
