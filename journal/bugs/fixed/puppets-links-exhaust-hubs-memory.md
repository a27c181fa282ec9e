# puppets-links-exhaust-hubs-memory: each of a thief's links held 6 MB of a hub's memory that no bound counted

**Status:** fixed for scopes, statements, drops, offers and credentials. The peer's `Tips` and `Confirm` were not looked at.

**How it showed.** An independent check with liars had 320 keys send the largest `Follow`, `Narrowed`, `Standing`, `Dropped` and `Statement`. The hub grew by 2 GB, and closed no link.

**Cause.** A link's weight left out what the link keeps of those messages.

**Fix.** The weight counts those, so the bound on all links closes the heaviest. Cutting each scope down to the groups that exist was not built, since a peer may rightly name a group that has yet to arrive.

**Test.** `TestWhatALinkKeepsOfItsPeersWordsCountsTowardsTheBound` in internal/sync/engine/memory_test.go, with a case for each message.

**Cost.** Each turn of a link walks the parts of its peer's statement, which are one or two for a phone. That was not timed.
