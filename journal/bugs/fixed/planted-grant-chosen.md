# planted-grant-chosen: a device uses a grant from a thief who has its own granter's key

**Status:** fixed as far as the loss goes. Which grant the device uses is a stated limit.

**How it showed.** In four cases. (1) A volunteer uses a planted grant before a top-up from a coordinator who did not enrol her. (2) She does so too if the thief has her enroller's key. (3) A restored steward that fetched a lower planted grant first used it.
In each, the thief's revocation cancels honest work. (4) A renewer that fetched a back-dated planted grant first took it for the enrolment, and renewed it.

**Cause.** A grant says who made it, and not whether that key was stolen. The device guessed, by orderings that grew with each case.

**Fix.** All but the second case. A device uses only [the grants that it has accepted](../../accepted-grants.md), so a stranger's grant waits for its owner. A renewal that could mean either of two roles is refused until one is named.

**What is left.** A device accepts a grant from the same granter as before by itself. So once her first allowance is spent, a volunteer uses what her enroller's thief has planted. An honest top-up from someone else raises an alert, and goes first once she has accepted it.

**Why no fix is possible.** An honest top-up from her enroller and the thief's are the same bytes. To ask about each one would only move the guess to a volunteer who does not know of the theft either.

Nor can any rule of liveness save all her work. With nobody stolen she may spend two granters' top-ups, so let her write both allowances while offline, and then let either key be revoked.
One grant is left, and P89 lets it carry one allowance. While she has written less than one, the other grant could take over the writes, as a [standby](promoted-writer-barred.md) does against a policy.
That was not built. Her later writes under that grant would overspend it, and a peer could no longer tell from an operation's own grants whether to take it, on which P118 rests.

**The loss needs the revoker's word.** The planner lists the *bystanders*: other keys that stay members and yet lose work. A revocation that has any is refused unless it gives `cancel_bystanders` or the `tips` of a dry run, and the command needs an answer or `--yes`.
A thief with two keys can so make an unattended script's revocation fail once, with an error that says what to add. A proposal only warns, since its signers see its dry run.
`TestACutThatCancelsAnotherMembersWorkMustBeConfirmed` in internal/node and `TestHonestWorkIsCancelledOnlyWhenSomeoneAsksForThat` in internal/core/ledger hold that.

The dry run of the thief's revocation lists the work that would be cancelled. A cut that keeps the planted grant saves it, and `recut` can move the cut there later.

**Test.** `TestWorkUnderATopUpFromHerEnrollersThiefIsListedAndCanBeKept` in internal/core/ledger/stated_limits_test.go holds the dry run, the alerts and the way back. In planted_test.go beside it, `TestADeviceUsesNoStrangersGrantUntilItIsAccepted` has the first case,
`TestATicketsGrantIsUsedBeforeAPlantedOne` the second with a ticket, `TestARestoredDeviceKeepsToItsOwnGrantThoughALowerOneComesFirst` the third, and `TestARenewalThatCouldMeanEitherOfTwoRolesIsRefusedUntilOneIsNamed` the fourth.

**Cost.** A top-up or a promotion from a new granter takes one command on the device.

**Attempts to break it.** An independent check considered refusing to write while a stranger's top-up waits beside the familiar one. Any coordinator of the group could then stop her by a grant, and the thief need only plant when no other top-up is there. The argument stands.

An independent check of the confirmation found [bystander-silences-disputed-cut](bystander-silences-disputed-cut.md).

The argument was read again, and stands: an honest top-up and the thief's are the same bytes. The confirmation had a hole, which is closed: [stale-preview-cancels-bystander](stale-preview-cancels-bystander.md).
