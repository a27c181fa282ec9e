# broken-trace-cancels-work: `keep_through` cancels earlier work in a group where the trace that leads to it is broken

**Status:** open.

**How it showed.** A steward wrote in the north, in the south, and in the root. A revoker that lacked the second write kept through the third, which cancelled the first. The same happened if the device had dropped the group of its last write. There was not always a warning: none if nothing of the key's had arrived in any group, and none if the device had lost a write and its clock had gone back.

**Cause.** An operation has the trace of its author's last one only: see [keep-through-by-arrival](keep-through-by-arrival.md). A drop deleted the only record of that one. Traces were followed only for a chain that the revoker held, and the other warning went by claimed times. A device that has just started also cannot tell its own work from before a restore from a thief's that follows its last write, so it traces either.

**Fix.** The drop and the silence are mended. A device saves its last write in `peers.json` before it drops a group, and its next operation traces that one. A plan follows the traces whenever a grant could have been used in a group with no named operation, and warns of a gap. It also warns if it cancels an operation there that does not lead back to the named ones. No clock bears on either.

The missing link remains, as does a write that a restored device has lost. Take two histories: in one the write in the north is the steward's, and the missing write traces it; in the other it is a thief's, and the missing write does not. The revoker holds only a hash of the missing write, so it cannot tell them apart, and they need opposite cuts. A cure therefore needs more in each operation, such as a trace for each partition, which changes what is valid and was not built. A key that writes in 600 groups in turn would have 600 in each operation, and show their number to every reader. A refusal was not chosen, since a revoker who may not read the other group could never get the link. Meanwhile, name the last honest operation in each group, as the warning says. Withdrawing the revocation brings the work back.

**Test.** `TestBugKeepingThroughAnOperationKeepsEarlierWorkBeyondABrokenTrace` in internal/core/ledger/bug_broken_trace_cancels_work_test.go is expected to fail. Its case of a drop, which an empty replica stood in for, is now `TestKeepingThroughAWriteKeepsEarlierWorkInAGroupThatWasDropped` in drop_test.go, with a real drop. That fails without the fix with "1 earlier operations are cancelled". `TestKeepingThroughAnOperationNeverCancelsEarlierWorkWithoutAWarning` in internal/core/ledger/revoke_test.go fails without it in both silent cases.

**Cost.** A field in `peers.json`. If that file is lost before the next write, the trace is broken as before, with a warning.

**Attempts to break it.** None yet.
