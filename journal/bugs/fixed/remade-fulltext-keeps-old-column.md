# remade-fulltext-keeps-old-column: a full-text index that is made again goes on searching the column that it had before

**Status:** fixed.

**Found by.** An independent check of migrations, at d1b82ab3.

**How it showed.** A founder dropped an index, swapped two columns' names, and made the index again with the same text. Devices that had the old index searched the old column, and a new device the new one, under one state hash. `verify` passed.

**Cause.** A stored index was kept if its SQL was equal, and that has only the columns' names.

**Fix.** The stored shape has the columns' ids. The tables of d1b82ab3 are rebuilt at the first start, as their format is older. `verify` now compares each index's copy of the text with its table.

**Cost.** `verify` reads the indexed texts once more.

**Test.** `TestAFullTextIndexThatIsMadeAgainSearchesItsNewColumn` in internal/testing/acceptance/schemas, and `TestAuditFindsAFullTextIndexThatDiffersFromItsTable` in internal/store/tables.

**An independent try at breaking it.** Verify on 16 schemas with awkward names and types; no false alarm. The swap of columns was not repeated.
