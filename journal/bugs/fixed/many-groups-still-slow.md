# many-groups-still-slow: two members of 600 groups, who knew none of each other's grants, took over 30 s to converge

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [many-groups-not-traded](many-groups-not-traded.md), on real processes.

**How it showed.** Two volunteers of the same groups, enrolled by different coordinators, were linked only to each other on loopback. They took 29 to 40 s for 600 groups and 108 s for 1,000, with the processor mostly idle.

**Cause.** There were two waits.

1. A reader sent one `Credentials` for each group, and each repeated the large operation that had made all the coordinator's grants. That was about 18 MB on each new link.
   A link carries what was not asked for at 1 MB a second, and the answers to both lists queued behind it.
2. A reader asks for a group alone if a list leaves it out, in case it has lost that group. It then took the answer for the usual list, so every other group seemed to be left out too.
   On a link whose round trip is longer than a step, it asked for hundreds in turn, one in 2 s, and read nothing else meanwhile.

**Fix.** A reader puts as many grants in one `Credentials` as fit, with each operation once.
Groups count as left out only by the usual list, and the reader goes back to that list after any group that turns out not to be lost.

**Test.** `TestTwoMembersOfSixHundredGroupsConverge` in internal/testing/sim/manygroups_test.go, on links of 50 Mbit/s with 2% loss. Without the fix it fails with "after 30s a volunteer holds 858 operations of 1203", and with only the first part, 1140.
It now takes 9 to 11 simulated seconds over five seeds, and 13 to 16 with 1,000 groups. The independent check's script takes 5 s for 600 groups, and 7 s for 1,000.

**Cost.** Such devices still link again for each 250 groups or so, and show the remaining grants again each time. On the simulator's phone line, whose uplink has 0.75 Mbit/s, 600 groups take 66 to 82 s, which is the open bug [many-groups-slow-on-phones](many-groups-slow-on-phones.md).

**Attempts to break it.** An independent check linked two volunteers of 40 and of 300 groups, one of whom had lost 5 or 12 of them without knowing. It learnt of every loss and had all other rows within 13 s, and got no row of a lost group.
