# keep-live-move-revives-thief: `recut --keep-live` brought cancelled work back

**Status:** fixed.

**Found by.** A test that moved [a replaced key's cut](../../handover.md).

**How it showed.** A key was revoked with `--keep-all`, and a tighter cut then cancelled the thief's writes. `recut --keep-live` promises to leave out what is cancelled already. It revived all those writes.

**Cause.** That cut left out only leftovers. Work that a live operation builds on is no leftover, and a withdrawn revocation is live. In a second revocation that does no harm, since the first goes on standing. A move withdraws the first.

**Fix.** A move with that cut leaves out all cancelled work. It is refused if live work under another revoked grant follows the cancelled work, since one cut would keep both.

**Test.** `TestAMoveThatKeepsTheLiveWorkRevivesNothing` in internal/testing/acceptance/members, and `TestAMoveThatKeepsTheLiveWorkIsNotMisledByALaterGrant` in internal/core/ledger.

**Cost.** That refusal.

**An independent try at breaking it.** 488 random revocations and moves by two revokers, with top-ups, with and without groups; the rows were always those of the tightest standing cut.
