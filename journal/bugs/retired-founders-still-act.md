# retired-founders-still-act: a threshold of retired founders can still act

**Status:** open.

**Found by.** The design of [successions](../succession.md).

**How it showed.** Retired keys sign an operation whose past lacks their retirement. It is valid and live.

**Cause.** An operation's founders are those of its own past.

**Fix.** None is possible while equal sets of operations give equal tables.

**Proof.** A threshold of founders signs a grant G, and after it a succession S that retires them all. The same keys also sign, on a past that has neither, a grant G′ and after it a succession S′. In one history the first pair is honest, and the second a thief's. In the other it is the reverse.
The two have the same operations, so G has one verdict in both, and so has G′. If either grant is live, then in one history the thief has enrolled someone. If neither is, then in both the thief has cancelled an honest grant, and by forking at the genesis it cancels every one. Either way the retired keys act.

Waiting does not help, since no later operation tells the histories apart: each heir can sign whatever the other can. Nor does refusing. A replica that keeps to the succession which it heard of first is split for good from a new device that met the thief first.
The only way out is a fact from outside the set, given to every device. The id of a new database is such a fact.

**What was weighed for rules 3.** A succession could cancel the founders' operations that are concurrent with it, and that no rival succession follows. That would pass the test below. But the thief need only sign S′, which `founders change` does for it, and an honest founder's offline work would be cancelled. So it was not built.
A [part of that rule](fixed/held-back-proposal.md) does hold against fewer keys than a threshold. An alert on such an operation would tell of the harm, and not end it.

**Test.** `TestBugRetiredFoundersCannotGrant`, in internal/core/ledger.

**Cost.** None.
