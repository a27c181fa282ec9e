# crowded-hub-doubts-for-good: a hub that had everything doubted for good, and so did each phone that joined through it

**Status:** fixed.

**Found by** an independent check of `synced`.

**How it showed.** A hub came back to 72 phones, of which a third left while it caught up.

**Cause.** At its bound the floor kept the source's key in place of the heads. No operation could ever satisfy that.

**Fix.** One function adds doubts, and only with real names. At the bound it keeps the source's latest head, and a partition with no doubt always gains one. Stored doubts of the old form are dropped when the floor is read. See [the rule](../../synced-is-a-lease.md).

**Test.** The search `TestEveryDoubtEndsOnceEverythingHasComeAndNoneSooner` in internal/coverage.

**Cost.** One head does not cover its siblings. A member's word that it lacks something, with no name, is no doubt any more.
