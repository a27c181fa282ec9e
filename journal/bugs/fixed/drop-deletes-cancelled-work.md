# drop-deletes-cancelled-work: a drop deleted the last copy of an acknowledged write that was cancelled for the time being

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** A hub had the only copy of a write that too tight a cut had cancelled. It dropped the group, and the withdrawal of the revocation then brought nothing back.

**Cause.** No peer is asked about leftovers, and only the device's own operations were set aside.

**Fix.** The group's leftovers go into `dropped.*.ops` too.

**Test.** `TestADropSetsCancelledWorkAside` in drop_test.go, which fails without the fix. The independent check's script now finds the file. It does not import it, and so still sees no row after the withdrawal.

**Cost.** A drop frees none of the space that leftovers take, until that file is removed. After a withdrawal, the file has to be imported by hand.

**Attempts to break it.** An independent check imported the file after a withdrawal, and the row came back. But after the group was followed and dropped again, a file of the same name had replaced it, and the write was lost (`second-drop-overwrites-kept-work`).
