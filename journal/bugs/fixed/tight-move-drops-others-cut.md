# tight-move-drops-others-cut: two moves of a cut undid another revoker's, where one would not

**Status:** fixed.

**Found by.** An independent try at breaking the fix of [move-undoes-tighter-cut](move-undoes-tighter-cut.md), on real processes.

**How it showed.** Two devices had revoked a thief. One ran `recut --keep-none` and then `recut --keep-all`, and the work that the other had cancelled came back.

**Cause.** A move withdrew another revoker's revocation unless that was tighter than the new cut.

**Fix.** A device that has a standing revocation of its own withdraws no other device's.

**Test.** `TestAnotherRevokersCutOutlastsAMoveThatIsTighterStill`, in internal/core/ledger.

**Cost.** To let the key back in takes a withdrawal of each revocation.

**An independent try at breaking it.** The same 488; no move by a device with its own revocation undid the other's.
