# What a partial export may leave out

`export --except` has one message to go on, the other replica's holdings, and no way to ask again.

## The bug

Holdings listed each author's tips. Where a tip's seq was beyond the exporter's own, the exporter took the other to be ahead, and left out
that whole chain. But the tip may be on another branch. A phone that was restored and wrote once offline, when its peer held two later
operations of that key, exported nothing and said that all was well. The outside check found it, in its `couriers` trial.

The shortcut was deliberate. Its comment said that a fork would show on import, as missing parents. That is so only when something
else in the file descends from the branch, and then it is refused too.

## The rule

The exporter believes only ids that it holds, and leaves out those and their ancestors. So no holdings from an honest replica, whole or
in part, can make it omit anything. What is left to choose is which ids to name, so that the file stays small.

| option | verdict |
| --- | --- |
| Tips alone, following only each author's chain | Not built. It sends the whole chain of every author on whom the other is ahead |
| Tips alone, following every parent | Built: it is what holdings from before this change get. An author who has been quiet since the logs parted vouches for most of the past, but among a few busy authors there is none |
| Each chain at 1, 2, 4, 8... back from its tip | Not built. The tips of 40,000 authors take 6.4 MB of the 8 MiB that a request may have, and each further id for all of them adds 2.7 MB. Shortened ids would need a salt and a decoder |
| **Tips, and landmarks along the log, following every parent** | Chosen (da20567). An operation names every head, so one shared id covers nearly all that came before it, whoever wrote it |

Landmarks go back from the end of the log. The last 512 operations are all named, and before that the gap is 1/256 of the distance
from the end. So the spare operations are usually within 1/256 of the other's lead, plus those concurrent with the last shared
landmark. That is no bound: a log can be ordered so that the landmarks miss what is shared, and the file is then larger, but still right.

## Sizes

A flood history of 1,000,000 operations by 40,000 authors. The receiver has 200,000 more. Its holdings grew from 6.36 MB to 6.53 MB,
by 2,572 landmarks. Operations in the file:

| the exporter has | truly lacked | before | now, with tips alone | now |
| --- | --- | --- | --- | --- |
| the history; the receiver is ahead on 10,206 authors | 0 | 0 | 0 | 0 |
| its first 498,390; the receiver is ahead on 39,352 | 0 | 0 | 27,991 (10.3 MB) | 1,446 (0.53 MB) |
| the history, and 100 of its own | 100 | 100 | 100 | 100 |
| the history, and 200,000 of its own | 200,000 | 200,000 | 200,000 | 200,000 |

The history falls quiet before its branches start, which flatters the other rows. The second is the fair one.

Following parents reads records, where following chains read only the index. The walk stops once every chain is accounted for, but one
author who was long silent and then wrote on the other side takes it back that far. These exports took up to 1.1 s longer than before,
in single runs on a shared machine. It was not tried on 12 million operations.

Tips are now only hints, so holdings list the newest 46,000 at most. Before, a flood of forks could make them too large for `export` to accept.
