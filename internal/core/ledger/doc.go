// Package ledger decides which operations are valid, which are live and which are wanted.
// docs/protocol/README.md specifies all three. Package author writes new ones, through a Desk.
//
// Validity depends on an operation's own causal past and never changes. Check gives that
// verdict (check.go, cost.go, parents.go), and only what passes reaches the log, through
// Append.
//
// Liveness depends on every barrier that is held. Package authority judges by grants, and
// policy.go by concurrent policy changes. history.go then works out the heads that a write
// names, and the leftovers that it does not. All of that is put off until someone needs the
// answer, normally Commit, so that a batch costs only its net effect. A View publishes the
// result, which does not depend on the order of arrival.
//
// The ledger keeps no file. It saves a few bytes with each operation (note.go), and a summary
// with the log's checkpoints (open.go). A start reads the live grants and barriers and the
// operations since the checkpoint, and nothing that is cancelled.
//
// A Ledger belongs to one goroutine at a time, and a View to any.
package ledger
