# held-back-proposal: a thief who signs a new policy last can hold it back, and cancel the writes made meanwhile

**Status:** open.

**How it showed.** An honest founder signed a stricter policy that cancelled nothing. A stolen founder's key signed last, waited until a volunteer had reported under the old policy, and sent it as an ordinary operation. The report was cancelled. A signer whose own replica is out of date is misled in the same way.

**Cause.** A policy change bars the forbidden writes that are concurrent with it, however late it comes. `submit` checks for that, but a peer need not use `submit`.

**Fix.** None. A replica cannot tell this from a change that was submitted at once on a device that then stayed offline, which must take effect. An expiry would make validity depend on clocks, and split replicas. The harm is limited to writes that the signed text forbids. Founders can avoid it by letting a device that they trust sign last and submit.

**Test.** `TestBugAProposalThatIsHeldBackCancelsNoMoreThanItsSignersSaw` in bug_held_back_proposal_test.go, which is expected to fail.

**Cost.** None known.

**Attempts to break it.** None yet.
