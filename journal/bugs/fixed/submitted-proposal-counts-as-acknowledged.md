# submitted-proposal-counts-as-acknowledged: a submitted proposal never counted as unacknowledged, and a drop deleted its only copy

**Status:** fixed.

**How it showed.** After `submit` with no network, `unacknowledged` stayed as it was. If the proposal was a revocation in a group, `drop` then deleted it.

**Cause.** A proposal's author is a key made for it, and only chains of the device's key were looked after.

**Fix.** A submitted operation is marked as local in the log, and is stored in the form that survives damage to other records. Its chain counts as the device's own for acknowledgements and for lingering. A salvage records which operations were such, and marks them again. A drop needs a peer's word for every head in any case ([two-drops](two-drops.md)).

**Test.** `TestASubmittedProposalIsTheDevicesOwnToLookAfter` in drop_test.go. It fails without the fix with "0 operations are unacknowledged". The first reproductions now pass.

**Cost.** A start reads one index entry for each chain that has a single operation.

**Attempts to break it.** An independent check read it together with the wait of a cut log for its peers, and ran the first reproduction, and the run of disasters on fresh seeds. Nothing was found. No new case was written for it.
