# export-fails-on-earlier-serve: `export` failed while a `serve` of d1b82ab3 was still running

**Status:** fixed.

**Found by** an independent check of values.

**How it showed.** After the program was upgraded, each backup of a database with values failed with `unknown field "without_lost_values"`, until `serve` was restarted.

**Cause.** The command always sent that new field, and the API refuses unknown ones.

**Fix.** After a `bad_request`, it asks again without the new fields. The file is then as d1b82ab3 writes it, with no list of erased values, so an old backup that has any other value is kept.

**Test.** `TestExportWorksWithAServeThatHasYetToBeUpgraded`, in internal/cli.

**Cost.** None.

**Later.** The fallback and its test went with [the code for older builds](../../one-wire-version.md). Restart `serve` when the program is replaced.
