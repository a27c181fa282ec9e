# sole-source-holds-gate: a member that is the only source of something can keep a starting replica from answering

**Status:** open.

**How it showed.** In a test of the gate, a liar delivered 25 back-dated operations a second, and the replica was still catching up after an hour. The liar was its only peer, or
the only carrier of one of its groups, or had shown the device's own signature on an operation that nobody else had. It lasts as long as the liar's allowance, or until
another member vouches for that part. `stale` reads are answered throughout.

**Cause.** An honest peer with a long backlog on a slow line sends just the same, and nothing tells back-dated operations from old ones.

**Fix.** In part: see [held-gate](held-gate.md). A fixed time was considered and not built. It would have a restored device answer in the middle of an honest backlog and fork
its key, which is the worse bug, and which `TestEndlessBacklog` is there to prevent.

**Test.** `TestBugTheOnlySourceKeepsAStartingReplicaFromAnswering` in internal/node/bug_sole_source_holds_gate_test.go is expected to fail, with "it is still catching up after
3600 s".

**Cost.** None known.

**Attempts to break it.** None yet.
