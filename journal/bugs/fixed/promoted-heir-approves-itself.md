# promoted-heir-approves-itself: a promoted heir had two identities, and passed a test of `who <> author()` for its own row

**Status:** fixed.

**Found by.** An independent check of heirs.

**How it showed.** Vera's phone was replaced, and a lead gave her a role that is not `REPLACEABLE`. She could then approve her own claim.

**Cause.** Such a grant was made with no identity, and a writer picks the grant that passes.

**Fix.** A grant that cannot repeat an heir's sound identity is refused, if a policy that the role may pass tests `author()`. The founders can make it, and in a new scope `--replaces` can. The first case now ends at that refusal, before the approval. See [judging an act by its outcome](../../acts-by-outcome.md).

**Test.** `TestAnHeirGetsNoSecondIdentityThatAPolicyCouldTell` in internal/testing/acceptance/members. Two tests and one story of `check` made such a grant, and now expect the refusal, or make the two grants in the other order.

**Cost.** Only the founders promote an heir to such a role. A device that has two identities already keeps them until one of its grants is revoked.
