# hasty-liars-take-processor: members who feed valid writes quickly keep a replica behind that is short of processor time

**Status:** open.

**Found by.** The outside check, with the tactic `own haste` of its `eclipses`, on a loaded machine.

**How it showed.** Twelve members each fed a returning replica 1,500 valid writes of their own a second. It took 350,000 of those in 35 s, and still lacked some of the honest 41,000 (P8, P109).
A simulated replica does the same. One that checks 20,000 operations a second had the honest ones in 4 to 12 s. One that checks 10,000 took 33 s at best, and in half the runs over a minute, with one, two or four honest peers.

**Cause.** The links take turns at the processor, and nothing tells a back-dated write of a liar's from an honest backlog. Choking makes it worse. The lists are ranked by what they bring, which then says little,
and honest lists share one backlog while each liar has its own. So the honest ones lose their trials, and wait for up to 96 s.

**What was tried.** A list that itself brings over a quarter of what it settles was exempted from choking, so that one backlog is not ranked against another. That was built, and run on the replica that checks 10,000 a second.
The honest backlog then never stood still, but came at only 500 to 750 operations a second, with one to ten honest peers. No run finished within 40 s, where one had before. It was not kept.

**Why no fix is possible** for a slow enough replica. Let thirteen members each offer 41,000 valid operations that no other has. In each of thirteen histories another of them is the honest one, and the replica sees the same in all.
To be right in each it must take 533,000 operations in 30 s, which is 17,800 a second. Where several honest peers list the same backlog, a replica could prefer that, but liars can list each other's writes as well. That was not built.

**Test.** `TestBugLiarsWhoWriteQuicklyKeepASlowReplicaBehind` in internal/sync/engine/bug_hasty_liars_take_processor_test.go is expected to fail. It passes without the liars.

**Attempts to break it.** An independent check found, by arithmetic, that the argument does not cover the test. It shows only that honest links cannot be given more than their equal part of the processor. In the test that is 2 of 14 links, or 1,430 operations a second, and 29 s. With ten honest peers it is 4,500 a second, where 500 to 750 were measured.
So the bug stays open. The fix to try is to give each member's link an equal turn at the processor, whatever its list brings, and to spread one backlog over all the links that list it.
