# notice-rounds-run-out: a thief could make an honest device's notice final, so that it outlasted the thief

**Status:** fixed.

**How it showed.** While [notices-cross-groups](notices-cross-groups.md) was attacked. A thief withdrew a volunteer's revocation, and gave notice in the last round but one that it still stood. An honest follower denied that in the last round.
Once the thief was revoked the revocation stood again, but other groups' devices let the volunteer read for good. The reverse locked out an honest volunteer for good.

**Cause.** A follower answered any round with the next, and nothing can answer the last.

**Fix.** It answers another's notice only if the round is below 2^20 plus the length of its own log. Whatever changes a verdict lengthens the log, and so makes room for a correction. A notice beyond that falls with its issuer.

**Test.** `TestAThiefCannotUseUpTheRoundsOfANotice` in internal/core/ledger/notice_test.go. It fails without the fix with "after a lie in round 4294967294 the volunteer is revoked: true, and may read: true".

**Cost.** No format changes. After such a lie, the honest answer can be corrected only by its own issuer, or by a follower whose log has grown longer than the issuer's then was.

**Attempts to break it.** An independent check forged notices in the last round, the last but one, and the last that is answered. Once the thief was revoked, the outsider refused the revoked volunteer each time.
