# Telling a torn write from damage, and what survives damage

A torn write is now told from damage by [the journal](one-journal.md).

**Problem.** A crash leaves a torn tail, which must be dropped in silence. A bad bit in a saved operation looks
the same, and must be reported: the replica may have lost its own write, and would fork if it wrote on. Also,
records name their parents by distance, so one lost record makes its descendants unreadable.

The alternatives below were reasoned about, not built.

**Torn or damaged.** The usual rule is that a bad frame followed by a good one is damage. It is wrong twice. A
Sync is several frames, and a disk may keep a later one and lose an earlier. And the last Sync has nothing after
it. So each frame says how many operations were durable before it was written, and a gap is damage exactly when
something shows that it had been saved: a later frame, the index, or the checkpoint. For the last Sync, an empty
frame (the receipt) is written after the fsync, not synced itself, and overwritten by the next Sync. A second
fsync would close the remaining gap and double the cost of every write. That gap is a power loss that drops the
receipt, together with a bad bit in that very Sync.

**A Sync is all or nothing.** Keeping the good prefix of a torn Sync would be valid, but could keep a flood's
operations and lose the one that vouched for them.

**After a failed fsync** Linux keeps the pages readable and never writes them. Three things follow. The tail is
durably cut before the next write, or a crash could join new frames to old ones whose distances mean other
operations. Open writes an unconfirmed last Sync again before it fsyncs. A checkpoint does the same for the index.
The test disk behaves this way, and each of the three has a test that fails without it.

**Salvage.** Open cuts the log at the damaged Sync, after writing all that it can rebuild from beyond there to
an export file. The old index supplies the ids of the lost records, so one bad bit loses one frame, at most 2 KB
or one large record. This device's own operations do not depend on that: each has a frame to itself, with its
key, the database and its parents' ids, at about 90 bytes more and 32 a parent. Storing every operation so would
cost 3 KB each at peak. If the disk is too full for the whole salvage, only the device's own operations are kept;
if too full for those, Open fails and cuts nothing. (That fallback [lost data](bugs/fixed/repair-on-tight-disk-discards-others-writes.md), and is gone.
So did [relying on the old index](loose-records.md).)

**Unreadable sectors.** At first an I/O error made Open fail, since the error may pass. One bad sector then kept a replica
down for good. Now a sector that fails three times reads as zeros, and is damage like any other. If more than 64 do, or all, the
fault is more likely the device's: Open fails and cuts nothing.

**Since then** a file with an unreadable sector is [kept](bugs/fixed/passing-read-fault.md), a log that cannot be cut [opens for reading](bugs/fixed/damaged-and-full.md),
and a last Sync that cannot be written again is [read back from the disk](bugs/fixed/doubtful-batch.md). A log of [one sector](bugs/fixed/small-log-blocks-start.md) is no exception.
The gap of the last Sync was [narrowed](bugs/fixed/decayed-last-sync-dropped.md), and then [closed](bugs/fixed/zeroed-last-save-taken-for-torn.md) by a second fsync.

**Checked by** crashing before every write, fsync and rename (also during recovery and salvage), failing each of
those calls in turn, and flipping bits in every file. Of 18 planted bugs, 17 failed a test at once. The
other, a slice shared across a rollback, has its own test now.

## How long a repair of the tables takes

The outside check allows 60 s for finding damaged tables, rebuilding them, and verifying again. On a loaded machine, with a large table, that was missed four times.
Nothing in it waits but the second between two restarts: a verification of 12,354 operations and 93 MB of tables took 6.6 s, used as much processor time, and spent 0.1 s in fsyncs.
So the time is that of folding the log, and a replica with a quarter of a core takes four times as long.

But the log was folded three times. `verify` replayed it first, and read the tables' pages only afterwards. It now audits the tables first, so damage ends it before the replay.

| on that folder, with 15 bits flipped in `tables.db` | processor time of the two runs of `tidewatch verify`, with the rebuild, in three alternating tries |
| --- | --- |
| the replay first | 18.2, 17.1 and 16.3 s |
| the audit first | 12.6, 10.7 and 11.1 s |

The folder came from the check's `run -replicas 2 -stock 2000`. A sound folder takes as long as before. A report of damaged pages no longer has a `recomputed` hash.
A replica that gets under a fifth of a core would still miss the 60 s with a table of that size.
