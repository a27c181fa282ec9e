# A backup no larger than its log

## The problem

A backup of a million operations took 701 MB, where their log took 159. The file had each operation's full form: a header of
about 135 bytes, and 32 bytes for each of a dozen parents. At the peak rate an operation has over a hundred parents, so the ratio would be over twenty.
The limit is the operations' rests, about 125 bytes each, of which 64 are a signature.

## The options

| | bytes an operation | verdict |
| --- | --- | --- |
| Full forms, as in export 7 | 701 | Kept only for what a replica rescues or sets aside, since there each operation must be readable after damage to the others |
| Compress the full forms | not measured | A parent's id is not in the file before its first child names it, so each id would be spelt once, and a prev or a grant lies beyond a compressor's window |
| Copy the log's records | as the log | They have this replica's positions, marks and notes, and a partial export has gaps in those positions |
| The records of a link | about 150 | Their names are guesses, which a peer mends by asking again. A file cannot be asked |
| **Compact forms** | **144**, where the log has 159 | Kept |
| Compact forms, and then DEFLATE | 15% less in blocks of 8 KB, and 22% less in blocks of 256 KB | Not built. `gzip` gives that to whoever wants it |

Under rules 2 the operations are longer, and the backup took 157 MB where the log took 171. No history with a hundred parents an operation was measured.
Exporting took 19.3 s, where 4376b9f1 took 20.6 beside it.

## What was built

An operation names its chain by a number, and then needs no seq and no prev if it follows the chain's last. Parents among the last 131,072 operations go by distance.
Any other id, which is mostly a grant's, is spelt once and numbered. Each of the three lists has at most 131,072 items, so a reader's memory is bounded, and a file of any length streams.

- **Distances are in the log's code of half bytes,** and not in the gamma code of links. By arithmetic, gamma takes 6 bytes more for 128 parents among 2,000 entries, which would use up most of the margin over the log.
- **A frame has about a kilobyte of operations.** A frame for each would add 9 bytes an operation, and leave the file about as large as the log. A file that is cut short loses about six operations more.

## What it costs

- An operation can be read only after all those before it. `import` never read beyond damage, and what follows a lost operation nearly all descends from it.
- The writer keeps a map of the latest ids, of about 10 MB.
