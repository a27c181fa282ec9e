# follow-flood: 40 KB of `Follow` messages froze a replica for nine seconds

**Status:** fixed.

**How it showed.** A revoked key sent 20,000 of them in one frame. No write, sync or status call went on meanwhile.

**Cause.** Each one that differed from the last had the peer's access worked out at once, from the log, under the step's lock and at no charge.

**Fix.** A `Follow` is only noted. The access is worked out once, just before the link's requests are answered, and that is charged as an opening is. So it
waits while the key is in debt.

**Test.** `TestAFloodOfFollowsReadsLittleOfTheLog` in internal/node/flood_test.go. It fails without the fix with "KB from a revoked key had the log read". It is
the first reproduction, under a new name, and now passes.

**Cost.** None known.

**Attempts to break it.** An independent check had the revoked key send 5,000 changing `Follow`s in a frame each, a millisecond apart, so that
they could not be merged. The log was read 180 times, and no local write waited 2 ms. `Credentials` also have the access worked out at once, but a link may have
only 16. A flood of new links with those was not tried.
