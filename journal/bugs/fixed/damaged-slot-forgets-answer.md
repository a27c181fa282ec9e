# damaged-slot-forgets-answer: after damage to the file of request ids, the retry of an action, or of a write that changed nothing, acts again

**Status:** fixed.

**How it showed.** A `DELETE` with a request id found no row. A row was inserted, one bit of `requests` went bad, and after a restart the retry deleted the row.

**Cause.** The file is the only copy of an answer that has no note in the log: that of a grant or another action, of a write that changed nothing, or of one that came back through a repair.

**Fix.** Every slot is written and fsynced in `requests.copy` too. A start takes each slot from the copy in which it is sound, and writes it to both again.

**Test.** `TestARetryOfAWriteThatChangedNothingOutlastsDamage` in internal/store/replica/replica_test.go, which is the reproduction, and then damages the other copy. Without the fix the retry deletes the row. The tests of [damaged-ring-forgets-answers](damaged-ring-forgets-answers.md) now damage both copies.

**Cost.** One more fsync for each save that has a request id, and twice the space. An answer with no note in the log is still lost if its slot is damaged in both files between two starts.

**Attempts to break it.** An independent check damaged, cut or removed either copy in 40 random runs, with kills, drops and damage to the log, and no retry acted again. One did when `requests` had lost a write in a ring that had gone round, since its older sound slot is preferred to the copy's.
