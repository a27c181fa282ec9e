# The log's format and its indexes

**Problem.** Hold 12 million operations in about 210 bytes each, indexes included, with memory that does not
grow and a restart in 3 s. At peak an operation names about 100 parents: 3,200 bytes of ids around 120 bytes
of content. And an index keyed by random hashes was known to cost SQLite 11 KB of writes an entry.

## What was built

- **Parents by distance**, as gaps in 4-bit digits; ids are kept once, in the index. Going from 5 parents to
  102 takes a record from 135 to 192 bytes: 0.6 byte a parent.
- **Frames of at most 2 KB**, each with a checksum and the time of its Sync.
- **An index by position**, 62 bytes an entry, in checksummed blocks of 16. A block, not an entry, carries the
  digest of the prefix.
- **Sorted runs for ids**, 8 bytes an entry, merged so that each is at least twice the next. The first prefix
  of every page is in memory, so a search reads exactly one page of each run.
- **A checkpoint every 32,768 operations**, of all that is in memory, written on a goroutine.

## Measured

`go test ./internal/oplog -run none -bench Log -ops N`, on ext4 with the files in the page cache, 40,000 authors,
nine tenths in bulk (5 parents, 2,000 a Sync) and a tenth at peak (102 parents, 100 a Sync). One run each, on a
32-core machine that was busy with other work, so treat the times as rough and the Sync times as rougher.

| | 1M (ef15ba9) | 12M (492eacf) |
| --- | --- | --- |
| disk, bytes an operation | 213 | 211 |
| heap, MB | 19 | 21 |
| Append + Sync in bulk, µs an operation | 4.1 + 1.5 | 4.7 + 2.5 |
| Append + Sync at peak (Sync is mostly waiting for the disk) | 10 + 12 | 10 + 36 |
| the longest Sync, ms | 68 | 198 |
| ID of a recent operation, of a grant, of any, ns | 8, 48, 1,700 | 10, 38, 3,000 |
| Read of a recent record, of any, µs | 0.9, 5.2 | 0.9, 13 |
| Find of an unknown id, µs | 2.8 | 6.0 |
| At of a recent name, of any, µs | 0.03, 15 | 0.03, 34 |
| Scan, Scrub, µs a record | 0.46, 0.18 | 0.41, 0.20 |
| Open after Close, ms | 18 | 19 |
| Open after a kill at the worst moment, at peak, s | 0.68 | 0.62 |
| rebuilding every cache, s | 7.2 | 85 |

## Wrong guesses, and what was tried

**Append was to cost 1.5 µs, and a random Read 2 to 3.** Neither does. The profile of Append shows cache misses
(the map of authors, the map of new ids, the parents' entries) and reads of old entries. A random Read is two
preads, one of the index and one of the log.

**Jumps in memory** (ce6ccd0, removed in 07f838f). Finding a new operation's jump pointer reads one old entry,
and the profile charged that 0.9 µs an operation. Keeping each author's next eight jumps in memory took Append
from 3.28, 3.28 and 3.34 µs to 2.99, 2.99 and 3.23 in alternating runs. That did not pay for one more thing
to keep right through forks and rollbacks.

**Reading the index under the cache's lock.** Four goroutines then read random records no faster than one:
4.4 µs a record against 4.2. With the read outside the lock (419e974) four take 1.9 µs. Whoever needs many old
records at once, as a revocation does, should read them in order or on several goroutines.

**Filling the file with zeros ahead of the log**, so that fdatasync need not record a new size. Tried in a
throwaway program only: 100 writers, 19 KB every 50 ms, 1 MB ahead. The median Sync fell from 1.2 and 1.4 ms to
0.8 and 0.9, but neither the p99 (2.7 and 5.5 against 3.7 and 4.0) nor the CPU (about 0.3 ms) clearly moved, and
every byte is written twice. Not built.

## Only reasoned about

- A bitmap for the parents is about the same size at peak, but needs a second form for far parents and for quiet times.
- A checksum and a time on each record would cost about 10 bytes where a share of a frame's header costs 2.
- A hash table of all ids in memory would be about 60 MB at 12 million, and grow.
- Interpolation search in the runs needs no memory, but a liar can grind ids until it needs many reads.
- Mending one bad index block in place. Today any damage found while running rebuilds every cache, which at
  12 million takes the 85 s above. It is rare, and one path is easier to trust.
