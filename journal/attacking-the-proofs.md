# Attacking the proofs that a bug cannot be fixed

A loss or a wrong answer may leave the list of bugs unfixed only if no system could do better. Twelve such proofs were offered for caf34bae.
An independent check, which wrote none of them, tried to refute each. It also compared each proof with the bug's test and with the bug's line in the README.
The verdicts are arguments, except where they say that something was run.

**One proof fell in part.** The others stand, but six of them covered less than the bug that they were meant to close.

| bug | verdict | what the proof had left out |
| --- | --- | --- |
| [held-back-proposal](bugs/fixed/held-back-proposal.md) | **falls in part** | Everything after a person has named the thief. See below |
| [same-recount](bugs/fixed/same-recount.md) | stands | Nothing. Its mirror image needs a sentence too: a save that sets under half of a row's other columns passes for a recount |
| [retyped-total-adds-up](bugs/fixed/retyped-total-adds-up.md) | stands | Nothing. The remedy, an insert and a recount in one transaction, was run and gives 400 |
| [driver-error-for-saved-write](bugs/fixed/driver-error-for-saved-write.md) | stands, once extended | The test cancels before `Next`, and the proof began at `Next`. A program may take a successful `Query` for a saved write and never call `Next`, so saving later loses that program's write |
| [rollback-unnoticed](bugs/fixed/rollback-unnoticed.md) | stands for a snapshot | A backup without the `origin` files that is copied over the folder. Those bytes differ from a restart's |
| [untraced-keeper-goes-unasked](bugs/fixed/untraced-keeper-goes-unasked.md) | stands, once extended | An absent peer whose grant is known. The wider proof: a lost write has reached either an absent member or nobody, the device gets the same bytes, and in the second case no wait would end |
| [lost-source-leaves-members-waiting](bugs/fixed/lost-source-leaves-members-waiting.md) | stands, once extended | A source that is back with an empty disk, and so is not silent. A backup or an absent founder may still hold the rest |
| [waiting-peer-prolongs-restore](bugs/fixed/waiting-peer-prolongs-restore.md) | stands | Nothing |
| [root-not-after-group](bugs/fixed/root-not-after-group.md) | stands | Nothing, given that a group's operations go only to its followers. A session's token orders only that client's own writes |
| erasure cannot be a function of the log alone | stands | Nothing |
| a device cannot allow for an undo of which no peer tells it | stands as worded | A device that was told, and gives up waiting. See below |
| a device without a group's log cannot erase safely | stands for a lost grant | A drop, which the bug's test plays, and which a release closes. A device that is linked to a sole founder could also release unasked, so not doing so is a choice |

## The held-back policy

The proof is sound until somebody names the thief: a thief who holds a signed policy back, and an honest signer who is offline, give every replica the same operations.
The README and the proof then said that retiring the thief brings the cancelled writes back. Two histories were run on caf34bae, and in both the write stays cancelled:

1. The thief releases the policy. People see the cancelled write, and then retire the thief. That is the likeliest order. A succession disarms only a policy that is concurrent with it, and this one descends from the policy.
2. The thief was retired under rules 2, and the rules are then raised. A volunteer writes, and the thief releases the policy. A succession of rules 2 disarms nothing, whatever comes after it.

Once a person has named the thief, a system can do better. So the bug is closed only if such writes are listed as conflicts, and can be brought back, in all three orders.

## An unproved claim and an erasure

If one liar is not to stop erasure everywhere, a member's claim to have further operations can put an erasure off only for a time.
But an honest member's claim has the same bytes, so a device that was told of an undo and never gets it will erase a live photo in the end. No system can avoid both. It does as well as it can only if:

- the extra wait runs from each member's own claim, so that a liar's early claim does not use up an honest member's later one
- the device's own evidence, such as its journal or its signature, stops erasure for as long as it lasts
- an alert comes before the erasure

## Wrong guesses

- That a driver could pass the test of `driver-error-for-saved-write` honestly, by saving at the first `Next`. It would pass, and would lose the writes of the program above.
- That an insert and a recount in one transaction would be netted into a plain insert, so that the remedy for a retyped total would fail. They are not.
