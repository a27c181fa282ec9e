# Authority that costs what it touches

**The problem.** One stolen coordinator could stop every replica with valid operations. 80,000 grants to itself froze a replica for 36 s, at the revocation and
at every later start. 2,000 revocations with long cuts stopped writes for 26 s, and twice as many for 150. A withdrawal repeated 40,000 times made 108 MB of
log. Puppets took 988 MB of memory after their maker was revoked. The first design kept every act in memory, and gave each operation the set of barriers in its past.

## What was built (01fa313)

**No operation needs its barriers any more.** "Not revoked in its own past" was the only rule that asked, and it went with the change of format. What is left of
a past is its set of schema versions, which only founders can add to.

**Only live acts are in memory,** in maps of numbers that can be rolled back. A cancelled grant is read from the log when something asks for it. The ledger's
checkpoint rides on the log's, so a start reads only the acts that were live.

**What any number of revocations spare has a fixed size.** A cut has at most four branches, and so has the intersection of several. Each grant's standing
revocations are the leaves of a Patricia trie, whose branches remember that intersection. One revocation more or less costs the trie's depth. Keeping only
the running intersection was not enough, as a withdrawal must undo it.

**Verdicts are revised by rank,** from the top, and only along the part of a chain between the old reach and the new.

With 40,000 grants and 10,000 revocations, the ledger takes 20 MB where it took 33, and opens in the same 0.4 s. Checking a write with 400 parents
takes 8 µs on a busy machine, of which about half is the parents, and allocates nothing.

## What the test of growth found

`internal/testing/hostile` runs 19 attacks at two sizes, and again at a large one. Its first run (2b0222a) found three costs that the rewrite had missed.

| attack | before | after (ecaef32) | cause |
| --- | --- | --- | --- |
| 320,000 grants to itself | revoking 11 s, starting 4.5 s | 2.0 s and 0.9 s | SQL had a row for each grant, with its status in it |
| 8,000 revocations with cuts of 50 | over 150 s in all | 10 s in all, and no batch over 0.03 s | the trie's memory was emptied whenever it was large, by the count of revocations and not of their grants |
| puppets that are each suspended | 7 times the garbage for 4 times the size | linear | the list of forks was sorted anew for each batch |

For the first, making the deletes faster was considered: rows in the order of the log, and a range delete. That still pays for each grant. Now what an
operation says is stored once, a verdict changes one row, and `tidewatch_grants` is a view. The price is that cancelled grants keep their rows on disk until the
tables are rebuilt.

**A wrong guess:** that small sizes would show every quadratic cost. The second row passed at 40 and 160 revocations, since the cache was never emptied there. Only the large run showed it.

## Limits that remain

Revoking a key still takes each of its live grants out of the maps and the hash, on the write path, at about 6 µs each. A start reads every live act. Only a
role with no allowance can make enough of those to matter.
