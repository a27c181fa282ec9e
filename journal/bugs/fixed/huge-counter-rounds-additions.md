# huge-counter-rounds-additions: after a thief added 2^61, an honest addition of 4.0 was signed as -200

**Status:** fixed.

**How it showed.** A client that binds numbers as REAL counted four people in, three times. After the thief's revocation the occupancy was 0, and not 212.

**Cause.** The amount of an addition is the new total less the old, and SQLite had rounded the sum to a REAL.

**Fix.** Every sum for a counter passes through a function that sees its type before SQLite converts it. A REAL of 2^52 or more is refused.

**Test.** `TestAnAdditionIsWhatItSaysWhateverTheCounterHolds` in theft_test.go. It fails without the fix with `<nil>, want constraint`. The first reproduction now passes.

**Cost.** One more call for each addition. While a counter is that large, a client has to add integers, or recount it.

**Attempts to break it.** An independent check ran the first reproduction, and read the check for sums just below its bound, negative ones and ones that overflow. Nothing came of that, and no new attack was run.
