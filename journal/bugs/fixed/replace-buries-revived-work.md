# replace-buries-revived-work: work that a mended cut brought back was in no row and in no conflict

**Status:** fixed.

**Found by.** An independent check of conflicts and migrations, on real processes.

**How it showed.** After `replace` with too tight a cut, and a `recut`, 7 hours showed as 1 and nothing was listed.

**Cause.** The cancelled writes were in the past of the handover's delete, so that counted as having seen them.

**Fix.** A removal knows only what was live by the barriers that it held (`ledger.Hindsight`).

**Test.** `TestAWriteThatNobodySawRemovedStaysListed` has the case, and `TestAnAmountIsShownOrListedUnlessSomeoneWhoSawItRemovedIt` searches for the whole kind.

**Cost.** See [when a write has been removed on purpose](../../removed-on-purpose.md).

**An independent try at breaking it.** With partitioned tables, ON UPDATE CASCADE and tables rebuilt after a kill, by recut and by unrevoke; the revived work was listed as two conflicts each time.
