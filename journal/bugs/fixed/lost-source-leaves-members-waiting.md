# lost-source-leaves-members-waiting: if the last whole copy of a group is lost during a download, its members never answer

**Status:** closed, as a limit of any system. [The proof was attacked](../../attacking-the-proofs.md).

**Found by.** The outside check at ac814dc: `run -seed 12003 -groups -discovery -replicas 4 -deliveries 0 -faults "empty disk,old disk"`, which broke `recovers` and `converges`.

**How it showed.** The two members of the south had their disks replaced within 1.3 s of each other. Both then answered `catching_up`, with "it has only a part of the database", until the run ended 110 s later.

**Cause.** A download is completed only by a source as good as the one that began it.
In the record, the south's head is on one member's disk when that is wiped, and on both at the end. The wiped member had fetched it back from the other, whose download it had probably begun, and each waited for the other.

**What was tried.** One fix was built and landed, in f4e92972. A folder recorded who had begun its download. If all those were back and had no more, and so on for their sources, the download counted as complete. The run above then held, twice.
But that a device's sources have lost a group does not show that everybody has. An independent check left the founder, who had every row, switched off, and the members answered from a quarter of them: see [wiped-source-ends-wait-for-part](wiped-source-ends-wait-for-part.md). So the fix was taken back.
A sound rule would have to hear from every key that may hold the group, the founders included. That was only reasoned. It would not mend this run, whose founders never link, and a part need not even show every grant.
So the members cannot tell that the last copy is lost, and only their owner can. The refusal names `--accept-old-disk`, which ends the wait.

**Under [the floor](../../the-floor.md).** The argument stands: a lost copy looks like one that is switched off. The members now know which operations they lack, and `reason` names the source that had them. One owner's `--give-up-lost-work` makes that device whole, which frees every member who did not hear a lost superior itself. The floor's search checks that no device stays stuck after that.

**Attempts to break it.** An independent check noted that, with every grant in the root, a device can now list the keys that may hold a group. It would still have to hear from each, and the lost one never speaks. The argument stands.

**Under [the one rule](../../one-rule-for-old-disks.md)** this wait is the rule itself: the peer that it needs is not back, and the refusal tells the owner how to say that it is gone. The word can now be given to a running replica, and by any command.

**With [keepers at the peers](../../keepers-at-the-peers.md),** a replica can tell when it has heard from every member who may read a partition, and then ends any wait in which nothing is missing.
To end this wait in the same way was considered, and not built. The emptied source would answer without writes that it is known to have made, and fork its key, while its backup may be on a stick.
The expected-failure test only switches the source off, so no rule can pass it together with `TestTwoEmptyDisksDoNotVouchForEachOther`.

**The proof.** A source that is destroyed and a source that is switched off both say nothing. Nor does a source that is back with an empty disk prove the rest gone, since a backup or an absent founder may hold it. To answer in the first case is to answer from a part in the others.

**Remedy.** The replica gives no wrong answer. It names its source, and takes its owner's word.

**Test.** `TestAMemberWhoseOnlySourceIsLostSaysSoAndAnswersWhenItsOwnerAccepts` in internal/testing/acceptance/catchup.
