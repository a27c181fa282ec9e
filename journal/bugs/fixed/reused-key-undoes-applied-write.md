# reused-key-undoes-applied-write: entering a new row took an applied write out of another row

**Status:** fixed. Under rules 2 the insert is refused, or the write is listed again.

**Found by.** An independent check of clients, on real processes.

**How it showed.** A revocation cancelled a row's insert, and an honest note on that row was applied to another. Someone then entered the old key. The note left its row, and nothing listed it (P149, P56).
A note that had not been applied left the list too.

**Cause.** An orphan belongs to every life of its key. So it counted as in its row, though the new insert came later and had replaced all of it. Only a write to a counter had to follow the insert.

**Fix.** An orphan with no counter is in its row only if it names the life, or follows one of its inserts. So it stays listed, and under rules 3 its application goes on counting.
Rules 2 are frozen. There the inserter refuses while the applied value shows. If the inserter had not heard, the write is listed again, and can be applied only [with the settler's own values](overrun-application-outlasts-its-author.md).

**What was weighed.** To demand a later time of every update would list those that a `REPLACE` has knowingly replaced.

**Test.** The last three in internal/testing/acceptance/rows/returned_test.go, and both models. The slow one showed that a liar's orphan must make even a key with one insert a suspect.

**Cost.** A new rule of the fold, so the tables are rebuilt once. In a database that has settlements, each insert looks its key up in one more map.

**An independent try at breaking it.** The first case again, and revoking the author of an applied orphan; rules 3 held, and under rules 2 the value stayed (overrun-application-outlasts-its-author).

**An independent try at breaking it.** The same runs, with the released program as a peer under rules 2; each write stayed applied or was listed, and the hashes agreed.
