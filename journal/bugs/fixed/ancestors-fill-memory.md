# ancestors-fill-memory: a chain with no beginning took a replica to the 64 MB that it may grow under attack

**Status:** fixed.

**How it showed.** In `bench hostile --nodes 4 --rate 200 --history 20000` the victim grew by 65 MB in one run, and by 63.8 in another.

**Cause.** The fix of [cancelled-hops](cancelled-hops.md) raised the cache of fetched ancestors to 32 MiB, which really took 36.6 MB of heap. With 16 MiB that fix's test takes 34 s, so the cache could not simply shrink.
Besides, the ids that an open answer leads to were not counted at all, and took up to three times the answer's bytes.

**Fix.** The cache keeps an operation without the header fields that it shares with others, under a smaller index, so 20 MiB hold as many as 28 did. An answer remembers prevs, and only so many other ids.

**Test.** `TestALiarFillsLittleMemoryWithAncestors` and `TestAnOpenAnswerTakesLittleMoreMemoryThanItsBytes` in internal/sync/backfill/backfill_test.go. They fail without the fix with "the cache takes 36641760 bytes"
and "an answer of 262144 bytes takes 896048". On a busy machine the benchmark above now gives 54.2 MB on the seed that gave 63.8, and 46.6 on another. At its full size it gives 42.2, where the same seed gave 53.3.

**Cost.** A longer chain of large operations is fetched twice. The 50,000 ancestors of cancelled-hops take 26.8 s, as before.

**Attempts to break it.** An independent check ran 100,000 random additions, readings, removals and trims on the shelf, with more authors than
it has origins. Every operation came back byte for byte, and the count of bytes stayed right. The benchmark was not run again.
