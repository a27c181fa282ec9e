# merge-drops-last-column: a column vanishes when a concurrent change takes its table's 1,024th place

**Status:** fixed.

**Found by.** An independent check of the stated limits, on real processes.

**How it showed.** A table had had 1,023 columns, and had two left. Two founders who were apart each added a column and filled it. After the merge one column was gone, with no conflict and no alert (P77, P17). Its values are still in the log. By reading, the 4,095th table goes the same way.

**Cause.** `addColumn` in internal/core/schema/column.go leaves out a column beyond `limit.Columns`, and counts the dropped ones too.

**Fix.** A founder's device refuses a column or a table beyond one founder's share of the room, so the merge of as many lines of change as there are founders always fits. That needs no rules number. Under rules 3 a drop also frees its place, so the share binds only from five founders on.

**What failed.** Counting only present columns left the case of five founders who each add 240. A share for each author could not be counted, since a proposal's author is a one-time key. So the share counts all later additions in the writer's own past.

**Cost.** With 16 founders, a table can have 48 to 63 columns beyond its first definition. A column that an earlier merge left out stays out. Founders who sign more concurrent changes than there are founders can still overflow.

**Test.** `TestAMergeKeepsATablesLastColumns` in acceptance/schemas, and `TestAMergeHasRoomForAllThatEachFounderMayAdd` in core/schema. With `CheckShare` made to allow everything, the second fails under each rules number: five founders have 1,201 columns, and the merge 1,024.

**What a later check showed.** Six founders who each dropped the same first columns were each given that room. Only later additions now count towards a share, which `TestDroppingAFirstColumnGivesAFounderNoRoom` tests.

**An independent try at breaking it.** Six founders each filled their share while apart, under rules 2 and 3; every value was kept. When all six first dropped the same columns, the merge lost values again (shared-drops-overflow-merge).
