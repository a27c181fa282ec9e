# witness-falls-with-granter: a revoked volunteer read the root again when its witness's grant fell with its granter's

**Status:** fixed. It was the second case of [witness-notice-still-lapses](witness-notice-still-lapses.md).

**Found by.** An independent check that attacked the fix of [witness-retirement-lets-revoked-read](witness-retirement-lets-revoked-read.md), on real processes.

**How it showed.** A device of another group had heard of a volunteer's revocation only from a coordinator. The founder had the revocation but not the notice, and revoked the lead who had enrolled the coordinator, keeping nothing.
The device then let the volunteer read the root, against P130.

**Cause.** A revocation listed notices by their ids, which cover the issuer and its grant. So a revoker had to guess who had passed on what, under which grant, and it guessed only for the key that it revoked.
The same cause was behind [standing-revocations-stall-revoker](standing-revocations-stall-revoker.md).

**Fix.** A revocation lists *statements*: what a notice says, whoever says it (`Notice.Statement` in op/notice.go). The revoker needs only to know what is true.
One entry then serves every issuer whose grant the revocation ends or cancels. A revocation of grants of several ranks has an entry for each part that some role could speak of.

**Test.** `TestANoticeOutlastsAWitnessWhoFallsWithItsGranter` in internal/core/ledger/keptnotices_test.go fails without the fix with "the revoked volunteer may read again". The test after it has a witness who could speak of only part of the revocation.

**Cost.** The entries of a revocation's list mean something else, though its layout is the same. A thief's cancelled puppets can repeat a listed statement, which is true, within the thief's share of the room for notices.

**Attempts to break it.** An independent check ran eight stories on real processes, with witnesses that were retired or fell with their granters, withdrawals, a second revocation and a kill. The outsider let the volunteer read just when its grant was live.
Another forged notices with false lists. The liar's revocation kept none of them.
