# slow-seeds: on slow links, thieves' devices get most of the uplink, and honest replicas take minutes to converge

**Status:** open.

**How it showed.** Eleven simulated runs took 30 to 218 s. In most, the only honest source of some large operations was a phone, which sent most of its bytes to
devices that passed nothing on.

**Cause.** Readers take turns on a full uplink, and a stolen device whose key has neither forked nor been revoked gets the turns of any member.

**Fix.** None. Any change to the protocol deals a seed another run: the eleven all met the simulator's loosened bound at one commit, and two missed it at a later one, where nine took 37 s to 4 minutes. Of 1,000 fresh seeds of `sim chaos --mixed`, from 9100000,
none failed, and 113 took over 30 s, which is the same 11% as before. The command now prints that number, and what the links had to carry.
Giving forked and revoked readers no spare bytes, no renewed turns and one turn in nine was tried. Over 200 runs on phones' lines, 42 took over 30 s in place of
46, and the total time fell by 7%. That was not kept, since an honest device that was once restored has forked too.

The eleven were then run with a count of who got the honest replicas' bytes. Nine took 37 to 152 s. In six of those, forked and revoked keys got under 8%, so serving them last cannot cure it. In the other three, keys that had forked and were not revoked got 26 to 58%.
The rest went to honest devices, and to members that had neither forked nor been revoked. The simulator's clock also starts while thieves are still sending their writes. Counted from the last write to reach
the replicas that it compares, three of the nine are within 30 s.

**Why no fix is possible.** A phone has 1 MB, which its uplink carries in 11 s, and six readers that are live members and have no other peer. All pull alike. Take six histories: in each, another of them is the honest one,
and the other five are thieves that run the ordinary program. The phone sees the very same in all six. In 30 s it can send under three copies, so in at least four of those histories the honest reader waits longer.
In a seventh all six are honest, and the uplink needs 66 s.

**At 74a559d5** four of the eleven seeds take 56 to 142 s, and one of those misses the loosened bound too. The other seven take under 9 s. Of 300 fresh seeds, from 9200000, 31 took over 30 s, all on phones' lines.
The slowest took three minutes, and seed 9200282 missed the loosened bound.

**Serving first those who have given** was tried, as in BitTorrent. A reader from which any operation had been admitted went ten seconds up the line. Of 60 seeds on phones' lines, from 9300000, 11 took over 30 s in place of 13, and the total time fell by a quarter.
That is no cure, a thief earns it with one write, and it puts newcomers last. It was not kept.
Four of the eleven seeds then took 41 to 90 s. In each, the busiest of the compared replicas sent at least two thirds of its operations' bytes to other readers, and under a tenth were second copies.
Counted from when a compared replica first had it, the slowest operation of each took 31, 33, 56 and 89 s. So they miss the bound by that measure too, and look like the phone with six readers.

**Two of 1,670 fresh seeds of `TestChaos` missed the loosened bound,** by 6 and 7%: 3802225121182 at 369cd44b, and 28432160212400 at af8f07fa.
Neither has a phone. Both have CUBIC, 4.9% loss and 3 MB of heavy chains, and a relay with several readers that have no other source. In the second, that relay's four readers got about 45 operations in 10 s between them,
where single links of another relay carried 30 to 50. Its line was almost idle. The likely cause, which was read from the code and not tested: loss makes receipts late, the uplink takes that for a queue, and the readers' shared window stays small.
That delay is not one of the unavoidable kind.

**Test.** `TestBugSlowSeeds` in internal/testing/sim/bug_slow_seeds_test.go, which holds the eleven seeds to 30 s, is expected to fail. `TestEveryReaderOfACrowdedPhoneIsServedInTheEnd` in internal/sync/engine/stated_limits_test.go has the phone with six readers, which takes 84 s.

**Cost.** None.

**Attempts to break it.** An independent check ran the eleven seeds again, and the test that had replaced them ten times. It failed alike each time, and one reader alone takes 20 s, so the line can carry the backlog in time.

An independent check found that the argument stands for the phone with six readers, which is now a stated limit. It says nothing of the eleven seeds: nobody has worked out the least time that their links allow. So the bug stays open for those.
