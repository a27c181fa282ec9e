# proved-write-forgotten: a copy can answer though a peer that has gone had proved that it lacks a write of its own

**Status:** open.

**How it showed.** A reviewer found it while attacking the fix of [departed-peer-ends-copys-wait](departed-peer-ends-copys-wait.md). A member proves that it holds a write of this device, and its link breaks.
The copy still answers after 5 s if another member has vouched for every group, or if the first one's last word was a refusal. A write could then fork its key. This was shown at the gate, and not with whole replicas.

**Cause.** The gate keeps that proof only as a property of one peer's wait, which `hasUnfinishedPeer` in internal/node/gate.go passes over after a refusal, and which is not consulted once every group is vouched for.

**What was tried.** Nothing yet. The proof is a fact about this device, and should keep the gate shut until the write is here. That must not let one member make the wait endless, as in [sole-source-holds-gate](sole-source-holds-gate.md).

**Test.** `TestBugACopyAnswersThoughItIsKnownToLackItsOwnWrite` in internal/node/bug_proved_write_forgotten_test.go, which is expected to fail.
