# timeless-restore-unnoticed: a restore that skips unchanged files and keeps no times is not noticed, if the backup was made in a run that was then killed

**Status:** fixed.

**How it showed.** The log was put back to what it had been earlier in the same run, and the stamp was left alone. The folder was not taken for a copy, so a command would write without the warning.

**Cause.** Such a restore puts back every file that has changed, and each gets the present time. The folder is then like that of a run which was killed just after the backup.

**Fix.** Each save of the device's own operations gives `origin-pulse` new contents, before anybody learns of them, and then sets its time of modification to a fixed one. A restore that takes back such a save must write that file, and if it keeps no times, the file shows it.

**Test.** The last case of internal/cli/testdata/copy.txtar. It fails without the fix with "no match for `has been copied or restored`". It replaces the reproduction, which wrote the log's bytes by itself, so that no code of the product ever saw the log grow.

**Cost.** A few system calls, and no fsync, for each save of the device's own. `Options.AfterOwnSave` is new. A restore that takes back only other devices' operations is not noticed this way, and forks nothing. Nor is one noticed if a power cut has undone the file's changes since the backup, or if the backup copied it after the last write and the log before.

**Attempts to break it.** An independent check restored with `cp` and `rsync` in 17 ways. `rsync -r` from a backup that had kept its times was not noticed, since `origin-pulse` always has one size and time, and the key forked; nor was `rsync -a` within two seconds of the backup.
