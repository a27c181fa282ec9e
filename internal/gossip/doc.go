// Package gossip is the sync protocol, as a state machine. It has no I/O or clock
// of its own, and nothing depends on its goroutines' timing, so the same code runs
// on real links and in the simulator. docs/protocol.md specifies the messages.
//
// # One mechanism
//
// Each side of a link feeds the other a list of its log's entries, in log
// order, which is causal order: two or three bytes for each operation that it
// has saved. The feed starts with what the reader lacks, found by comparing
// the tips of the authors' chains, and then follows the log as it grows.
// Everything else rests on that list:
//
//   - An operation's bytes are pushed with its entry, or pulled by the entry's
//     number from any one of the peers that announced it. Rejoining from
//     several peers, and repairing a lost push, are the same pull.
//   - Parents are named by their distance back in the list.
//   - An entry is an acknowledgement, since only saved operations are listed.
//   - A checksum of the entries' ids reveals a fork that their names hide.
//
// A feed's head is its first entry that is not settled here. Nothing before
// the head is missing, so whatever is wrong at the head cannot be cured by
// waiting, and that is where every slow path starts.
//
// # The caller's duties
//
// On one goroutine, at Deadline and whenever it has written to the ledger:
//
//	Receive, for each frame   // with nothing staged in the ledger
//	Admit                     // stages operations; Screen may do its first half
//	ledger.Commit             // on failure, Abort
//	Flush                     // sends; speaks only of what is saved
//
// Admit and Flush pace themselves, and do little when called early.
package gossip
