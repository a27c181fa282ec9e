# late-promotion-misses-cut: the default cut leaves out a barred write that a promotion on its way would bring back

**Status:** open.

**Found by.** A tester who attacked the fixes to revocations, on real processes.

**How it showed.** A founder held a leaver's barred write, and revoked her with the default cut before her concurrent promotion had arrived. The write stayed cancelled when that came. Had the promotion come first, it would have stayed.

**Cause.** The default cut names no leftover, and asks for a choice only if a withdrawal could bring one back. It cannot know of a grant that has not arrived.

**What was tried.** A default cut that keeps barred writes was built, and cured the case. It was taken out, since every replica then stores cancelled work, against P118, as in [default-cut-carries-cancelled-work](default-cut-carries-cancelled-work.md).
To refuse for every barred write would hold both promises, but would put a choice before anyone who retires a device that has one: see [barred-write-blocks-leaving](barred-write-blocks-leaving.md). That was not built. The revocation now warns, and `since` keeps the write.

**Test.** `TestBugSomeoneWhoLeavesKeepsABarredWriteForAPromotionThatHasYetToArrive` in internal/core/ledger/bug_late_promotion_misses_cut_test.go.
