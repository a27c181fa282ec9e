# Lives: keeping apart the rows that one key has had

## The problem

A row was known only by its key. A write could not say which row under that key it meant, so writers signed guesses: *ends* and a *cause* for an insert after a cascade, and a *source* for a change of key.
A late operation or a revocation made the guesses false. A new shelter's 5 bottles showed as 405, and two devices that renamed one row could double or lose its count, with no liar.
Sixty-eight bugs had this cause, and nine were open.

## The options

Two designs were modelled in Python, and searched with the same seeds. In both, an insert begins a life and an update names lives.

| | counts follow a change of key | a row with a counter cannot change its key |
| --- | --- | --- |
| rules, and new fields | 6, 6 | 4, 1 |
| failures in 40,000 honest histories | 1 | 0 |
| in 40,000 with a liar | 6 | 0 |
| in 80,000 thefts | 53 | 34 |
| of those, with an honest amount missing | 23 | 6 |

The second was built. [The slow model](slow-model-of-lives.md) was ported at the same time, apart from the engine, and changed how a writer chooses spare lives.
[docs/protocol.md](../docs/protocol/tables.md#lives) has the rules.

## How the fold is laid out

Three layouts were weighed.

- **A merge state for each life.** A delete and an orphan belong to every life, so each would be copied to all. 40,000 lives and 40,000 orphans would make 1.6 billion entries. It was not built.
- **Folding a key afresh whenever it has several lives.** It is the shortest, but each late recount of a busy row that had once been reused would read all its history. It was not built.
- **One state for each key, with a sieve.** A key that has had one life runs the old code unchanged. A *divided* key keeps the names of the lives that show, and its slots take only their writes. This was built.

Two rules were chosen so that a key with one life folds exactly as before, which is what lets the old code stay. An orphan that no insert precedes gives its constrained cells to every life. The model gave them to none, which differs only in claims.
And *constrained* goes by the orphan's own catalog, so dropping a constraint moves no write between lives.

A history entry spells its lives only if they are not the key's first. So the usual update adds no byte to the history, and a row's state grows by 8.
An update grows by 11 bytes on the wire: the name, a header, the flags and an empty list of references. The design had guessed 9.

`BenchmarkFlood` with 200,000 operations, twice each on a machine with a load of about 100, so only the garbage is a steady figure. Its updates name no lives.

| | before | after |
| --- | --- | --- |
| processor time for a live operation | 28.3 and 20.8 µs | 28.8 and 25.3 µs |
| garbage for a live operation | 1,820 B | 1,912 B |

## Keys with long histories

The first version counted all a key's lives for each insert or delete. `BenchmarkCrowdedRow` folds one more change to a row of 40,000 writes.

| the row has had | the change | rules 1 | first version | second version |
| --- | --- | --- | --- | --- |
| 20,000 deletes and inserts | another pair | 0.06 to 0.10 ms | 41 ms | 0.08 ms |
| one reuse, and then replacements | a replacement | 0.09 to 0.10 ms | 63 ms | 0.08 ms |
| concurrent inserts | an addition | 0.09 ms | 2.4 ms | 2.8 ms |
| concurrent inserts | an insert | 0.07 ms | 131 ms | 141 to 212 ms |

Reading only back to the last delete gained the first line. Judging a row that is one life by its own slots, and taking its `REPLACE` like an update, gained the second.
The last two need 40,000 lives that are all present, which only a liar makes. [Crowds of lives](crowds-of-lives.md) cured those, and says what still reads all of a key's inserts.

Counting the earlier lives only when they are asked about had a fault, which one of 10,000 random histories found: it read a chunk while another was being scanned, and reported the tables as damaged.

## The writer

**Netting.** Three shortcuts of rules 1 were wrong once an insert no longer reset the old row. The first was found by reading, the second by the search that compares one transaction with several (14 of 150 schemas), and the third by that search (1 of 400) and by the slow model's judge.

1. An insert after the transaction's own cascade dropped the earlier changes to its row. If one of those had pointed the row at the deleted parent, the old life stayed visible and the counts doubled.
2. A delete and an insert in a table that nothing points at were one `REPLACE`. A later update of the old row then reached the new one. They are now two changes, unless that would pass the limit of 10,000, so a reload of 10,000 rows still fits.
3. An addition before a delete and an insert was dropped. A concurrent `REPLACE` could bring the old life back without it.

**Ties.** The model ties lives by folding the whole database before and after each statement. The product lists, in `_tw_resting`, the parents and values on which a row's lives disagree, and looks up what the transaction removes or takes.
That table is empty in most databases, and then nothing is looked up. Skipping the rows that an earlier part of the transaction had written was a wrong guess: an addition there hid the need for a tie. Only the cells that were written are skipped.

**Dropping a constraint.** Deleting the key and keeping the visible lives by a `REPLACE` would need no recount, but would end the children of those lives. So the hidden life is written over and recounted, as designed.
The design missed that its children return with it. They are purged too. Where several founders must sign there was no purge, and hidden lives rejoined their rows: see [founders-drop-rejoins-old-life](bugs/fixed/founders-drop-rejoins-old-life.md).

**Changes of key.** The refusal holds under both rules, and the code that signed sources is gone. A row that its own transaction inserted may still move, since triggers do that to give a row its key.
`tidewatch replace` moves rows by the same statements as before, with a flag that no client can set, and their counters are recounted.

**Rules 1** keep their writer, in package `causes`. Its tests run under rules 1, and those that do not forge a cause run under both.

## What is worse than under rules 1

- An addition that is concurrent with a cascade and a new insert stays with the old life. Under rules 1 it joined the new row if it was the later. Its writer is told.
- A thief removes a row, an honest device enters it again under another parent, and that device later deletes the first parent. After the revocation the old life is hidden with that parent, where rules 1 gave its count back. `TestALaterDeleteInTheTransactionEndsNoRowThatWasEnteredAgain` has both answers.
- A writer who may not update a row, or whose operation is in another partition, cannot tie its lives. Its delete of one parent then hides only the lives under that.

The last two were at first lost without a word, as an independent check found: the delete had seen those writes, so they were not listed as stranded.
A tie cannot save the first, since it would revive the old life at once where the thief had only moved it. So both are listed. A removal no longer accounts for a hidden life if it had seen the key's visible one.
That goes by places within an operation, so the writer puts an insert after the removal whose cascade emptied its key.
