# broken-trace-cancels-work: `keep_through` cancelled earlier work in a partition where the trace that leads to it was broken

**Status:** fixed.

**Found by.** An independent check of the fix of [keep-through-by-arrival](keep-through-by-arrival.md).

**How it showed.** A steward wrote in the north, in the south, and in the root. A revoker that lacked the second write kept through the third, which cancelled the first, with only a warning. The same happened if the device had dropped the group of its last write, or had lost a write in a restore. If the lost write was in the root, there was not even a warning.

**Cause.** The plan cancelled whatever it could not show to be earlier than the named operations. But there are three kinds of operation: those shown to be earlier, those shown to be later, and those in no known order. One of the last kind is the owner's or a thief's, and the revoker's log is the same in both cases.

**Fix.** A device saves its last write in `peers.json` before it drops a group, and its next operation traces that one. For the rest no right cut can be worked out, so the plan is refused and nothing is saved (`doubt` in ledger/cut.go). That is so if a trace leads to an operation that has not arrived, while the grant works in a group with no named operation. It is also so if the cut would cancel an operation in no known order, in the root or a group where none is named. The refusal says to sync, or gives the operation to name if it is honest.

A thief can bring the refusal about, and a revoker who may not read the other group never gets the missing link. So `cancel_unordered` revokes all the same, with the old warning. The other cuts are never refused in this way.

A trace for each partition in every operation would not have done instead. It would keep the write in the north, but the missing one in the south would still be cancelled when it came, and a restored device cannot trace what it has lost.

**Test.** `TestKeepingThroughAnOperationIsRefusedWhereItMayCancelEarlierWork` in internal/core/ledger/revoke_test.go has both histories of the old reproduction and two more. It does as each refusal says, and nothing is then cancelled. Without the fix all four fail with "got error <nil>". `TestAThiefWhoBreaksTheTraceCanBeRevokedWithEveryCut` is beside it, and internal/cli/testdata/unordered.txtar does the same from the command line. The drop is held by `TestKeepingThroughAWriteKeepsEarlierWorkInAGroupThatWasDropped` in drop_test.go.

**Cost.** A field in requests, and one in `peers.json`. Revoking a copied key, or a thief who breaks the trace, takes a second try with the flag. A cut that names nothing in the root now reads all of the key's operations. A write that the device has lost, and that has not reached the revoker either, is known to nobody who takes part, and is cancelled like any other branch that comes late.

**Attempts to break it.** An independent check used a copied key and a cancelled write in the trace, through the API, `replace` and the volunteers' app, and no earlier work was cancelled without the flag. But a cancelled write never arrives, so syncing does not end that refusal, and the app cannot send the flag, so it could no longer revoke at the last honest change.
