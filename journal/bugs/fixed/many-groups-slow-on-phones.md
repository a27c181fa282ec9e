# many-groups-slow-on-phones: on phones' lines, two members of 600 groups who know none of each other's grants take over a minute to converge

**Status:** fixed.

**Found by.** The work on [many-groups-still-slow](many-groups-still-slow.md), in the simulator.

**How it showed.** Two volunteers of the same 600 groups, enrolled by different coordinators, are linked only to each other on lines whose uplink has 0.75 Mbit/s. They take 66 to 82 s, and P8 promises 30. Nothing is lost.

**Cause.** A link kept only 256 operations of credentials, which is fewer than the 600 groups. So such devices linked again twice, and each time showed their remaining grants again, opened their lists again and were shown their own grants. A count of the messages found 4 MB of that, for 1,200 small operations.

**Fix.** A link keeps up to 1,024, so one link serves. The bound of 2 MiB is as it was, and the further room is still only for credentials that open another of the replica's own groups.

**Test.** `TestTwoMembersOfSixHundredGroupsConvergeOnPhonesLines` in internal/testing/sim. Without the fix it fails with "after 30s a volunteer holds 856 operations of 1203". It now takes 16 simulated seconds on each of five seeds. `TestTwoMembersWithMoreCredentialsThanOneLinkTakesConverge` holds the second link, on faster lines.

**Cost.** A member who shares many groups with a replica can have four times as many credentials looked at whenever grants change. Devices that share over a thousand such groups still link again, with the same delay on phones' lines.

**Attempts to break it.** An independent check ran it on real processes, through a proxy of 0.75 Mbit/s. 600 groups took 10 s, against 29 s before the fix, and 1,000 took 18 s. 1,100 took 40 s, which is still more than P8 allows.
