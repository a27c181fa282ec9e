# marked-proof: one replica went on showing a write that a policy change forbids

**Status:** fixed.

**How it showed.** A policy change marked a proof as a head of a group, and the proof's grant was then cancelled. A replica that lacked the proof never took it, so the
change never took effect in that group there.

**Cause.** `Ledger.Wanted` judged a proof by its grant before it looked at the marks.

**Fix.** The marks come first, for every kind of operation.

**Test.** `TestACancelledProofIsTakenIfAPolicyChangeMarksIt` in groups_agree_test.go. It fails without the fix with "it did not come about within 30s that the lead has
cancelled its task". The first reproduction now passes.

**Cost.** None known.

**Attempts to break it.** An independent check undid it, and saw its test fail. By reading, a marked proof is also exempt from the wait for a voucher, as it must be. Nothing was found.
