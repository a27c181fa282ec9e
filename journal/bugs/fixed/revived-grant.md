# revived-grant: a revocation with the default cut brought the thief's other grant back to life

**Status:** fixed.

**How it showed.** A key had two grants. The thief revoked the older one itself, and had a throwaway grant suspended. A steward's revocation then succeeded, and the key wrote on under the older grant.

**Cause.** The plan had one cut for all of a key's grants. One suspended grant emptied it for the whole chain, which cancelled live work and the thief's own revocation. To protect what earlier revocations had kept, the plan then left out the grants that were revoked already.

**Fix.** The cut is worked out for each grant (`ledger/cut.go`), and grants whose cuts differ go into separate revocations. A suspended grant keeps nothing, one whose branches an earlier revocation has chosen keeps those, and no grant is left out. A second way to the same end was closed too: the plan ends the cancelled grants that it would itself revive, however many there are.

**Test.** `TestASuspendedGrantSparesNoOtherAndCancelsNoOthersWork` and `TestARevocationEndsAGrantThatItRevives` in internal/core/ledger/revoke_test.go. Without the fix they fail with "the key is still a member" and "the revocation has left {Member:true ...}". The first reproduction now passes.

**Cost.** A key with a suspended grant and a live one takes two revocations.

**Attempts to break it.** An independent check ran a cancelled grant that lies beyond the search, and that a later withdrawal revives. The key came back, which is [buried-grant](buried-grant.md). A plan of two revocations for two groups kept all that it should. The cuts for each grant were otherwise only read.
