# split-row-keeps-one-source: two rows that were once one lose the counts of one, if two devices later move them to one key

**Status:** fixed.

**Found by.** An independent check of the fix of [two-same-moves-double-counters](two-same-moves-double-counters.md), which caused it, on real processes.

**How it showed.** Two devices that are apart move one row to two different keys. They meet, and the two rows grow to 41 and 140. Apart again, each moves one of them to the same key. That has 41, where it had 181 before that fix. The later writer is told.

**Cause.** A row keeps its source through any number of moves, so both rows have one source for good.

**Fix.** A source now has three parts: the row's origin, a branch, and a hash of the key that it leaves. The tables index moves by origin and branch, and a writer that shows another row with both gives the moved one a new branch.
Two inserts are one move if they have one origin, and one branch or one old key. The old key is there for a device that has not heard of the other row, and makes the same move.
An earlier attempt gave a row a new source if it had been written since its last move. It doubled the counts of an ordinary equal move after one device's addition.

**Test.** `TestTwoRowsThatWereOnceOneAreNotTakenForOneMove` in netting_test.go. Its cases that want 181 fail without the fix. The random histories that are compared with the slow model have sources that share only some parts.

**Cost.** The rules of merging and the tables' format change. Each move of a row with counters takes an entry in an index, and its writer looks at up to 32 other rows.
The branch and the old key have 16 bits each, so about one such pair of moves in 30,000 is still taken for one.
If neither mover shows both rows, their moves are one, as any two moves of one row to one key are, and the later writer is told.
The fix causes [split-row-two-routes-add-up](split-row-two-routes-add-up.md). It stays, since that needs one more coincidence, and loses nothing.

**Attempts to break it.** An independent check had five devices in two groups move counted rows at random, in 12 runs, and in six of them one device signed made-up sources. They agreed after a revocation, its withdrawal, kills and rebuilds, and so did a newcomer.
Of 189 pairs of routes for a split row's halves, 111 now give the right count, where 90 did. 43 fall short, where 99 did, and 35 are doubled, where none was.
One gap remains of the old bug: if the halves take one key on their way, as in x, t, z and y, t, z, they are taken for one move, though both movers show both.
