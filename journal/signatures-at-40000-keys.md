# Checking signatures when 40,000 keys take turns

**The problem.** The verifier kept 2,048 keys in the library's expanded form, at 1.5 KB each. With 1,000 authors nearly every
signature hit that cache. With 40,000 nearly every one missed, and paid to expand a key that was thrown out before its next use.
The new sync also steps every 20 ms, so a batch at peak has about 40 signatures, where it had 100.

**Options.** Microseconds a signature, from `go test ./internal/core/op -run xxx -bench 'Crowd|StandardLibrary' -cpu 1`: the best of
three runs, on a machine that was busy with other work. One `crypto/ed25519` check took 51 to 59. The figures after the slash are
with `-tags purego`, which is the code that a phone runs, on the same processor.

| | batch of 8 | 40 | 100 | 250 | memory at 40,000 keys |
| --- | --- | --- | --- | --- | --- |
| the library's batch, with 2,048 expanded keys (6d9508d) | 24.0 / 33.9 | 21.5 / 29.7 | 20.6 / 30.0 | 18.9 / 26.9 | 3 MB |
| our own batch, with no cache | 22.3 / 32.8 | 19.2 / 29.3 | 16.9 / 27.5 | 15.5 / 24.3 | none |
| **our own batch, with each key kept as a curve point** | 18.0 / 29.0 | 15.3 / 24.3 | 13.2 / 22.6 | 11.9 / 19.9 | 8 MB, without pointers |

The second row is the third with the cache's two calls taken out, and was not committed by itself. Expanding all 40,000 keys would
take 60 MB, half of a replica's budget, so it was not tried.

**The choice** is the third: 0.29 of a plain check at the size that the sync gives, and 0.44 in pure Go. The library's batch cannot take a
point, so `op/batch.go` states the batch equation itself, in about 50 lines over the library's curve arithmetic. A batch that fails is
checked again one signature at a time by the library, so a mistake of ours could only pass a bad signature, never refuse a good one. The crafted
signatures among the test vectors guard against that.

**What is left.** A third of the remaining cost is decompressing each signature's R, and most of the rest is the 43 or so point additions for
each key's 253-bit weight. Neither can be cached. Below 95 signatures the library allocates 3 KB of tables for each, without pointers.

All of this has since been replaced: see [intake.md](intake.md). Before that, the cache was cut to 8,192 keys, and [outside-the-heap.md](outside-the-heap.md) says why. It also has the batch in assembly that was removed.
