# many-groups-slow-on-phones: on phones' lines, two members of 600 groups who know none of each other's grants take over a minute to converge

**Status:** open.

**Found by.** The engineer who fixed [many-groups-still-slow](many-groups-still-slow.md), in the simulator.

**How it showed.** Two volunteers of the same 600 groups, enrolled by different coordinators, are linked only to each other on lines whose uplink has 0.75 Mbit/s. They take 66 to 82 s, and P8 promises 30. Nothing is lost.

**Cause.** Such devices link again for each 250 groups or so, and show their remaining grants again each time. How much of the delay that makes has not been measured.

**What was tried.** Nothing was built beyond the earlier fix, which brought faster lines within the bound. Keeping the grants that a peer has shown from one link to the next might cure it, and would need a bound on what a liar can make a replica keep. That was only reasoned.

**Test.** `TestBugTwoMembersOfSixHundredGroupsConvergeOnPhonesLines` in internal/testing/sim. It fails with "after 30s a volunteer holds 856 operations of 1203".
