# both-seem-revoked: two reinstated devices that each took the other for revoked did not sync until a third brought the news

**Status:** fixed.

**How it showed.** Both were revoked, and each had heard only of the withdrawal of its own revocation. Linked to each other alone, neither got anything. So it was too if each had a new grant.

**Cause.** A device showed its credentials to no key that it knew as revoked. That kept nothing from a thief, who is shown the same credentials when it calls under a fresh key, as [groups.md](../../docs/groups.md#who-can-read-what) says.

**Fix.** A device shows its credentials to a former member that has proved that it has read the genesis, in two cases. One is that it was once revoked itself, so that somebody goes first. The other is that the peer has shown a live superior's
withdrawal or revocation, or a proof, that is not held here. That covers the reinstatements that [withdrawn-meets-newcomer](withdrawn-meets-newcomer.md) could not judge. The peer then lets it read, and it gets the news with the rest.
What a former member may read from the log has not changed.

**Test.** `TestTwoDevicesThatTakeEachOtherForRevokedSync` in internal/testing/sim/opening_test.go is the reproduction, with 30 s in place of a minute. Without the fix it fails with "neither has anything of the other's", as does
`TestADeviceWhoseReinstatementCannotBeJudgedSyncsWithANewcomer`, where the cut is not held. A revoker that fell by a proof has no test. `TestADeviceThatIsStillRevokedReadsNothingFromAReinstatedOne` holds the other side.

**Cost.** In those two cases a revoked key sees, under its own name, the operations that made and reinstated one device's grant, which may be later than its revocation. It could already see them under any other.

**Attempts to break it.** None yet.
