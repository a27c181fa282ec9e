# proposed-regrant-is-born-dead: a grant that was proposed with its key's revocation was submitted, and granted nothing

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes. The fix of [concurrent-grant-readmits](concurrent-grant-readmits.md) caused it.

**How it showed.** The founders drafted a revocation and a grant for one key, and submitted both. There was no warning, and the key had no live grant.

**Cause.** The grant was drafted while the old one was live, so it had that as its base.

**Fix.** The review warns of a grant that would be revoked at once, and `submit` refuses it, and says to draft it again. To give a proposed grant no base would let in a thief whom a lead had revoked meanwhile.

**Test.** `TestAProposedGrantThatWouldBeRevokedAtOnceIsNotSubmitted`, in internal/core/ledger.

**Cost.** Such a grant must be drafted after the revocation has been submitted.

**An independent try at breaking it.** Both orders of submission; a grant after the revocation is refused. A grant before it is revoked with it, with no warning, whereas rules 2 leave it live.
