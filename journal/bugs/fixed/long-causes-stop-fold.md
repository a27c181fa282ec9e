# long-causes-stop-fold: a few megabytes of crafted causes stop the fold, or fill the disk

**Status:** fixed.

**How it showed.** Nine valid operations of 1 MB, which three volunteers can afford, ended the fold with "sqlite3: out of memory" when they came in one batch. Half a megabyte of causes on rows with long keys
took 18 s to fold. After 4 MB of terms each addition to their row took 0.85 s, and after 4 MB of dots 0.2 s.

**Cause.** The fix of [many-causes-refused](many-causes-refused.md). A term takes one byte in an operation, and was charged that. It takes 33 in the row's history, all of which a step stores as one value.
The index of causes also held the row's key, of up to 1 KiB, for each operation that a cause mentions.

**Fix.** A body has at most 131,072 terms, and a step counts their length in the history. The index gives rows by number. Each term, and each dot in an insert's ends, costs 32 bytes more of an allowance.
An honest writer bounds its own terms, since it takes over those of a parent's cause, which may be a thief's.

**Test.** `TestLongCausesDoNotStopTheFold` and `TestACauseStoresItsRowsKeyOnce` in internal/store/tables/causes_test.go. Without the fix they fail with "out of memory" and "4096 terms take 19456000 bytes".
`TestABodyHasBoundedTerms` in internal/core/op and `TestAnAllowancePaysForEachTermAndEachDotThatEnds` in internal/core/ledger hold the new rules.

**Cost.** Validity: the bound and the charge. An insert after a cascade pays about 100 bytes more. An addition to a row still costs time in proportion to the live causes and ends that a thief's allowance has paid for there.

**Attempts to break it.** An independent check read the index and the writer's bounds, and ran [random histories with groups](../../stamps-and-theft.md#groups) over the index. Those found nothing. The bound on a body was not attacked. Crafted anchors did stall the writer: see [anchors-stall-writer](anchors-stall-writer.md).
