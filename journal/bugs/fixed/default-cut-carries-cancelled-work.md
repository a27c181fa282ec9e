# default-cut-carries-cancelled-work: a second revocation with the default cut had every replica store a thief's cancelled work

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to revocations, on real processes.

**How it showed.** A lead revoked a thief, unaware of 50 writes that only the founder held. The founder revoked it again with the default cut. A bystander came to store all 50, with no warning, which P118 rules out.

**Cause.** The fix of [default-cut-drops-held-work](default-cut-drops-held-work.md) had the default cut name leftovers. A cut keeps only what it names, so no cut can both keep that work, as P86 and P87 ask, and leave it where it is.

**Fix.** The default cut names no leftover. If it would so leave out work that may come back, it is refused, saves nothing, and gives both ways on: `keep_live` leaves the work out, with a warning, and `since` keeps it. A write that only a suspended grant made needs no choice. One that a policy bars has needed one since [late-promotion-misses-cut](late-promotion-misses-cut.md). The console and the volunteers' app offer both ways.

**Test.** `TestTheDefaultCutNeitherCarriesNorDropsWorkThatAnotherRevocationHasCancelled` in internal/core/ledger/revoke_test.go fails without the fix, since nothing is refused. It takes each way, and then undoes the first revocation. internal/cli/testdata/again.txtar does as the refusal says.

**Cost.** There is a new field and flag, and a default cut can be refused. `since`, `keep_none` and `keep_live` never are. A revoker who chooses to keep cancelled work, by `since` or `keep_through`, still has every replica store it, as before both fixes.

**Attempts to break it.** An independent check tried each way on, with and without groups, after a kill, and by the command and a proposal, and each kept what it says. But the app's "Keep it" cancelled an honest write that came between that choice and the confirmation, and, as before the fix, revoking a member on whom a thief had planted a grant carried the thief's cancelled work to a bystander.
