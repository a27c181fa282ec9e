# Where the time of a rejoin goes

## The problem

Two replicas each lack 200,000 operations, on a link of 50 Mbit/s with a round trip of 100 ms and 2% loss. At 4376b9f1 they took 10.6 s, and 5.5 round trips to the first operation. The bars are 7 s and 5.

A build that printed each step showed three parts:

| | seconds | limit |
| --- | --- | --- |
| opening, and reaching the line's rate | 2.2 | about 0.9, by TCP's slow start without loss |
| 31 MB each way | 5.9 | 5.5 |
| from the last operation's admission to its showing | 1.2 | 0.1 |

## Numbers

Twelve runs of each on a quiet machine, four at a time, alternately. The new build has the cheaper stages too.

| | seconds: median, range | round trips: median, range | runs over 5 round trips |
| --- | --- | --- | --- |
| 4376b9f1 | 10.6, 10.2 to 11.4 | 5.5, 4.2 to 7.2 | 9 |
| new | 9.2, 8.8 to 10.3 | 3.8, 3.4 to 6.0 | 1 |

**The bar of 7 s is missed.** That of 5 round trips holds at the median, and not in every run.

The changes were added one at a time to `rejoin --history 100000 --missing 50000`, eight runs each on a busy machine. Runs differ by half a second, so only the sum is certain.

| added | mean seconds | kept |
| --- | --- | --- |
| nothing | 5.10 | |
| The end of a backlog is saved and shown without waiting for more | 4.77 | yes |
| A list begins with a [foretaste](bugs/first-pull-waits.md) | 4.49 | yes |
| The receive buffer is enlarged when a backlog begins | 4.56 | yes: see below |
| A long list may owe 192 KB from the start, and not 6 | 4.42 | no: a test of liars who write quickly failed with it |
| The sender's window starts four times as large, and grows twice as fast | 4.43 | no: one form of it delayed live traffic on a narrow uplink |
| The reader's first window and memory are several times as large | 4.29 | no: within the noise |

The last three are in the commit "fetch, uplink: try wider first windows for a backlog", which the next one takes back.

## What we learnt

**We guessed that our own windows made the start slow.** `ss` showed that it is mostly TCP. With 2% loss, BBR needs about 2 s to reach the line's rate, even with our windows enlarged.

**A narrow receive window can fool BBR for the whole transfer.** Linux sizes the buffer by what has been read, which stalls at each lost packet. In one traced run the window stayed at 216 KB for three round trips. BBR took 8 Mbit/s for the path's rate, and the rejoin took 14 s.
Enlarging the buffer removes that cause. It does not move the mean, and we have too few runs to say how much rarer such runs become.

## What is left

- **Fewer bytes.** DEFLATE takes 15 to 20% off these operations, or about a second. But a frame's length would then reveal something of its rows to an eavesdropper who can also write. Not built.
- **A quicker start** needs several connections, or a congestion controller of our own. Not built.

## Later: a trace at 172 bytes an operation

One run on a busy machine took 8.9 s, with 3.3 round trips. The first 3 s brought 37,000 operations, and the socket had unsent bytes through most of them. The rest came at 33,000 a second, and the last was saved at once.
At 172 bytes the line alone needs 5.5 s, and the opening 0.4. So 7 s leaves TCP about a second to reach the line's rate, and it loses two. Nothing was changed.
