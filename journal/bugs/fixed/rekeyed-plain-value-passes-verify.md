# rekeyed-plain-value-passes-verify: `verify` and `export` miss a lost value of a plain column, once its row has changed its key

**Status:** fixed.

**Found by** an independent check of backups. d1b82ab3 has it too.

**How it shows.** A handle is in a column that is not erasable, the row changes its key, and the author loses the value's file. `verify` says that all is well, and `export` only warns (P32).

**Cause.** A change of key writes the handle again, so `isLost` takes it for [a copied handle, whose value an earlier build may have erased](lost-plain-value-passes-verify.md).

**Fix.** The excuse is deleted. A value is lost if the device first wrote its handle, a write of its own names it now, and the file is missing.

**Test.** `TestABackupFailsForALostValueOfAPlainColumnOnceItsKeyHasChanged`, in internal/testing/acceptance/values.

**Cost.** A value that d1b82ab3 erased while a plain column named it now counts as lost, which it is. `export` writes the rest and fails, until the cell is cleared.
