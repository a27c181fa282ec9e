# Near parents as a bitmap

## The problem

A record gave its near parents as gaps in Elias's gamma code. The history holds parents as the words of a bitmap, so the sender spelt out each index, turned it into a distance, and encoded it.
The reader decoded them one after another. In `crowd` that took 4.4 µs an operation with 138 parents, and 7.8 with 390.

## The options

These are bytes for 128 parents, spread evenly over so many entries. They are from random sets, but for the 95, which is worked out.

| | 400 | 1,000 | 2,000 | 4,000 | 150 real parents among 14 replicas |
| --- | --- | --- | --- | --- | --- |
| gamma | 55 | 86 | 113 | 142 | 61 |
| a bitmap without its zero bytes | 58 | 102 | 138 | 186 | 69 |
| **a bitmap without its zero nibbles, with two levels of masks** | 58 | 91 | 118 | 149 | 66 |
| the best exponential Golomb code; not built | | | 95 | | 61 |

| µs for 390 parents, at best | encoding | decoding |
| --- | --- | --- |
| gamma | 1.1, and two more passes over the parents | 1.3 |
| bytes | 0.14 | 0.27 |
| **nibbles** | 0.49 | 0.52 |

The sender shifts and reverses each word of indexes into a word of distances, and the reader looks up a word's entries in one span of its list.

Bytes came first, and are in the history up to bb8abca0. They took the sender's encoding in `crowd` from 3.9 µs to 1.6, and the reader's decoding from 3.9 to 0.5.
But 1,000 replicas then exceeded the bar on bytes. Nibbles cost about 0.5 µs more, and are within 7 bytes of gamma.

## Wrong guesses

- That work for each word would be free. 138 parents lie in 12 to 25 words, and a loop over a word's bytes ends at a branch that cannot be predicted. The first decoder took 1.0 µs, where gamma took 1.8. Moving the bytes by masks from a table halved that.
- That real parents lie as far apart as `crowd`'s. Among 14 replicas they lie within 700 entries, and nibbles save only 3 bytes there. Their spread among 1,000 was not measured.
