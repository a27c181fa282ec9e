# both-seem-revoked: two reinstated devices that each take the other for revoked do not sync until a third brings the news

**Status:** open in one case, and fixed in the others.

**How it showed.** Both were revoked, and each has heard only of the withdrawal of its own revocation. Linked to each other alone, neither gets anything.

**Cause.** This is what is left of [withdrawn-meets-newcomer](fixed/withdrawn-meets-newcomer.md), with the three cases that it lists. A device shows its credentials to no key that it knows as revoked.

**What was tried.** A device that was once revoked itself went first, and so did one that was shown a live superior's revocation or withdrawal that it lacked. The two then synced, and so did a device
whose reinstatement could not be judged. But a key that was still revoked got the same credentials, with operations from after its revocation, which is promised never to happen. It could have had them under a fresh key.
Even so the change was undone, since a leak is for good, and this wait ends with any third device.

**Why no fix is possible.** Take two histories in which this device holds the same operations. In one its peer has been reinstated, and in the other it is still a thief. They differ only by an operation that the peer holds,
and that is later than this device's own revocation. So the peer may not show it until it knows that this device is reinstated, and this device is in the same position. Whichever goes first gives the thief of the
other history something from after its revocation. Only a secure computation between the two, in which neither shows anything unless both can, would get round that. The argument does not cover the three cases that
cannot be judged, where one side does speak. There, what it shows could as well be shown by a key that is still revoked, unless it brought the whole cut or proof too. That was not built.

A second look, by reasoning only, was for a cheap form of that computation. An *oblivious signature-based envelope* (Li, Du and Boneh, 2003) can be opened only by whoever holds a given key's signature on a given message, and works with Ed25519.
Each side could seal its credentials for whoever holds the lifting of the other's revocation. But the sealer must know the signer and the message beforehand. What is signed here is an operation's id, which covers its parents and its time,
and to tell those is the leak itself. A withdrawal could carry a second signature, on the revocation's id alone. That changes the format of operations, and serves only one way back of three: a new grant, and the fall
of the revoker, may be signed by a key that the sealer has never heard of. So it would not close this bug.
Nor may a device show a lifter just because it is concurrent with its peer's revocation. That would serve the first test, but a device that has not heard of a revocation can write such an operation days later.

**Fix.** The promise was changed: a device that was once revoked itself shows its credentials to a revoked insider too: see [membership-leaks](membership-leaks.md). So one side always goes first. If each of two devices was reinstated by a revocation whose cut the other lacks, neither can judge the other, and a key that is still revoked could show the same. Those two wait for a third device.

**Test.** The two in internal/testing/sim/reinstated_test.go. `TestADeviceThatIsStillRevokedReadsNothingFromAReinstatedOne` in opening_test.go holds what is left of the promise.

**Cost.** None.

**Attempts to break it.** An independent check found, by reading, that it broke the promise, and undid it.

**What is still open.** `TestBugTwoReinstatedDevicesThatCannotJudgeEachOtherNeverSync` in internal/testing/sim/bug_both_seem_revoked_test.go is expected to fail. It passes if both devices hold the cuts. Left to try: let credentials carry the cut of a lifting revocation, as signed headers back to an operation that the peer holds. Whole operations will not do, since credentials go to any key, and those have rows. That takes a new message.

**Would waiting or a refusal do?** What is left is a wait, and shows no wrong row. To end it by trusting a cut that cannot be checked would let a revoked key read.
