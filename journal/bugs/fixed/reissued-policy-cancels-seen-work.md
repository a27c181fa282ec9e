# reissued-policy-cancels-seen-work: a policy change that was signed again cancelled the writes that it had seen

**Status:** fixed.

**Found by.** An independent try at breaking the fix of [invalid-ancestor-strands-work](invalid-ancestor-strands-work.md), which caused it.

**How it showed.** Two folders held an invalid operation. One saved five reports, and the founder's then dropped their policy. Once both were upgraded, the reports were barred for good.

**Cause.** Each author signed its operations again apart from the others', so the change was now concurrent with the reports.

**Fix.** A policy change waits until the expelled writes that it had seen and could bar are back, and spares them by their new ids. It also marks the valid heads of the groups. It waits for no write of the liar's, or of a key that is no member.

**Test.** `TestAPolicyThatIsSignedAgainBarsNothingThatItHadSeen`, in internal/store/replica.

**Cost.** The policy is not in force meanwhile, and the founder's later work waits behind it. A change that must spare over 16,384 writes is not signed again. Founders who repeat a proposal by hand must wait until every device is upgraded, as the alert says.
