# damaged-slot-forgets-answer: after damage to the file of request ids, the retry of an action, or of a write that changed nothing, acts again

**Status:** open.

**How it showed.** A `DELETE` with a request id found no row. A row was inserted, one bit of `requests` went bad, and after a restart the retry deleted the row.

**Cause.** The file is the only copy of an answer that has no note in the log: that of a grant or another action, of a write that changed nothing, or of one that came back through a repair.

**What was tried.** [damaged-ring-forgets-answers](damaged-ring-forgets-answers.md) recovers all other answers. A second copy of each slot, in another sector, would mend these. It was not built.

**Test.** `TestBugARetryOfAWriteThatChangedNothingActsAfterDamage` in internal/store/replica/bug_damaged_slot_forgets_answer_test.go is expected to fail.
