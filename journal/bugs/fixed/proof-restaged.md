# proof-restaged: a failed save of a proof wedged the window, and then logged operations twice

**Status:** fixed.

**How it showed.** After one failed save nothing more counted as saved. After two more, an honest operation was in the log twice.

**Cause.** When the window was staged again, the ledger made the proof itself as soon as it had the fifth branch. The window's copy then got that earlier position, but
was put at the end of the staged operations, which `Settle` needs in order.

**Fix.** A staged operation is put in its place by position. `Settle` asserts that none is left over, and the log refuses an id that it holds.

**Test.** `TestAFailedSaveOfAProofLeavesTheWindowSound` in internal/history/proof_test.go, which is the first reproduction. It fails without the fix with "1 wait for
good, and nothing past 13 counts as saved".

**Cost.** None known.

**Attempts to break it.** An independent check undid the ordering, and the test still passed: a later change keeps a proof out while the fifth branch waits. With both undone it fails.
`TestAnOperationThatTheLedgerMadeFirstIsStagedInItsPlace` now holds the ordering alone.
