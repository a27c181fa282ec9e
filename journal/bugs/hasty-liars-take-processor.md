# hasty-liars-take-processor: members who feed valid writes quickly keep a replica behind that is short of processor time

**Status:** open for an honest backlog of very few sponsors, which nothing tells from a liar's.

**Found by.** The outside check, with the tactic `own haste` of its `eclipses`, on a loaded machine.

**How it showed.** Twelve members each fed a returning replica 1,500 valid writes of their own a second. It took 350,000 of those in 35 s, and still lacked some of the honest 41,000 (P8, P109).
A simulated replica does the same. One that checks 20,000 operations a second had the honest ones in 4 to 12 s. One that checks 10,000 took 33 s at best, and in half the runs over a minute, with one, two or four honest peers.

**Cause.** The links take turns at the processor, and nothing tells a back-dated write of a liar's from an honest backlog. Choking makes it worse. The lists are ranked by what they bring, which then says little,
and honest lists share one backlog while each liar has its own. So the honest ones lose their trials, and wait for up to 96 s.

**What was tried.** A list that itself brings over a quarter of what it settles was exempted from choking, so that one backlog is not ranked against another. That was built, and run on the replica that checks 10,000 a second.
The honest backlog then never stood still, but came at only 500 to 750 operations a second, with one to ten honest peers. No run finished within 40 s, where one had before. It was not kept.

**Why no fix is possible** for a slow enough replica. Let thirteen members each offer 41,000 valid operations that no other has. In each of thirteen histories another of them is the honest one, and the replica sees the same in all.
To be right in each it must take 533,000 operations in 30 s, which is 17,800 a second. Where several honest peers list the same backlog, a replica could prefer that, but liars can list each other's writes as well. That was not built.

**Test.** `TestLiarsWhoWriteQuicklyGetOnlyTheirOwnTurns` in internal/sync/engine/turns_test.go, which failed until the changes below and is otherwise as it was.

**Attempts to break it.** An independent check found, by arithmetic, that the argument does not cover the test. It shows only that honest links cannot be given more than their equal part of the processor. In the test that is 2 of 14 links, or 1,430 operations a second, and 29 s. With ten honest peers it is 4,500 a second, where 500 to 750 were measured.

**How honest links got their part.** The table has how much of the honest 41,000 had come after 30 simulated seconds, or when all had. Each row after the second adds to the one before.

| | two honest peers | ten |
| --- | --- | --- |
| before | 36,778 | 34,799 |
| not kept: spare a list that itself brings one in eight of its entries | 29,576 | 29,742 |
| spare a list unless half of what is admitted is on it, and let an idle link lend its turn to one that has brought what it lists | 36,706 | 22.5 s |
| **assemble a record that is woken, or comes late, before the later ones** | 25.5 s | 13.5 s |

The first guess was wrong because honest links do not split a backlog evenly. One earns a large window and brings thousands, and the other then brings nothing and is choked. So the turn is now lent, and a list is judged by what it lists.
That also answers liars who list each other's writes. The last row was found by printing the queues: a record that came before its parent spent a turn on being parked, and when woken went behind a thousand of its own descendants, which were then parked too.

**What is left.** With one honest peer among twelve liars, equal turns give 53 s. Lists are spared only where the line has room. On a narrow or full line they are still ranked by what they bring.
In one more run of the outside check's `own haste`, with four liars, the replica caught up in 8.5 s. It has not been run with twelve, and the change has had no independent check.

**What it showed elsewhere.** `TestAShortOutageMakesNoLeaf` then failed on one seed. A receipt that was late just before an outage made the outage pass for a narrow line. Two seconds without receipts now end such a run of late receipts. One second was tried first, and slowed a phone that takes a backlog, whose receipts do come that far apart.

**Short turns for hasty sponsors.** The argument above has thirteen backlogs that look alike. But an honest backlog is usually the work of many sponsors, and a liar can make work only in the names of its own.
So a link's turn is a quarter as long while it brings the operations of a sponsor who has made over one in 32 of those lately admitted (sync/pending/haste.go). The count is by sponsor and over all links, so liars gain nothing by puppets or by relaying for each other.

| honest peers, with a backlog of 40 sponsors | before | after |
| --- | --- | --- |
| one | 30,287 of 41,000 in 30 s | all in 15 s |
| two | 25.5 s | 11 s |

`TestOneHonestPeerIsEnoughAmongLiarsWhoWriteQuickly` in turns_test.go is the test that was expected to fail.
Four runs of the outside check's `mixed` eclipse, two with the change and two without, showed no gain. Their three replicas shared one core of an overloaded machine. In two traced runs with the change, the victim admitted under 2,000 operations a second in all, and nearly half were honest.

**Cost.** Liars who have dozens of separately enrolled keys can make one honest sponsor look the hasty one. Its part then falls from that of one link to one in 32, as it would if they opened that many links.

**What is still open.** `TestBugHastyLiarsDelayTheBacklogOfOneSponsor` in internal/sync/engine/bug_late_test.go is expected to fail. It is the case of the argument above, and breaks P8 all the same.
