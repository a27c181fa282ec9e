# spent-ignores-snapshot: `tidewatch_grants.spent` counted writes that the rest of the answer lacked

**Status:** fixed.

**Found by.** An independent check of the clients, as a lead: two answers at one position differed in `spent`. It was reproduced in the ledger's tests.

**How it showed.** A snapshot's `spent` moved with later writes and revocations (P48), and counted a write that was staged but never saved (P18).

**Cause.** A view read the ledger's present accounts, under a lock, to spare each write a persistent copy.

**Fix.** Verdicts keep an immutable sum of sorted layers, in authority/spending.go. The lock is gone.

**Options that lost.** A persistent trie gives the collector 80,000 more nodes at 40,000 members. A list of undone changes grows while any old view is kept, and a bounded one makes slow queries fail.

**Test.** `TestAViewKeepsWhatHadBeenSpent`.

**Cost.** 32 bytes for each account in each layer that has it. Each write's 32 bytes are copied about once for each layer, of which 40,000 accounts have up to 16. It was not timed.

**An independent try at breaking it.** Queries during 300 writes; none of 301 positions gave two values of `spent`. Revocations and failed saves were not tried.
