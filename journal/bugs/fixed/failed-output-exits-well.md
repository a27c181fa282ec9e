# failed-output-exits-well: a command whose output could not be written exited with 0

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** With standard output on a full disk, `schema`, `sql`, `invite`, `replace` and others ended well, and left an empty file.

**Cause.** Errors of printing were dropped.

**Fix.** Standard output remembers its first failure, and the command then exits with 1, saying that its work is done but its answer lost.

**Test.** The script output.txtar, in internal/cli.

**Cost.** None known.

**Attempts to break it.** An independent check sent the output of some twenty commands to a full disk. All exited with 1 but `help`. A piped script runs on to its end first, and a write whose rows cannot be printed does not say that it is saved.
