# ticket-readmits-key-revoked-elsewhere: another group's ticket let a revoked key back in, though its device knew of the revocation

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** A volunteer's key was copied, and the south's coordinator revoked it. She spent a ticket of the north's coordinator from her old folder. The thief's copy could then write in the north, against P130.

**Cause.** Only the inviter looked for a revocation, and it does not hold those of other groups.

**Fix.** `Node.Join` looks in the joiner's own log too, before it calls the inviter, so the ticket stays good. If neither log has the revocation, that is [ticket-readmits-unaware-key](ticket-readmits-unaware-key.md).

**Test.** `TestAKeyThatWasRevokedInAnotherGroupSpendsNoTicket` in invite_test.go fails without the fix, since the join succeeds.

**Cost.** A device that has read its revocation, and not yet the withdrawal of that, is refused until it has synced. `joined.json` also has the ids of the tickets that the device has spent, so that it may still repeat one of those joins.

**Attempts to break it.** An independent check, on real processes, had a volunteer read its revocation, and then cancelled both that and its grant by revoking its coordinator. Another coordinator's ticket still let it in, as it should.
