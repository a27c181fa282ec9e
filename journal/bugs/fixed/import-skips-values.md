# import-skips-values: `import` skipped the values of a device that was not enrolled yet

**Status:** fixed.

**Found by** a reading of the documents against their earlier promises.

**How it showed.** The rows came and the photos did not, with exit 0.

**Cause.** The device followed no group, so no row named anything.

**Fix.** [The rule](../../custody-of-values.md): import takes every value that the device has not erased. A cache also evicted what the same import had just stored, and now evicts only what was fetched on demand.

**Test.** internal/cli/testdata/values.txtar, and `TestACacheDoesNotEvictWhatAFileHasBrought`.

**Cost.** A phone holds what it has imported, beyond its cache, until it has handed that over.

**An independent try at breaking it.** Imports by a device of another group and by a courier with a cache; both took the value, and the first gave it up once the row was deleted.
