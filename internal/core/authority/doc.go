// Package authority says who may act, and which operations are live by the grants that
// they use. docs/protocol/liveness.md has the definitions.
//
// A State holds the effects of the acts that are live now: the grants that they made, and
// the revocations, withdrawals and proofs that are in force. Of a cancelled act it holds
// one bit. The log has the rest, and is read again if the act comes back to life. So a
// thief's work leaves memory when the thief is revoked.
//
// Everything rests on one rule, which MayManage states: an operation that makes or revokes
// grants, or withdraws a revocation, uses only grants that outrank all of those. A verdict
// therefore depends only on verdicts of higher rank, and Settle can follow a change down
// the ranks, visiting only what changes, once.
//
// The state for each grant is in maps without pointers, which the garbage collector does
// not scan. Every change is journalled, so that a failed save or a dry run can be undone.
//
// The package does no I/O of its own. A State belongs to one goroutine at a time, and
// Verdicts may be read from any.
package authority
