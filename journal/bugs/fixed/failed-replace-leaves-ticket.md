# failed-replace-leaves-ticket: a ticket to replace a key was open though the key was not revoked

**Status:** fixed.

**Found by.** An independent check of the operator's tools.

**How it showed.** `replace` failed on a full disk and revoked nothing, but `tickets` listed an open ticket. By the same fault, a ticket still took a phone's rows away after the phone had been found and its revocation withdrawn.

**Cause.** The book kept in memory a ticket that it had failed to save. And only a further save could void a ticket whose revocation had failed.

**Fix.** A ticket that cannot be saved is forgotten. A replacement's ticket is void for as long as its key is a member that has lost no grant, which takes no save. See [the rule](../../handover.md).

**Test.** `TestATicketThatCouldNotBeSavedIsNotListed` in internal/enrol/invite, and `TestATicketToReplaceADeviceIsVoidWhileThatIsNotRevoked` in internal/testing/acceptance/members.

**Cost.** After `unrevoke`, the key must be revoked again before its ticket works.

**Found on the way.** On a saturated machine `replace` once failed with "the statement was interrupted". It looked the device's name up within the short time that a listing has for names. It now has its caller's time. No test forces that delay.
