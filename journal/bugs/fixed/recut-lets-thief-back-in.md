# recut-lets-thief-back-in: a tighter cut made a revoked thief a member again

**Status:** fixed.

**Found by.** An independent check of the fix of [recut-ends-later-grant](recut-ends-later-grant.md), which caused it. No release had it.

**How it showed.** A thief had revoked a coordinator, who then granted the stolen key a role. `recut --keep-none` cancelled the thief's revocation, and so revived that grant.

**Cause.** A move named a cancelled grant only if that rested on the key's own grants. A move also revives grants by way of the key's revocations and withdrawals.

**Fix.** A move names every cancelled grant of the key's, as it did before.

**Test.** `TestAMoveThatRevivesAGranterLetsNoThiefBackIn`, in internal/core/ledger.

**Cost.** A later grant that happens to be cancelled at the time of a move is ended too.

**An independent try at breaking it.** With groups, and with the move made by another revoker, the key stayed out; a grant that arrived only after the move was live, with the alert `still_member`.
