# barred-write-blocks-leaving: the default cut is refused for a key with two scopes and a barred write

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to revocations and to [promoted-writer-barred](promoted-writer-barred.md), on real processes.

**How it showed.** A member of two scopes had one offline write barred. `revoke --keep-all` was refused, and spoke of an earlier revocation that did not exist.

**Cause.** The fix of promoted-writer-barred caused it. A barred write of a key with several roles or scopes counted as a leftover that a withdrawal may bring back.

**Fix.** It counts so only if the key's standby grants would permit it, were none of them revoked.
That lost a write whose promotion was still on its way. So since [late-promotion-misses-cut](late-promotion-misses-cut.md) the revoker is asked to choose again, and is told of the policy change, and not of a revocation.

**Test.** `TestAKeyWithTwoScopesAndABarredWriteIsRefusedOnlyForThePolicyChange` in internal/core/ledger/excuses_test.go now holds the reason that is given.

**Cost.** None now.

**Attempts to break it.** An independent check reran the reproduction, and made default cuts for keys with several roles, scopes and barred writes in random stories on real processes. Each that was accepted did what its dry run had said.
