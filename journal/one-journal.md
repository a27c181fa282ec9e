# One journal for a folder's own facts, and one fsync for a save

## The problem

A folder knows things that are no operation: the answers to request ids, when each operation was received, and how long the log is.
They lived in the log, which a repair cuts and a drop rewrites. So each had grown a second file and a rescue of its own: ten kinds of file, and
74 bugs by a review's count. Each file had to be durable before the answer, so a write with a request id made five fsyncs in a row, and a save of peers' operations two.

One of the five was the cure for [zeroed-last-save-taken-for-torn](bugs/fixed/zeroed-last-save-taken-for-torn.md). One copy of a save, written over zeros, leaves the
same bytes whether a crash tore it or a sector decayed later. Any design with one fsync has to keep those apart.

## The options

| option | fsyncs | verdict |
| --- | --- | --- |
| The log, and then a journal of facts | 2 | Simple, and not built. An answer must be durable no later than its operation, so the journal would come first, and could then no longer show that the log's fsync had ended |
| Fill the log ahead with a pattern, so that a torn sector is known by it | 1 | Not built. It misses a disk that loses a write, and the answers stay in the log |
| A redo file below `disk.FS`, with two copies of all that a save writes to the five files | 1 | A prototype was measured: a median of 2.1 ms against 3.2. It kept every file and rescue, and did not start on a full disk or with its own file unreadable |
| **A journal whose record is the commit, and has the log's new bytes** | **1** | Built |

The rule is short. *A save counts once its record is sound in either half of `journal`. What the log lacks of that record's length is damage, and what it has beyond is a torn write.*
The answers and the times are in the same record, so they are durable exactly when the operations are. Nothing has to be rescued before a cut.

## Decisions inside it

- **The log is written first, and the record second.** The other order needs no rule for a whole save that the journal lacks. But a full disk would then refuse the log's bytes after the
  commit, which would have to be taken back. Now such a save is dropped as torn, unless the log's own receipt follows it. That shows the journal to be the older file, and it says so.
- **A start writes the log's bytes again, and reads them from memory until it can.** That is how a full disk hides no save, which the prototype got wrong.
- **A failed commit is voided before the log is truncated.** Otherwise the record of a large save could turn up without its frames, and pass for damage.
- **A save of over 128 KiB fsyncs the log** in place of being written three times, and so takes two fsyncs, as it did. A join is made of such saves.
- **Records carry a secret salt.** The halves are reused, so what lies after the last record is old frames, with values that peers chose. With a public checksum alone, a value could imitate the next commit.
- **Times have a file of their own,** since they only grow: 12 bytes an operation in each copy, where `ops.times` took 24 in one. Only the part before the last cut or drop is ever read.
- **The loss of both copies is said, and survived.** The journal then calls itself incomplete, and the device waits as a restored one does. Its writes' request ids come back from their receipts in the log.
- **The heads are the ledger's, and are saved as a difference.** The log's own heads include cancelled operations, which no peer need keep, and a repair would wait for those for ever.

It made these needless: the guesses at decay from the log's bytes (one bad bit by the CRC's syndrome, sectors that look as before), the zeros ahead of the log, the hook before a cut, and the memos in new records.

## What it gained

Each row is 3,000 single inserts with request ids, over HTTP, taking turns between the builds on one ext4 disk. The machine was loaded several times over, so only the ratios carry.

| build | median, ms | p99, ms | bytes written for each |
| --- | --- | --- | --- |
| 4376b9f1 | 3.79 | 22.4 | 21,236 |
| the journal, as first written | 1.74 | 9.2 | **141,444** |
| the same, with its file written a page at a time and uncached after a start | 1.78 | 9.5 | 10,302 |

The second row was a wrong guess. The start read the file, reading ahead made Linux cache it in large units, and each commit then dirtied two whole units.

`go test ./internal/node -bench CommitLatency -benchtime 200x`, whose disk only sleeps, and whose writes have no request id: with an fsync of 4 ms the median went from 10.8 to 8.2 ms, and with one of 16 ms from 59 to 26.

**Costs.** The file `journal` takes up to 2 MiB, and up to 1 MiB of the log's bytes stay in memory. A save of peers' operations writes its bytes three times. Each MiB of records
costs a checkpoint of five fsyncs, which the save that fills the lap waits for.

`go test ./internal/store/oplog -bench Log -ops 400000` ran twice, beside 4376b9f1 on the same loaded disk. Saves of 100 operations took 31 µs for each operation, against 52. Saves of 2,000 took the same as before, about 4 µs.
The folder grew from 262 to 268 bytes an operation. Opening the log went from 110 to 165 ms, probably because a start reads the journal from the disk and not from the cache. A whole replica was [measured later](cost-of-rules-2.md).

## How it was tested

- `go test ./internal/store/local -run RunOfFaults -stories 4000` passed: 100,000 kills and power cuts at random calls, amid failed calls and full disks, against an obvious model.
- Seven lines were broken in turn, such as the second copy, each void and the fsync of the names. The package's tests failed for each.
- Both runs of disasters in `internal/node` passed 250 seeds each, from 1000.
- The outside check held every promise that it tried in 200 s of torn writes, kills, full disks, failing fsyncs and damage (`run -seed 4 -replicas 4 -deliveries 0`).
- A test found one fault before it landed. A start truncated the log's receipt before it had recorded that the journal was the older file, so a kill just then lost the save.

## Copies

Only the command line told a copied folder from the original. The code moved into `Open` unchanged, with the same files, so that an app's restored folder waits too.
`Options.Copied` remains for what leaves no sign, and now marks the folder itself, so an app need not repeat it. Each own save now pays for the pulse in an app too: about 0.1 ms.

## Migration

The journal takes in the old files, the log's header changes to version 10, and then the files go. Until the header changes, the old build can go on with the folder.

The first version had two faults, both found by reading. An owner who went back by copying a backup over the folder left the journal there, and a second upgrade would have written its latest saves over a log that had gone on.
A journal beside a log of version 9 is now removed, unless it says that its migration has not ended. That mark is needed because a header whose fsync failed still reads back.
And every start removed files named as the old ones were, which in a new folder may be the user's.

## Repair

A review proposed to set a damaged log aside whole, import what is readable, and owe the rest. Two thirds of that are built. The journal names what the log had, the floor waits for it,
and `salvage.json` with its lists of operations, prefixes and groups is gone, as are the rescues of answers and times.

The log is still cut in place, and what follows is still written to `salvage`. Records name their parents by position, so a log that is set aside cannot be read without
the same rebuilding of ids, which is most of that code. Setting it aside would also need room for a second log, where a nearly full disk can now repair itself. This was reasoned, not built.
