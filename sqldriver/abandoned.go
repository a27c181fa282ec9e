package sqldriver

import (
	"sync"

	"tidewatch.example/tidewatch/internal/store/sandbox"
)

var errAbandoned = badRequest("a transaction was left open on a pooled connection, and has been rolled back; this statement did not run, " +
	"and no write outside a transaction will until you send ROLLBACK; use Begin, or keep one Conn from BEGIN to COMMIT")

// abandoned has the transactions that SQL left open on a pool's connections, and that were rolled back for it. Their senders
// may go on, over any connection, and a driver cannot tell them from other callers. So until each such transaction
// has been ended, no write is saved by itself.
type abandoned struct {
	mu sync.Mutex
	// unended counts those for which no COMMIT or ROLLBACK has come.
	unended int
	// isUntold says that no statement has failed for the latest.
	isUntold bool
}

func (a *abandoned) add() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.unended++
	a.isUntold = true
}

// claim says whether a statement that comes outside any transaction counts as part of an abandoned one.
// If so, the statement must not run, and err is its outcome.
func (a *abandoned) claim(statement string) (isClaimed bool, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.unended == 0 {
		return false, nil
	}
	switch sandbox.KindOf(statement) {
	case sandbox.Begin, sandbox.Savepoint: // If these failed, their callers' ROLLBACK would pass for another's.
		return false, nil
	case sandbox.Read, sandbox.Pragma:
		if !a.isUntold {
			return false, nil
		}
	case sandbox.Rollback:
		a.unended--
		return true, nil
	case sandbox.Commit, sandbox.Release:
		a.unended--
	}
	a.isUntold = false
	return true, errAbandoned
}
