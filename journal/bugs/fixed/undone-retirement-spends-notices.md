# undone-retirement-spends-notices: a witness was charged twice for taking a notice back

**Status:** fixed.

**Found by.** An independent check that attacked the shares of [crowded-witness-lets-revoked-read](crowded-witness-lets-revoked-read.md), on real processes. Those partly caused it.

**How it showed.** A coordinator made 700 revocations, and was then revoked by mistake and reinstated. The last volunteer whom it had revoked could read the root at another group's device.

**Cause.** A notice that a revocation stands pays in advance for the one that takes it back, and that one was charged as well.

**Fix.** It is not. Each such mistake still says every notice again, so after one an author's share holds 768 revocations, and after two 512. That much stays open with the other bug.

**Test.** `TestANoticeThatWasPaidForInAdvanceIsNotChargedAgain`, in internal/core/ledger.

**Cost.** None known.

**Attempts to break it.** An independent check reran 700 revocations with one mistake and 400 with two, and tried 200 with five. The revoked volunteer read nothing new.
