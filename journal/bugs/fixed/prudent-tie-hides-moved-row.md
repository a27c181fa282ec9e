# prudent-tie-hides-moved-row: deleting an empty parent let another device's cascade take a count that it never had

**Status:** fixed.

**Found by.** An independent attempt to break [ties and partings](../../ties-and-partings.md), on real processes. Their first version caused it, and no release had that.

**How it showed.** Two devices entered one key. The office moved the row, and deleted its old parent. The other device, which knew only its own 5, moved that and deleted the new parent. The 400 went too.

**Cause.** Every tie had its lives go with their leaders, even one that was made only to keep a life from being hidden.

**Fix.** A tie says whether it binds. One that is made while the row stays can only excuse a life, and never hides one.

**Test.** `TestATieThatSparesALifeHidesNothing`.

**Cost.** A bit of the tie's header.
