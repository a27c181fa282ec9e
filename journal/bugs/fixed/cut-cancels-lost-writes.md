# cut-cancels-lost-writes: `keep_through` silently cancelled the writes that a restored device's backup had lacked

**Status:** fixed. It was a gap in the fix of [restore-takes-thiefs-first-branch](restore-takes-thiefs-first-branch.md).

**Found by.** An independent check that read that fix. A test with whole nodes then confirmed it.

**How it showed.** A device wrote a, was backed up, and wrote b, which reached the founder. It was restored from the backup, and wrote c and d. Keeping through d cancelled b, with no refusal and no warning.

**Cause.** `checkAdoptions` in ledger/cut.go looked for branches that part from the kept one before the adopted operation, a. It missed those that part just after it, which is where lost writes are.

**Fix.** It looks there too. The refusal says to name both branches, and `cancel_unordered` overrides it.

**Test.** `TestACutDoesNotSilentlyCancelWhatARestoredDeviceHadLost` in internal/node/branch_test.go fails without the fix with 'notes are "acd"'.

**Cost.** The cut is also refused if that branch is a thief's. Two restores set no flag, so their lost writes look like any thief's branch, and only the dry run shows them:
one from a copy of the whole folder, and one from a backup that has none of the device's writes in that partition.

**Attempts to break it.** An independent check made 16 cuts on real processes, after one or two restores, with a kill, a sync or writes in a second group in between. Each that would have cancelled lost writes before a named operation was refused. Naming every branch kept them all, and a restore that had lost nothing caused no refusal.
