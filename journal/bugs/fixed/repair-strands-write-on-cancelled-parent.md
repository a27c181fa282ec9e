# repair-strands-write-on-cancelled-parent: a saved write never returned though a peer held its parent, and the status said that all was well

**Status:** fixed.

**How it showed.** Damage hit an operation that had since been cancelled. The device's own unsent write descended from it, and stayed in `salvage` for ever, while the device said synced, nothing unacknowledged, and passed `verify`.

**Cause.** No list offers a leftover, and the repair only waited for what was offered.

**Fix.** The repair asks its peers by id for the parents that stranded operations lack, with the new messages `WantLost` and `Lost`, and goes down through any number of lost ancestors in bounded memory. Until the device's own are back they count as unacknowledged, the status gives a reason, and `verify` fails. Others' operations that stay stranded are kept, but no longer hold up a drop or make later starts wait.

**Test.** `TestARepairRecoversAWriteWhoseLostParentsAreCancelled` and `TestAnothersStrandedOperationDoesNotProlongARepair` in repair_test.go. Without the fix the write never reaches the peer, and the repair begins again at every start. The first reproduction now passes.

**Cost.** Two new messages. A repair may wait up to 5 s for a peer that does not answer.

**Attempts to break it.** An independent check read the search against liars. An answer adds only what hashes lead to, and memory is bounded by one answer a link and the importer's room. But a quick liar [could stop it for good](quick-liar-starves-repair.md), which is fixed. A descent through more than the importer's room was only read.
