# crowded-row-slows-writes: a liar who has inserted one row tens of thousands of times makes writes wait with each further insert

**Status:** open.

**Found by.** An independent check with crafted operations, on real processes.

**How it showed.** A member with an allowance of 4 MB inserts one row of 8 counters 40,000 times, each with another source, and then 20 more times a second. Honest writes to another row take half a second, on a busy machine.
With 400,000 inserts they took 6 s. Inserts with ends do nearly as well, and did before there were sources. It ends with the revocation.

**Cause.** Such an insert can change which earlier ones count, so the fold totals each counter again from the row's history. A sponsor's share counted rows, and not that work.
The fix of [same-move-doubles-counters](fixed/same-move-doubles-counters.md) added the way in by sources.

**What was tried.** The repeated inserts are now found once for the row, and no longer once for each counter. That was built, and lowers only the constant.

An index of each row's sources was then built, so that an insert with a new one totals nothing again. It was left out, since a liar has only to choose another write. These are the writes that one change made the fold weigh, in a row of 5,000, as sampled in units of 4,096:

| the liar's change | without the index | with it |
| --- | --- | --- |
| an insert with a new source | 4,096 | 0 |
| a back-dated insert with a source that the row has | 8,192 | 8,192 |
| a back-dated recount, in a row of plain additions | 4,096 | 4,096 |

The last has no source and no ends, so taking sources out again would not cure the bug either. It needs the sum of the live additions after any point in the order, and so a balanced tree for each counter in place of the row's append-only history.
Anchors reorder that tree whenever a verdict changes, and ends cut it by author. That was not built.

The share is now charged, which covers every way in. The fold samples the writes that it weighs again, and the sponsor of the change pays a row for every 32 of those that are its own.
It pays nothing for others' writes, or a thief could crowd a row and use up the share of whoever wrote to it next. The independent check's script gave these times for honest writes, once each on a busy machine:

| the liar's row | median before | median after | worst before | worst after |
| --- | --- | --- | --- | --- |
| 40,000 inserts with sources | 20 ms | 4 ms | 60 ms | 67 ms |
| 30,000 inserts with ends | 254 ms | 4 ms | 414 ms | 278 ms |
| 400,000 inserts with sources | 1,136 ms | 7 ms | 1,555 ms | 1,488 ms |

So the liar can no longer slow every write. The bug stays open because each insert that is let in still makes the writes behind it wait, and a row that another sponsor has crowded is read free of charge.
A speculation would not hide that wait, since the row is read again when the operation gets its true position.

[Lives](../lives.md) take away sources and ends under rules 2, and do not cure this. Each insert begins a life, and a census of 40,000 present lives takes 110 to 210 ms.
A further insert [needs no census](../crowds-of-lives.md) while all the row's lives show. These changes still take one, once in each step, and are charged:

- an insert, if some present life is hidden, or an orphan or a deleted life's update bears on a value;
- a back-dated delete, or a back-dated insert in a table with constrained cells;
- an update of a constrained cell, of a deleted life, or with an anchor;
- a change to a parent or to a `UNIQUE` value that the row rests on.

Most of those are cheap under rules 1, where an insert with ends takes up to 414 ms. A back-dated recount among 40,000 additions takes 4 to 6 ms under either rules. See `BenchmarkCrowdedRow` in internal/store/tables.

**It also delays catching up,** since no share is enforced once the others have stopped writing. Each liar of the outside check's eclipse inserts one row again and again, and the victim catches up within 30 s.
When those inserts were given ends, 4376b9f1 missed the 30 s in two runs of two, with three replicas on one core.

The eclipse was then run under the later rules, with one change in twenty altered, and the victim was profiled. It had under a third of a core, on an overloaded machine, so the shares of its profile say more than the times.

| the liars' changes | the fold's share | caught up after |
| --- | --- | --- |
| plain inserts | 11% | 30.4 and 30.9 s |
| with reuses of the key, and orphans | 14% | not within 35 s, twice |
| with back-dated deletes | 24% | not within 35 s, twice |

So at that size most of the delay is [the liars' sheer number of writes](hasty-liars-take-processor.md). Batches grow while the tables are behind, so an honest write waits for two of the fold's steps at most, and each step reads each crowded row once.
A back-dated delete among 40,000 lives takes 265 ms. By that figure, the rows alone break the 30 s once liars have crowded them with over two million inserts, which is about six volunteers' allowances.

Two cures in admission were reasoned, and not built.
- *Charging the share while nobody else writes.* That makes such steps rarer and no shorter, and liars who list each other's operations are never paced.
- *Keeping such a change back as a costly one.* An honest write would wait for one row only. But nothing that descends from a costly operation is admitted before it shows, so a returning replica would take a census for each of a liar's thousands of deletes, where it now takes one for the batch.

What is left is a census that can be brought up to date, or a rule that bounds the present lives of one key.

**Test.** `TestBugOneInsertReadsAllOfACrowdedRow` in internal/core/merge, which is expected to fail.
`TestAChangeThatRereadsACrowdedRowIsReported` in internal/store/tables and `TestASponsorPaysForRereadingOnlyItsOwnWrites` in internal/history hold the charge.
