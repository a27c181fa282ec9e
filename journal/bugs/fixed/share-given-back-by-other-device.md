# share-given-back-by-other-device: the recipe for a share let a person's other device give it back

**Status:** fixed.

**Found by** an independent check of procedures.

**How it showed.** 120 were handed out of 100.

**Cause.** `give_back` tested only the holder, whom a person's devices share.

**Fix.** `give_back` takes the caller's `device`, and refuses any but the share's. The first reproduction has its own copy of the old recipe, so it still overdraws.

**Test.** `TestStockIsNeverOverdrawnAndAShareIsSpentOffline`.

**Cost.** Whoever has copied the recipe must migrate.
