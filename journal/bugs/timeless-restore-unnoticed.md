# timeless-restore-unnoticed: a restore that skips unchanged files and keeps no times is not noticed, if the backup was made in a run that was then killed

**Status:** open.

**How it showed.** The log was put back to what it had been earlier in the same run, and the stamp was left alone. The folder was not taken for a copy, so a command would write without the warning.

**Cause.** Such a restore puts back every file that has changed, and each gets the present time. The folder is then like that of a run which was killed just after the backup.

**What was tried.** [skipping-restore-unnoticed](skipping-restore-unnoticed.md) notices a restore that keeps times, except on Windows. A record of the log's length outside the folder would notice this one. It was not built.

**Test.** `TestBugARestoreThatSkipsFilesAndKeepsNoTimesIsNotNoticed` in internal/cli/client/bug_timeless_restore_unnoticed_test.go is expected to fail.
