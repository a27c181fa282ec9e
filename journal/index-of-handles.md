# An index of handles

## The problem

To find new handles, a replica scanned every row, and then rested twenty times as long. With 300,000 rows a small value followed its row by 5 to 9 s, and at worst by 59.
Each grant caused a scan, and so did each read of an erased value, which the read-only token could repeat.

## Options

- **An index kept by the fold** is exact, but puts a cost into every database's hottest code. It was not built.
- **Believing the log,** without a look at the rows, would have each new member fetch the values of deleted rows. It was not built.
- **An index of mentions** (chosen). A row can name a value only if some change wrote the handle there. So a replica skims new records for `tv1.`, remembers the change, and looks up only that row.
  A sweep looks up every mention, 4,096 at a time. A column's default is the one other way into a row, and is handled apart.

The least that a value can follow its row by is a round trip and an fsync, a few milliseconds here.

## What it gained

Two replicas over loopback with 300,000 rows, old and new side by side, three times on a busy server. The first pair ran on a busier one.

| | scans | the index |
| --- | --- | --- |
| from a write to its value on the peer, median of five | 8,651, 4,798, 5,081 ms | 449, 81, 82 |
| a read of an unknown handle, median of three | 1,812, 1,302, 1,264 ms | 0.4, 0.4, 0.8 |
| 3,000 small values | 12.8, 9.7, 6.5 s | 3.2, 2.0, 1.9 |
| the receiver's processor time for those | 11.2, 8.3, 6.5 s | 1.7, 1.2, 1.1 |
| a restart, up to such a read (two runs) | 5.9, 6.8 s | 0.5, 0.3 |

The last two runs also make up to 16 values durable at once. One run straight after that change took the 3,000 from 3.2 s to 2.4, which is within the noise. This disk's fsync takes under a millisecond, and a phone's should gain more.

What is left of the 80 ms is a pause of 50 ms between looks at the log, and a rest of twenty times the 2 ms that it takes to open a copy of the tables.
With 50,000 values the delay is the same, a restart takes 2.2 s, and each value takes about 1 KB of memory. 32 MiB cross a link in 1.8 to 2.1 s, as before.

## What it costs a replica with no values

`bench field --nodes 3 --liars 0 --rate 2000 --seconds 20 --history 20000`, side by side, in microseconds of processor time an operation:

| | | | |
| --- | --- | --- | --- |
| no erasable column | 220 | 221 | 197 |
| an erasable column | 215 | 225 | 199 |

The keeper had no sample in a profile of 7.4 s. Each start reads the whole log once, which was not timed beyond these sizes. Nor was a replica at that rate that also takes in values.
