# read-only-disk-names-no-way-out: on a read-only disk, `export` failed without saying how to rescue the unsent writes

**Status:** fixed.

**Found by** an independent check of the operator's tools.

**How it showed.** Every command said only that it could not remove `api-addr`.

**Cause.** A folder is opened for writing, since a start may have to finish a save or a repair.

**Fix.** Nothing was lost: a copy of the folder exports all its writes and values, with no flag. The refusal now says so. An export in place still fails, and would need a way to open a folder that writes nothing.

**Test.** `TestAReadOnlyDisksRefusalSaysHowToGetTheWritesOut`, in internal/cli, which needs root.

**Cost.** None.
