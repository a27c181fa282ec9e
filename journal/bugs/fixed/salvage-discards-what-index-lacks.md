# salvage-discards-what-index-lacks: after a crash, one bad bit made the repair delete every later write of other devices

**Status:** fixed.

**Found by** an independent check of damage.

**How it showed.** A hub had the only copy of a phone's 20 writes, and was killed. One bit went bad in an older operation, which the founder had too. The start cut the log and salvaged none of the 20.

**Cause.** A record names its parents by position. Only the index knew the damaged operation's id, and the index lags the log. So no descendant could be rebuilt, and each was passed over in silence.

**Fix.** Such records are kept, and made into operations when the damaged one is back: see [loose records](../../loose-records.md). The same holds for a key or a context that only the damaged record spelt, and for the records of a part that was set aside.

**Test.** `TestEverySoundRecordComesBackThoughNoIndexNamesTheDamagedOnes` and the rest of loose_test.go in internal/store/oplog, and `TestOthersWritesOutlastDamageToAParentThatNoIndexNames` in internal/node.

**Cost.** Such a cut reads `journal.times` once. Nothing changes for a save.
