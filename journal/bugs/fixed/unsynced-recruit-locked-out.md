# unsynced-recruit-locked-out: other groups' devices refuse a live volunteer whose coordinator was retired in the group while it was away

**Status:** fixed. It was left over from [retired-granter-locks-out](retired-granter-locks-out.md).

**Found by.** An independent check that attacked the second fixes to revocations, on real processes.

**How it showed.** A coordinator with no allowance in the root enrolled a volunteer, and was retired with the default cut. The volunteer had not synced its group since. A device of another group, which had the notice, refused it as revoked, against P108 and P129. It is let in once it has synced with a device of its own group.

**Cause.** Only the revocation lists the grants that it keeps. The outsider has just the notice, and the volunteer does not yet have the revocation to show.

**Fix.** A notice repeats its revocation's list. A false list gives its issuer no new power, since that one outranks the coordinator and could make those grants itself.
It falls with its issuer, because a revoker keeps a notice only if the list is the true one.

**Test.** `TestARecruitNeedNotHaveItsCoordinatorsRetirement` in internal/core/ledger/keptnotices_test.go fails without the fix with "the recruit, whose grant is live, is refused". The two after it have a false list and a short one.

**Cost.** The format of a notice changes, on the wire and in the file `notices`: it has one more byte, and 16 for each kept operation. So a witness's room fills sooner.
A notice has room for 4,096. If a key has made grants in more operations than that, the holders of the rest must still show the revocation.

**Attempts to break it.** An independent check ran twelve stories on real processes, with default, tight and empty cuts, second revocations, withdrawals, a proposal, a replacement, a retired issuer and a kill. The outsider let the recruit read just when its grant was live.
Another forged false, short and long lists. An equal's counted for nothing, and a superior's fell with it. But witnesses repeat a thief's list, so four revocations with made-up lists fill their room for good, where it took over 500. Keys that are revoked later can then read the root.
