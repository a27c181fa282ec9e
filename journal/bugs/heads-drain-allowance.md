# heads-drain-allowance: a thief's heads spend an honest volunteer's allowance

**Status:** open.

**How it showed.** A coordinator's 1,900 puppets kept 7,600 heads in being. A volunteer's allowance was spent after a tenth of its writes, and stayed so after the revocation.

**Cause.** A writer must name every head, pays a byte for each, and pays for its merges.

**Fix.** None. Making parents free was built and measured, and then taken out. The reproduction passes with it, but only because it is short: with 60 rounds of heads in place of 12, the merges alone spend the allowance after 51 writes.
And it breaks the bound on what a thief can store. An observer with 256 KB, who names a thousand heads in each operation, then gets 1,280 operations and 1,282,559 parents into every log, where it now gets 212 and 212,423. Making merges free as well leaves no bound at all.

**Why no fix is possible.** Three promises meet here.

1. Replicas converge once writes stop. So the volunteer's replica must show the 7,600 operations: until their sponsor is revoked, they are the same bytes as the offline work of as many honest recruits, and the thief can wait for each round to show.
2. Reads are causal, so her next write descends from all that her replica shows. Where nobody else has written since, only her own operations can name those heads, and every replica stores at least a byte for each.
3. A grant can write only its allowance.

Take the history in which she has made so many such writes that their parents fill her allowance, and the coordinator has then been revoked. If she is honest, this bug asks that her next write be valid. If her key is the thief's accomplice, the third promise asks that it be invalid.
The two histories are the same bytes. A refund at the revocation fails in the same way, and any coordinator could give one by revoking its own puppets.

What is left is not silent. Her status and her superiors' warn while the allowance runs low, the write is refused with `allowance_spent`, nothing is lost, and a top-up restores her. Only the first honest writers to see a round of heads pay for it.

**Tried again** under rules 2, with membership in the root, accepted grants and explicit cuts. The test fails as before, after 31 writes. A writer still names and pays for every head. A top-up from anyone but her granter now also needs her acceptance.

**Test.** `TestBugAThiefsHeadsSpendNoHonestAllowance`, in internal/core/ledger, is expected to fail. `TestAVolunteerWhoseAllowanceAThiefsHeadsSpendIsWarnedAndLosesNothing` in internal/core/ledger/stated_limits_test.go holds the alerts, the refusal and the top-up.

**Cost.** None known.

**Attempts to break it.** An independent check tested it by reasoning against three more designs. If a parent were free the first time that a chain named it, each puppet could name the whole log for nothing. If a head paid in advance for its namers, it would have to know their number. If heads showed only once a key with no allowance had merged them, honest replicas with no such key in reach would never converge. The argument stands.

An independent check found one case that the argument does not cover: the root's heads, which a writer in a group paid for again at every write. [That is fixed](../membership-checked.md). For heads that are new at each write, it stands.

**Would waiting or a refusal do?** The fault is a refusal already, and a top-up ends it. To hold the heads back for good is the third design above.
