# Other groups' members in a phone's memory

## The problem

With [membership in the root](membership-in-the-root.md), every phone has every grant. Those were off the heap, and still resident.
That entry's folder has 40,000 grants of other groups, and 4,000 revocations. A process that opened it had 21 MB more anonymous resident memory than with an empty database, after returning what it could.

The earlier guess was that five flat tables took it all. A list of the mappings showed otherwise. The sizes are worked out from the entries in use, but for the heap's.

| what | MB |
| --- | --- |
| The authority's four tables. Three had the key, or a SHA-256 of it | 9.4 |
| The log's cache of index entries. A start reads each grant once, and that filled it | 4.2 |
| The heap: revocations, and the positions of operations | 2.6 |
| The node's copy of the members, with the key a fourth time | 2.0 |
| Not accounted for | 3 |

**The floor.** A phone that answers exactly, from memory, needs each grant's key and its operation's id, and indexes on both: about 100 bytes, or 4 MB. With the grants on disk it needs nothing.

## The changes

Each row adds one change to the row above. The builds ran in turn, three times. The empty database had 6.0 to 6.6 MB in all.

| | resident, MB | gain by itself | a second after opening, with garbage |
| --- | --- | --- | --- |
| before | 27.2 to 27.5 | | 31.8 to 31.9 |
| The lists of a key's grants go by a secret 64-bit hash, and are rings. An entry falls from 48 bytes to 16 | 24.6 to 25.6 | 2.2 | 27.5 to 30.4 |
| The node's copy goes by such a hash | 24.2 to 24.5 | 0.8 | 27.3 to 28.0 |
| The cache of entries is sized by the authors too | 20.5 to 21.8 | 3.3 | 24.3 to 25.6 |

So the members add about 15 MB, where they added 21. The heap is as it was, and so is the time to open, 0.4 s.

The lists stay exact: keys with one hash share a list, and a reader compares each grant's key. A test makes every key share one. The node's copy is not exact, but it only steers the choice of peers.

## What it costs

With 40,000 grants, in three runs of each build in turn on a busy machine:

| | before | after |
| --- | --- | --- |
| making them all | 63 to 67 ms | 43 to 50 ms |
| finding a key's grant in a scope | 263 to 283 ns | 332 to 350 ns |
| listing a key's one grant | 133 to 138 ns | 416 to 456 ns |
| listing them, if one key has all | 1.3 to 1.6 ms | 4.4 to 5.5 ms |

Listing now reads each grant, as most of its callers then do anyway. Nested iterators made that 1,200 ns, with ten allocations, so the loops are plain.

The cache is smaller only below 2,048 authors, and then has 16 places or more for each. So at most about 6% of their grants share a place, and may cost a read. That was not measured.

## What was not built

- **Grants on disk, indexed by key and by id.** It would take away the 8 MB of tables that are left, and is also the cure for [many-grants](bugs/many-grants.md). It needs changes that can be undone and copied, and puts reads under the step's lock for any caller's key.
- **A hash in place of each operation's id** would save 1 MB. Each write's grant would then be checked against the log.
- **A smaller folder.** Its 14 MB are the log (7.1), the log's indexes (3.9) and the local journal (3.0). None of that is particular to grants, so only other formats would shrink it.
