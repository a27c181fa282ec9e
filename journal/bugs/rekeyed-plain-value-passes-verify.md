# rekeyed-plain-value-passes-verify: `verify` and `export` miss a lost value of a plain column, once its row has changed its key

**Status:** open.

**Found by** an independent check of backups. d1b82ab3 has it too.

**How it shows.** A handle is in a column that is not erasable, the row changes its key, and the author loses the value's file. `verify` says that all is well, and `export` only warns (P32).

**Cause.** A change of key writes the handle again, so `isLost` takes it for [a copied handle, whose value an earlier build may have erased](lost-plain-value-passes-verify.md).

**Tried.** No fix yet.

**Left to try.** Excusing the value only if no row named it for some time between the two writes.

**Test.** `TestBugABackupExcusesALostValueOfAPlainColumnOnceItsKeyHasChanged`, in internal/testing/acceptance/values.
