# cosign-spoils-proposal: a signature by someone who is no founder spoiled a proposal

**Status:** fixed.

**How it showed.** `cosign` with the wrong folder said "Signed", and the file could never be submitted.

**Cause.** A copy with a stranger's co-signature is invalid, and submitting passed it on as it was.

**Fix.** Submitting drops the co-signatures of other keys. They are outside the id.

**Test.** `TestAStrangersSignatureSpoilsNoProposal` in proposal_test.go. It fails without the fix with "co-signer ... is not a founder". The first reproduction now passes.

**Cost.** None known.

**Attempts to break it.** An independent check added a stranger's signature after the founders', reviewed the file, submitted it twice and carried it to another replica, which accepted it. Strangers' signatures still count towards the limit of 16 in a file: after 15 of them a founder's was refused with a clear error, so an earlier copy of the file is needed.
