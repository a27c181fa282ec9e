// Package history is all that a replica has admitted, in the order of admitting: its log,
// and a window of operations that are valid but not shown yet. It is what the sync protocol
// reads and adds to. It has no clock and starts no goroutine.
//
// # Admitting and showing
//
// An operation from a peer is admitted as soon as it is found valid, and can be relayed from
// then on, so relaying never waits for the disk. The operation waits in the window for the next
// save (see due.go), which appends it to the log and shows it in the tables. A write names every
// head that its replica shows, so a busy replica holds back what would make too many (see frontier.go).
//
// The log is thus in the order of showing, which differs a little from that of admitting.
// An Index is a place in the second order, and a Pos a place in the first. The two agree
// for what the log held when it was opened. An Index keeps its meaning while the process
// runs, whatever happens to the disk.
//
// Only row changes and merges that extend another device's unforked chain wait in the
// window. Anything else can change how later operations are judged, so it is appended to the
// log when it is admitted, after all that was waiting. While operations are being held back,
// it takes only its ancestors along, unless it forks a chain.
//
// Two things keep a stolen key from holding up honest writes. An operation that would take
// long to show waits in the window until its work has been done aside (costly.go). And while
// others are writing, each key with an allowance gets only a share of the time (share.go).
//
// Own writes and imports go straight to the log. They get an Index once they are saved, so
// no peer can learn of a write that a crash might take back.
//
// # The owner's duties
//
// A History belongs to one goroutine at a time, together with its ledger. To save, the owner
// does this, and may let others call Admit and read in between:
//
//	Appending   to admit again whatever got ErrLater, if Deferred says so
//	Stage       appends what is due
//	            the ledger's Commit, or its Abort
//	Settle      notes what became of it
//
// Operations stay in the window until they are saved. If a save fails they are staged again
// by the next Stage, and nothing more is admitted meanwhile.
package history
