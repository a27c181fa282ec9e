# planted-grant-chosen: a device can still take a thief's grant for the honest one

**Status:** open.

**How it showed.** In four cases. A volunteer uses a planted grant before a top-up from a coordinator who did not enrol her. She does so too if the thief has her enroller's key. A restored steward that fetches a lower planted grant first uses it. In each, the thief's revocation cancels honest work. And a renewer that fetched a back-dated planted grant first takes it for the enrolment, and renews it.

**Cause.** A grant says who made it, and not whether that key was stolen. In the first two cases the history is the same, with the names exchanged, as one in which the other granter is the thief. In the other two the grants are concurrent, so only their arrival orders them.

**Fix.** Preferring the enroller's line, and the grant that the chain began with, was built and cures the other cases. Using both grants is worse, since either can then cancel the write. Preferring the higher grant hands the device to a thief who plants a higher one. A cure needs a person to say which grant is meant, or a revocation that keeps the work done under a grant without keeping the grant. Neither was built.

**Test.** The four tests in internal/core/ledger/bug_planted_grant_chosen_test.go, which are expected to fail.

**Cost.** None known.

**Attempts to break it.** None yet.
