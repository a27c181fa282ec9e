# Cheaper signatures: tables for keys, and a hint for R

## The problem

Signatures were the largest part of an operation among 1,000 replicas, at 17%, and a replica that is behind paid as much for them as one that keeps up.
In `crowd --authors 1000 --parents 138` they took 21.7 µs of 135, by `perf`. They now take about 12.5 among real replicas.

The roofline is a count of multiplications in the field. One takes 12 ns at best, and about 15 ns on average on these hosts. A squaring counts as 0.8.

| for each signature | before | a frequent key, with a hint |
| --- | --- | --- |
| the square root that gives R's x | 210 | 2 |
| R's random weight: 24 additions | 168 | 168 |
| the key's odd multiples | 73 | 0 |
| the key's weight: 42 additions of 8 multiplications, or 36 of 7 | 338 | 253 |
| doublings, in a batch of 40 | 51 | 51 |
| **in all** | **840** | **474, or 7 µs** |

Additions in the field, SHA-512, scalars and the copying of tables take the other 5 µs.

## What each change gained by itself

| change | gain | price |
| --- | --- | --- |
| A table of 16 multiples for each key that keeps signing | 15.3 µs to 13.7 in the quickest pass over 1,000 keys | up to 3 MB. With 40,000 keys in turn there are no tables, and the pass took 17.4 µs against 16.8 |
| A record comes with the x of its R, and the curve's equation confirms that *hint* | decompressing went from 4.1 µs to 0.4 | 34 bytes for each copy, and at first 1.2 µs at the sender |
| The batch hands back the x that it has used, and a relay checks each hint only once | the sender's 1.2 µs became 0.1 | |
| No hints on a link that brings under a quarter of its pushes first | 30 to 45 bytes an operation | 0.4 µs |

The last three rows are from `overload --nodes 14 --writers 1000 --rate 2000` with no fault, one run each, on a loaded machine.

A hint is a trade of bytes for time, so the reader chooses. It asks only in heavy traffic, on a line with room. A reader that is short of processor time asks on every link.
A wrong hint costs two multiplications, and is never passed on.

## A hint of half the size: built, and not kept

Hints took 1,000 replicas from 873 to 1,056 bytes an operation, together with the first [bitmap of parents](parents-as-a-bitmap.md). The bar is 1,000.
Any element of the field is a fraction a/b of two numbers of 128 bits. Given b, the reader can work out a², which is below the prime, and take its root as a whole number. So 16 bytes suffice. That is commit b0ba8bfe.

| one run each | 32 bytes | 16 bytes |
| --- | --- | --- |
| bytes an operation | 927 | 886 |
| verifying, µs | 12.2 | 13.3 |
| making and checking hints to pass on, µs | 1.2 | 2.6 |

It gave back most of what a hint saves, for 110 more lines of arithmetic. Euclid's algorithm over `math/big` is most of the second figure.

## Reckoned, and not built

| idea | why not |
| --- | --- |
| Pippenger's buckets for large batches | 403 multiplications for the sum at 512 signatures, where tables give 421 at any size. It would help only a join, whose signatures are checked on idle cores |
| Tables of 64 multiples | 0.8 µs less, for 6 MB with 1,000 keys |
| Scalars of half the size for both R and the key | 58 additions where tables need 60, and a run of Euclid's algorithm for each signature |
| Affine additions that share one inversion | 6.8 multiplications' time against 8.2, with exceptional cases that a liar can reach |
| Taking an author's later signature to vouch for the earlier ones | An id does not cover its signature, so a badly signed operation would be shown |

## Wrong guesses

- That tables would save 17%, as the count says. They save 10%, since a table is 24 lines of memory that no cache holds.
- That a relay would nearly always have been sent a hint. One operation in ten had none, and the relay took the same square root twice.
