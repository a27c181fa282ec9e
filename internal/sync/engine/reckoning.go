package engine

import (
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/coverage"
)

// A reader that is being filled takes over what its sender is behind on, from the sender's statements. But the sender's floor hears
// of what its own lists owe only once that is overdue. So the sender backs no statement to such a reader until all that it had been
// told of, when the reader's list opened, has come or is in the floor. See journal/no-allowance-for-a-backlog.md.

// A Reckoning says how far the Engine's owner has come in looking at what the lists owe. The owner numbers its looks.
type Reckoning struct {
	Looks uint64
	// Settled is the last look at which all that was owed has since been admitted, or heard by the floor.
	Settled uint64
}

// SetReckoning reports whether a reader has been waiting for that, and so a Flush is due. An Engine that is never told keeps no reader waiting.
func (e *Engine) SetReckoning(r Reckoning) (isAwaited bool) {
	isAwaited = e.reckoning.Settled < min(r.Settled, e.awaitedLook)
	e.reckoning = r
	return e.recallIf(isAwaited)
}

// beginReckoning follows the statement that opens a list.
func (l *link) beginReckoning() {
	e := l.engine
	isOwed := e.table.Len() > 0 || e.reckoning.Settled < e.reckoning.Looks
	if e.reckoning.Looks > 0 && isOwed && l.awaitedLook == 0 && l.getsStatements() && l.mayBeUnfilled() {
		l.awaitedLook, l.openedAtRevision = e.reckoning.Looks+1, e.revision
		e.awaitedLook, e.news = l.awaitedLook, true
	}
}

// reviewReckoning ends the reader's wait if it can, after a statement of whatever the floor has heard meanwhile.
func (l *link) reviewReckoning(now time.Time) {
	e := l.engine
	switch {
	case l.awaitedLook == 0:
	case !l.mayBeUnfilled():
		l.awaitedLook = 0
	case e.reckoning.Settled >= l.awaitedLook:
		l.awaitedLook = 0
		if e.revision != l.openedAtRevision {
			l.sendStatement(now)
		}
	}
}

// mayBeUnfilled reports whether the reader has yet to state that it is whole in some partition which this replica could fill.
func (l *link) mayBeUnfilled() bool {
	return slices.ContainsFunc(l.told.Parts, func(p coverage.Part) bool { return p.IsWhole && !l.statement.Part(p.Partition).IsWhole })
}

// backedStatements is how many statements the reader may go by.
func (l *link) backedStatements() uint64 {
	if l.awaitedLook != 0 {
		return l.stated.Statements
	}
	return l.statementsSent
}
