# peak-backlog: a surge among 40,000 writers feeds its own backlog

**Status:** open.

**How it showed.** In the simulator, the replicas agreed 57 s after a surge at four times the peak rate, and 41 s after a partition of 90 s at the peak.

**Cause.** A replica whose window is half full shows all that it holds, and each write then needs dozens of merges. The partition's time is the processor's
limit.

**Fix.** None, and no new attempt was made. [too-many-heads](../too-many-heads.md) has the earlier ones. The next step is still to write held operations to the
log without showing them.

**Test.** The two tests in internal/testing/sim/bug_peak_backlog_test.go are expected to fail. They need `-peak-backlog`, and were not run again.

**Cost.** None.

**Attempts to break it.** None yet.
