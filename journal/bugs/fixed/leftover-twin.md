# leftover-twin: one leftover slowed honest syncing to nine operations a second

**Status:** fixed.

**How it showed.** A puppet's tag began with the same three bytes as a coordinator's. With one of its operations as a leftover, a replica took 5m44s over 3,000
honest writes.

**Cause.** Peers never hear of a leftover, so they went on using the short name. The replica took the newest chain that fitted, cached that, and so spoilt every
record.

**Fix.** A name that fits several operations means a leftover last. A spoilt record has its far parents forgotten by the cache.

**Test.** `TestALeftoverWithAnothersNameDoesNotSpoilRecords` in internal/testing/sim/twins_test.go. It fails without the fix with "two honest replicas took
5m44.2s over 3000 operations". It is the first reproduction, under a new name, and now passes.

**Cost.** None known.

**Attempts to break it.** An independent check ran a leftover chain of 3,000 beside a live twin's, with the reader holding none or half of the live one, and with the leftovers at the sender. Each took 4 s at most.
Liars that plant the twin while the honest peer is linked are among [the sieges](../../sieges.md).
