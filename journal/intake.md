# From a frame to a verified operation

**The problem.** In `crowd --history 1000000 --authors 40000`, a third of a replica's time went on putting records together and checking their signatures: 74 µs of 227, by `perf` on a busy machine.
The aim was 30 µs where the whole takes 175. **That was missed.** This part is about a quarter cheaper on the busy machine, and on a quiet one of another make only 4% cheaper, which is within the noise.

Two kinds of figure follow. *Hot* is the least time of a loop, with the variants run in turn, on a shared Xeon. *In the replica* is from `perf` at 5 kHz during `crowd`, on the same machine, one run each.
The second is about 1.6 times the first for nearly everything. The first guess was that other work caused that, but a quiet EPYC gave much the same figures. Cold caches after each wait for a step seemed the likelier cause, but [a later test](where-a-peers-operation-goes.md) points to sibling hyperthreads.

## The roofline

| hot µs an operation | 390 parents | 128 | why it cannot shrink |
| --- | --- | --- | --- |
| SHA-256 of the parents' ids | 10.1 | 3.5 | The id is frozen, and the processor's SHA instructions give 1.25 GB a second |
| fetching and sorting those ids | 3.0 | 1.0 | four other ways were tried |
| decoding the distances to them | 1.3 | about 0.6 | |
| the signature: 630 multiplications and 280 squarings in the field | 10 | 10 | at 12 and 9 ns each. With additions, SHA-512 and scalars it takes 15 |

So 30 µs is what 390 parents cost in a hot loop, with nothing else. Fewer parents do not bring a replica down to that either. Among 1,000 real replicas with the narrower frontier, a profile of 70 gave signatures 17% of 148 µs and assembling 12%, which is about 43 µs.

## What each change gained by itself

| change | hot µs | in the replica |
| --- | --- | --- |
| our own sum of points (`core/sigbatch`), in batches of 40, with cached keys | 18.8 to 15.0, and 3 KB of garbage to none | with the next row, 31.5 to 26.2 |
| a cache of all keys, where 8,192 of 40,000 nearly always missed | 3.5 less for each hit | 5.5 to about 3.5. A run of 25 s still meets half of its keys for the first time |
| before those: not padding a batch of 40 up to the library's other method | 24.4 to 20.7 | 34 to 30 or 31.5, for 1 KB more garbage |
| a lone signature goes to the library, which no longer decompresses its key twice | 55 to 45 | only under a light load |
| decoding up to four gaps from a table | 2.2 to 1.3 | 5.6 to between 2.1 and 3.8 |
| encoding them in one pass, with no branch | 1.9 to 1.1 | |
| a radix sort on two bytes, in place of a sparse table | 2.6 to 2.2 | 5.1 to between 3.8 and 4.7. **On the EPYC it went from 3.1 to 4.1,** on 90 samples in all |
| using arrivals, lists of parents and rooms for ids again; values that share the operation's bytes | | 19 objects and 3.4 KB to 9 and 1.3 KB, in the test of allocations |

On the quiet EPYC, three alternating runs of 4376b9f1 and of these changes gave 30 to 32 µs against 24 to 26 for signatures, and 24 to 28 against 25 to 34 for the rest.
The second figure includes the batches of ids that the pipeline for joins had added meanwhile.

`TestAPeersOperationAllocatesLittle` counts what a whole replica allocates for a peer's write, and lists it by function. A kilobyte of garbage costs a little over a microsecond.

## Signatures

| hot µs a signature, in batches of | 2 | 4 | 16 | 40 | 128 | 512 |
| --- | --- | --- | --- | --- | --- | --- |
| curve25519-voi's sum, with AVX2 | 33.7 | 25.9 | 19.9 | 18.8 | 16.3 | **13.9** |
| ours, over circl's field | 33.0 | 24.3 | 16.8 | 15.8 | 15.0 | 15.3 |
| voi in pure Go, as on a phone | 52.1 | 39.7 | 30.7 | 29.0 | 26.3 | 22.4 |
| ours in pure Go | 41.0 | 29.7 | 21.1 | 19.4 | 18.5 | 19.3 |

The library has two methods. One allocates 3 KB a signature, and spends an eighth of its time spelling and scanning digits. The other has a fixed cost of 0.47 ms a batch. It also hides a point's coordinates, so a cached key took 200 bytes.
Vector code ought to win, and the first estimate said that ours could not pay. That was made with filippo.io/edwards25519, in which adding two points takes 165 ns. In circl's field it takes 118.

Four things make ours quicker. Square roots are taken side by side, at 9 ns a squaring where a lone chain takes 16. Each R's weight is 24 signed powers of two, so R needs no table. Digits go straight into lists by power.
And a key is cached as its x alone, since the curve's equation confirms a hit in two multiplications: 65,536 keys take 2 MB.

**The price** is 510 lines of arithmetic on public data, one more library, and a tenth more time in the largest batches. A batch that fails is checked singly by voi, so a mistake could only pass a bad signature.
The tests compare the field with `math/big`, and decompression, multiples and verdicts with voi, on unreduced numbers and points with torsion. They pass with and without ADX, in pure Go, and on 32 bits.
The library's version is in the history, up to "op: verify batches with sigbatch".

## Tried, and not kept

| idea | result |
| --- | --- |
| weights of 64 bits | 1.6 µs less with the library's sum. It weakens a stated bound |
| batches of 1,024, split in sixteen when one fails | 15.5 to 13.7 with the library. Our sum is level from 128, so the splitting went again |
| hashing two or four lists of parents in turn, so that the processor overlaps them | 9.7 to 8.8 |
| sorting the recent ids once for a batch, and picking each operation's by a bitmap | 3.0 to 2.5 at 390 parents, and nothing at 128. It needs a second path for old parents |
| the radix sort unrolled, or with its passes split so that no store waits for a load | 3.7 and 3.0, against 2.2 |
| voi's unexported vector routines, or Go's experimental `simd` package | not built: each is a second path for one architecture |

These ran beside the unchanged build, twice, on the whole of `crowd`. None was kept.

| | processor time |
| --- | --- |
| steps 40 ms apart | −3%, −4% |
| saves 110 ms apart | −2%, −5% |
| both | −5%, −7% |
| one thread | −4%, −9% |
| a profile-guided build | 0%, −3%, and 7 MB more memory |

## The collector

A process that uses over 0.7 of a core may now gather 16 MB of garbage. Bulk local writes ran 30% faster with `GOGC=400`, since their live heap is a few megabytes. The rule itself was not timed apart from that.
A replica at peak uses a third of a core, and keeps the 40% that its bar on memory needs.

## Where the rest goes

In the replica, with 390 parents: signatures 25 µs, SHA-256 12, sorting 4, finding parents 5 (of which 2 read the index for an author's first prev), fetching their ids 2.4, decoding the record 2.4, and the body 2.
The collector and the allocator take 12 µs for the whole replica. The largest source of garbage is the state hash, whose AES keys the standard library allocates.
