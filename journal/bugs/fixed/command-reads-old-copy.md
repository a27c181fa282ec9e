# command-reads-old-copy: a command answered from a restored folder without its own saved write

**Status:** fixed.

**Found by.** An independent check of restores, on real processes.

**How it showed.** A phone's folder was restored with `cp -a`. `tidewatch sql` gave 6 where the phone had saved 10, with no warning, and exited with 0.

**Cause.** Commands opened the folder with `TrustOldDisk`, and only warned before calls that were on a list of paths.

**Fix.** The option, the warning and the list are gone. Commands pass the gate of [the one rule](../../one-rule-for-old-disks.md), and each takes `--accept-old-disk`. `export` still works on a copy, since it compares the old file first, and its file says that it is not whole.

**Test.** internal/cli/testdata/copy.txtar, which had asked for the answer.

**Cost.** A script that queries a copy of a folder needs `--stale` or `--accept-old-disk`.

**An independent try at breaking it.** 17 commands on a restored folder, and an export over a later backup; rows, history and writes were refused and the backup was left alone, but `explain` answered from the old log, and `chmod -R` now stopped an intact folder.
