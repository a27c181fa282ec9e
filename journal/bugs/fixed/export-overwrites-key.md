# export-overwrites-key: `export` replaced a replica's key or log, if that was the file that was named

**Status:** fixed.

**How it showed.** `tidewatch export --dir x x/key` said "Wrote 8 operations", and the device's private key was gone.

**Cause.** An output file replaced whatever was at its path.

**Fix.** `export`, `export --sqlite` and a new proposal replace no file in a folder that holds a replica, their own or another.

**Test.** internal/cli/testdata/own-files.txtar. Without the fix its first `export` succeeds.

**Cost.** A backup that is kept in the replica's own folder needs a new name each time.

**Attempts to break it.** An independent check ran the real program with a link to the folder, a symbolic and a hard link to the key, `..`, a trailing slash and a relative path. The key outlasted them all.
By reading, the key of a folder that had lost its log was still replaced. That is mended, and is in the test.
A second independent check replaced the key with `export a/missing/../key`: the check asked the system about that path, and the write used the cleaned one. Both now use the same. By reading, the log of a folder that had lost its key was also
replaced. Both are in the test, which failed on the first with "unexpected command success". Nobody has attacked these mends.
