# values-lag-on-lossy-links: thousands of small values spread slowly on busy links that lose packets

**Status:** fixed.

**Found by** [the outside check on five machines](../../checking-from-outside.md#the-last-check).

**How it showed.** A minute after a restart, each machine still lacked about 4,000 of 5,977 values.

**Cause.** There were two causes. An author offered each unshared value to each peer, again and again, at 160 a second, which took much of the link. And the pace took the jitter of other writes for a queue.

**Fix.** A peer that follows the group is asked in audits of 160, and gets no offers. Small values have a window of 16 KiB in place of the pace. On a simulated link of 100 KB a second, with values of 300 bytes and 2% loss:

| | 2,000 values, link a third busy | 1,000 values, link 60% busy |
| --- | --- | --- |
| before | 49 to 58 s | 63 s |
| audits alone | 27 s | 44 s |
| the window alone, at half its final size | 49 to 53 s | not measured |
| both | 24.5 s | 24 s |

**Test.** `TestSmallValuesKeepUpOnABusyLossyLink`. The run on five machines has not been repeated.

**Cost.** Small values can put up to 24 KB ahead of an operation on a link. Large values still yield to other writes, and so still crawl on a link that those keep busy.

**What failed, and wrong guesses.** The first guess was the pace alone. Replacing it gained nothing until the offers were gone.

**An independent try at breaking it.** An author could not read a value when asked; after EIO it travelled, but after EMFILE it did not in 70 s, where d1b82ab3 took 4 s (refused-value-is-never-asked-again). Lossy links were not tried.
