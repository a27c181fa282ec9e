// Package author decides what this device signs: which grants a write uses, which parents it names, what a
// revocation keeps, and what a renewal or a schema change covers. docs/protocol/writers.md describes those choices.
//
// Nothing here bears on a verdict. The ledger judges an author's operations as it does a peer's, and an author sees
// it only through a ledger.Desk. The package does no I/O of its own, and reads no clock.
package author

import (
	"tidewatch.example/tidewatch/internal/access"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// A Pos is an operation's place in the log.
type Pos = ledger.Pos

// An Author drafts and stages operations on one ledger, under the same lock. Each call says which key signs.
type Author struct {
	desk    ledger.Desk
	log     *oplog.Log
	readers *access.Judge

	consent        Consent    // see SetConsent
	dropped        *LastWrite // see RecallLastWrite
	waivedVersions int        // see WaiveMarks
	openedAt       Pos        // the log's length when the author was made
	receipts       fetchedReceipts
	named          namedHeads

	// ancestry remembers the answers of precedes, which hold while the ledger has had ancestryAt aborts.
	ancestry   map[[2]Pos]bool
	ancestryAt uint64
}

// New returns the author of a ledger that has just been opened.
func New(desk ledger.Desk) *Author {
	return &Author{desk: desk, log: desk.Log(), readers: access.New(desk.Roster), openedAt: desk.Log().Len()}
}

// seq is the number in its chain of the operation at p, or zero for none.
func (a *Author) seq(p Pos) uint32 {
	if p == 0 {
		return 0
	}
	return a.log.Entry(p).Seq
}

func (a *Author) isLocal(p Pos) bool { return ledger.IsWrittenHere(a.log.Entry(p).Mark) }
