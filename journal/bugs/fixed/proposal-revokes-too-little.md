# proposal-revokes-too-little: a proposed revocation ended only the grants that its drafter outranked

**Status:** fixed.

**How it showed.** A member drafted the revocation of an equal, who had given itself a lesser role. The founders signed, and only that role ended.

**Cause.** The proposal was planned with the drafter's grants.

**Fix.** It is planned with the founders' grant. The review of a proposal, and `submit`, also warn if it leaves the key a live grant.

**Test.** `TestAProposedRevocationEndsWhatTheFoundersOutrank` in proposal_test.go. It fails without the fix with "this device holds no live grant above any of key ...'s". The first reproduction now passes.

**Cost.** None known.

**Attempts to break it.** An independent check only read it, and found no fault.

A second independent check ran it against a steward who had given itself three lesser roles, and kept all its work. Without groups, every grant ended. With groups, a volunteer's grant outlived the first proposal, and the draft, the review and `submit` each said so.
