# staged-folder-loses-new-key: a new device's folder that is copied to it loses `new-key`, even if that was written there by hand

**Status:** fixed. The fix of [early-copy-passes-for-new](early-copy-passes-for-new.md) caused it. It is milder than that bug, since nothing is lost.

**Found by.** An independent check that attacked the fixes to restores, on real processes.

**How it showed.** A key was made by `tidewatch id`, its folder was copied to the device, and `new-key` was written there as [operating.md](../../../docs/operating.md#backup-and-restore) says. The first command removed that file, and said nothing.
A coordinator then refused the device's ticket, since another group had had a revocation. After a first join by file, `serve` answered `catching_up` without end. Both work if only `key` is copied.

**Cause.** `NoteRestore` in internal/cli/client/origin.go cannot tell a `new-key` that came with the copy from one that was written afterwards.

**What was tried before the fix.** No fix was built, for lack of time. The owner's word could have another form than the note that `id` writes, and then be kept.

**Fix.** The program now writes `was made here` after the key in `new-key`, and a copy loses only a file that says so. A file with the key alone is the owner's word, and stays. So does one that an earlier build has made, if its folder is copied before it is first opened.

**Test.** `TestACopiedFolderKeepsANewKeyFileThatWasWrittenByHand` in internal/cli/new_key_test.go. It failed before the fix.

**An independent try at breaking it.** new-key written with CRLF, before or after the copy, and two copies with id between; each counted as new. With status between the copies it counts as restored, and waits.
