# made-up-parents-freeze-hub: a member could freeze a hub by answering a search with made-up operations

**Status:** fixed.

**Found by** an independent check with a lying peer.

**How it showed.** 800 operations with 1,023 random parents each put 818,000 ids in the floor, under the step's lock, for over 90 s.

**Cause.** The parents of a cancelled operation took its place with none of the floor's bounds.

**Fix.** They pass the same bounds as any other word of that source, and the set of cancelled ids is bounded too. See [the rule](../../synced-is-a-lease.md).

**Test.** `TestMadeUpParentsStayWithinTheBounds` in internal/coverage.

**Cost.** A doubt keeps 64 of a cancelled operation's missing parents.
