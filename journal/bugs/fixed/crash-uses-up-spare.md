# crash-uses-up-spare: after a serve was killed on a full disk, no command reached the next one

**Status:** fixed.

**How it showed.** On a full tmpfs, commands failed with "another process has m/e open, and serves no API".

**Cause.** The first run had turned `api-spare` into `api-run`, and only a clean stop turns it back.

**Fix.** With no spare, the old `api-run` is overwritten in place.

**Test.** `TestAServeOnAFullDiskSaysWhereItsAPIIsAfterACrash` in internal/cli/publish_test.go. It fails without the fix because the folder has the old address.

**Cost.** None known.

**Attempts to break it.** An independent check only read it, and ran its test twice. Nothing was found.
