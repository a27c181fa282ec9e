# race-detector-crashes-in-bubble: the tests of values sometimes crashed in Go's runtime under the race detector

**Status:** fixed.

**Found by** a run of those tests with `-race`, which `.ci/run` does not do.

**How it showed.** SIGSEGV below `runtime.(*timer).maybeRunChan`, in a `synctest` bubble, with Go 1.26.8. The code from before the rule for last copies crashed too, in 3 of 12 runs.

**Cause.** Probably two threads use the race detector's one context for a bubble's timers. That is a guess from the stack.

**Fix.** Under the race detector, those tests run on one thread.

**Test.** internal/values/race_test.go. With it, none of 13 runs crashed.

**Cost.** They take about a minute under the race detector.
