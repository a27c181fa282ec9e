# late-promotion-misses-cut: the default cut leaves out a barred write that a promotion on its way would bring back

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to revocations, on real processes.

**How it showed.** A founder held a leaver's barred write, and revoked her with the default cut before her concurrent promotion had arrived. The write stayed cancelled when that came. Had the promotion come first, it would have stayed.

**Cause.** The default cut names no leftover, and asks for a choice only if a withdrawal could bring one back. It cannot know of a grant that has not arrived.

**Fix.** The default cut treats every leftover alike: if it would leave one out, it is refused, saves nothing, and says what has cancelled the write. `keep_cancelled` or `since` keeps the write, and `keep_live` leaves it out. Neither is refused for this, so a thief cannot put off its revocation.
No default is right. One that keeps barred writes was built and taken out, since every replica then stores cancelled work, against P118, as in [default-cut-carries-cancelled-work](default-cut-carries-cancelled-work.md).

**Test.** `TestTheDefaultCutNeverDropsABarredWriteThatALatePromotionAllows` in internal/core/ledger/excuses_test.go fails without the fix, since nothing is refused. It takes each way on.

**Cost.** Whoever retires a device whose last write is barred must choose a cut, even if no role could allow that write. That is the refusal which [barred-write-blocks-leaving](barred-write-blocks-leaving.md) had taken away, now with its true reason.

**Attempts to break it.** An independent check retired a member whose last write was barred, with and without `serve`. The default was refused with the true reason, by `revoke` and by `replace`, and `--keep-live`, `--since 0s` and `--keep-none` were each accepted.
