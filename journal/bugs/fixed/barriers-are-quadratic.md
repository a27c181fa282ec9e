# barriers-are-quadratic: a revoked thief's puppet could stop a replica's writes each time that it called

**Status:** fixed.

**How it showed.** A steward had one puppet revoke another 1,000 times, revoked the first 1,000 times, and was revoked. Asking what the second puppet may read then took 0.17 s, every time, and four times as long for twice as many. That is asked under the step's lock.

**Cause.** The fix of [old-lifting-unheard](old-lifting-unheard.md) took away the cut at 256 barriers, and compares each barrier that concerns a grant with each that threatens it, cancelled or not.

**Fix.** One question about a grant has a fixed effort, which covers about 4,000 barriers that concern it, or 65,536 such pairs (`effort` in ledger/barriers.go). Barriers that concern other keys still count for nothing. The same question now takes about 0.01 s. Where the effort runs out, nobody is let in by showing a lifting, and a former member reads as far as the barriers that were met require.

**Test.** `TestCancelledBarriersDoNotMakeAQuestionAboutAKeyDearer` in internal/core/ledger/ended_test.go. It fails without the fix with "allocates 8069704 bytes after 600 barriers, and 93511792 after four times as many".

**Cost.** A key that so many barriers concern may read further than its first revocation, which is part of [reads-to-later-revocation](reads-to-later-revocation.md). From the code, it may also stop short of the last of several liftings, and so not hear of that. Only a stolen key above it can bring either about.

**Attempts to break it.** An independent check ran the same attack with every revocation withdrawn, and with one withdrawn again and again. With 300 rounds the question allocated 3.8 MB, and with 1,200 it allocated 4.3 MB, and took 0.02 s and 0.04 s on a loaded machine. The answer was right both times. The fallbacks were only read: an answer that ran out of effort is not remembered, and lets nobody in.
