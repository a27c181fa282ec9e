# pusher-that-only-lists-stays: a phone kept a lying hub as its pusher, and so got every write 350 ms late

**Status:** fixed

**Found by** the stamps of [a rehearsal](../../the-way-through-the-hubs.md). One lying hub of seven brought 4.5% of the writes that phones showed, and 70% of the slowest hundredth. Some phones had every write from it for the whole run.

**Cause.** Only what a phone pulled from a standby counted against its pusher. This hub pushed nothing, listed everything, and answered the pulls just before the standbys' grace had run out.

**Fix.** What has to be pulled from the pusher counts against it too, unless the operation is too large to push or the phone lags (`internal/sync/fetch/pusher.go`).
A hub that pushes everything, and is late by less than the grace, still keeps its place.

**Test.** `TestNoKindOfLiarStaysAPhonesPusher` has one hub of three play each kind of the lab's liars. With the late kind the p95 was 512 ms and is 269, where three honest hubs give 256. The feigning kind failed too.
