# standby-cut-drops-leftover: the default cut silently leaves out a write that a standby grant would bring back

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to revocations and to [promoted-writer-barred](promoted-writer-barred.md), on real processes.

**How it showed.** A lead ended a standby grant with the default cut, while the founder's revocation had cancelled the write that needed it. The founder withdrew, and the write stayed cancelled.
The independent check's second case is [late-promotion-misses-cut](late-promotion-misses-cut.md).

**Cause.** Leftovers were checked only for the grant that they had used.

**Fix.** The default cut of a standby grant is refused if it leaves out a leftover that used a lesser grant.

**Test.** `TestTheDefaultCutOfAStandbyGrantIsRefusedIfItLeavesOutALeftover` in internal/core/ledger/excuses_test.go fails without the fix.

**Cost.** One more case asks the revoker to choose a cut.
There is still no refusal if the grant that the write uses is itself cancelled, and is out of the revoker's reach. That case was only reasoned.

**Attempts to break it.** An independent check only reran the reproduction on real processes. Its first case is now refused, and the second, which is open, warns.
