# export-overwrites-key: `export` replaced a replica's key or log, if that was the file that was named

**Status:** fixed.

**How it showed.** `tidewatch export --dir x x/key` said "Wrote 8 operations", and the device's private key was gone.

**Cause.** An output file replaced whatever was at its path.

**Fix.** `export`, `export --sqlite` and a new proposal replace no file in a folder that holds a replica, their own or another.

**Test.** internal/cli/testdata/own-files.txtar. Without the fix its first `export` succeeds.

**Cost.** A backup that is kept in the replica's own folder needs a new name each time.

**Attempts to break it.** None yet.
