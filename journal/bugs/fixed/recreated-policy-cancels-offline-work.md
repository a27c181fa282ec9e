# recreated-policy-cancels-offline-work: a transaction that dropped a policy and created it again cancelled writes that both allowed

**Status:** fixed.

**Found by.** An independent check of the core promises, on real processes.

**How it showed.** A member wrote while offline. The founder sent `DROP POLICY p ON t` and `CREATE POLICY p ON t` in one transaction. Both policies allowed the write, and it was cancelled everywhere, with no warning.

**Cause.** Each statement was an operation of its own. The drop was a barrier by itself, judged by a state that the transaction never committed, and a later policy revives nothing.

**Fix.** If a transaction gives a table a policy after dropping or replacing one there, those statements and all between them are one operation (internal/store/sandbox/barrier.go). Where they cannot be, the later statement is refused.

**Test.** `TestATransactionThatChangesPoliciesCancelsOnlyWhatItsOutcomeForbids` and `TestAPolicyIsRefusedIfItCannotShareAnOperationWithAnEarlierDrop` in migration_test.go.

**Cost.** The later statement is refused if a write stands between them, or if they would mean something else as one text, as when a policy is replaced twice. A script without `BEGIN` still commits the drop by itself, and that cancels what it forbids.

**Attempts to break it.** An independent check put renames, dropped columns, views, tables, roles and savepoints between the two statements, and changed two policies and two tables at once. The offline write lived each time.
