# mirror-loses-renamed-table: the copy of a named table was deleted when the table was renamed

**Status:** fixed.

**Found by** an independent check of the mirror.

**How it showed.** The mirror dropped the copy, logged nothing, and ran on.

**Cause.** The stream chose tables by name, so it had a `drop` and no `create`.

**Fix.** The stream ends with `not_found` and the new name, before the `drop`. See [the rule](../../a-mirror-that-goes-on.md).

**Test.** `TestAStreamEndsBeforeItDropsANamedTableThatIsRenamed` and the stories in internal/testing/acceptance/copying, and `TestTheCopyOfANamedTableOutlastsItsRenaming` in examples/mirror.

**Cost.** A reader of named tables must begin again under the new name.
