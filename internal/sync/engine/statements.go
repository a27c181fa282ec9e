package engine

import (
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// This file carries statements, which package coverage makes and judges.
//
// A replica that is not complete listens. Each sender then states its heads and its missing operations ahead of
// each list, so the reader knows what it lacks even if the list is cut off. A complete replica listens only to a peer that says that it waits.

// restateGap is the least time between two statements that the reader has not asked for.
const restateGap = 200 * time.Millisecond

// telling is a sender's part.
type telling struct {
	listened       wire.Listen // the reader's latest
	isListenNew    bool        // no statement has been sent since that came
	statementsSent uint64
	statedRevision uint64 // the Engine's, when the last was sent
	statedAt       time.Time
}

// listening is a reader's part.
type listening struct {
	listenSent     wire.Listen
	hasWaited      bool // The peer has said on this link that it waits, so we listen to all that it states.
	statementsSeen uint64
	statement      coverage.Statement // the latest, unless we have asked for another since
	unheeded       []coverage.Part    // those of its parts that TakeHeard has yet to give
	statedUpTo     dag.Index          // see PeerStatus
}

// Heard is some parts of a peer's statement.
type Heard struct {
	Source op.Key
	Parts  []coverage.Part
}

// SetListening says of which partitions this replica wants statements. An Engine starts with none.
// It reports whether that is a change, which the next Flush sends.
func (e *Engine) SetListening(listen wire.Listen) (changed bool) {
	if listen.Equal(e.listen) {
		return false
	}
	e.listen = listen
	for _, l := range e.links {
		l.statement, l.statedUpTo = coverage.Statement{}, 0
		if l.hasWaited {
			l.listenSent = wire.Listen{} // so that it is asked anew
		}
	}
	return true
}

// Restate has the listening peers sent a new statement, unless the last was made at the same revision.
// It reports whether the revision has changed.
func (e *Engine) Restate(revision uint64) (changed bool) {
	changed = revision != e.revision
	e.revision = revision
	return changed
}

// TakeHeard returns the parts that have become credible since the last call. The caller saves what
// follows from them before it saves the operations that have been admitted.
func (e *Engine) TakeHeard() (heard []Heard) {
	heard, e.heard = e.heard, nil
	for _, l := range e.links {
		heard = l.appendHeard(heard)
	}
	return heard
}

func (l *link) appendHeard(heard []Heard) []Heard {
	var parts []coverage.Part
	l.unheeded = slices.DeleteFunc(l.unheeded, func(p coverage.Part) bool {
		if l.maySpeakOf(p.Partition) {
			parts = append(parts, p)
			return true
		}
		return false
	})
	if len(parts) == 0 {
		return heard
	}
	return append(heard, Heard{l.peer.Key, parts})
}

// maySpeakOf reports whether the peer's word of a partition counts. A member's does where it may read. Its grant may
// come after its backlog, so a key that is not known to be revoked counts too, once it has brought an operation.
func (l *link) maySpeakOf(partition string) bool {
	switch {
	case l.permit.until != 0:
		return false
	case l.permit.member:
		return partition == schema.Root || l.permit.scope.Has(partition) || slices.Contains(l.source.FetchedIn, partition)
	}
	return l.source.Fetched > 0
}

func (l *link) sendListen() {
	listen := l.engine.listen
	l.hasWaited = l.hasWaited || l.permit.member && (l.believed.Waits || !l.believed.WaitsIn.IsRoot())
	if l.hasWaited {
		listen = wire.Listen{IsOn: true, Scope: wire.Everything}
	}
	if !listen.Equal(l.listenSent) {
		l.listenSent = listen
		l.out.add(&l.listenSent)
	}
}

func (l *link) onStatement(m *wire.Statement) {
	l.statementsSeen++
	if !l.listenSent.IsOn {
		return // It may have crossed our word that we have stopped listening.
	}
	ids := len(m.Parts)
	for _, p := range m.Parts {
		ids += len(p.Heads) + len(p.Lacks)
	}
	l.earned += ids * len(op.ID{})
	l.source.Waste += 1 + ids/idsPerWaste
	l.statement, l.unheeded, l.statedUpTo = m.Statement, slices.Clone(m.Parts), 0
	l.engine.news = true
}

// idsPerWaste is how many ids of a statement cost as much to look up as one operation does to check.
const idsPerWaste = 16

// reviewStatement notes when the peer's standing shows that all which went with its latest statement is admitted.
func (l *link) reviewStatement() {
	if l.statedUpTo == 0 && len(l.statement.Parts) > 0 && l.believed.Statements == l.statementsSeen {
		l.statedUpTo = l.engine.history.Len()
	}
}

func (l *link) onListen(m *wire.Listen) { l.listened, l.isListenNew = *m, true }

// restate sends another statement if the reader has asked anew, or this replica's floor has changed.
func (l *link) restate(now time.Time, queued int) {
	isOutdated := l.isListenNew || l.statedRevision != l.engine.revision
	if !isOutdated || !l.isListenedTo() {
		return
	}
	switch due := l.statedAt.Add(restateGap); {
	case due.After(now) && !l.isListenNew:
		l.engine.wakeBy(due)
	case queued >= limit.SendQueueBytes:
		l.engine.wakeBy(now.Add(tick))
	default:
		l.sendStatement(now)
	}
}

// isListenedTo reports whether the peer is to be sent statements. A former member is not, since heads may be later than its revocation.
func (l *link) isListenedTo() bool {
	return l.listened.IsOn && l.permit.member && l.permit.until == 0 && l.engine.config.State != nil
}

func (l *link) sendStatement(now time.Time) {
	if !l.isListenedTo() {
		return
	}
	e := l.engine
	l.spendReads(now, openingReads/4)
	stated := e.config.State(l.view().Scope().Intersect(l.listened.Scope)).Bounded()
	if l.hello.Features&wire.StatesWasFilled == 0 {
		stated = stated.WithoutWasFilled()
	}
	l.out.add(&wire.Statement{Statement: stated})
	l.statementsSent++
	l.isListenNew, l.statedRevision, l.statedAt = false, e.revision, now
}
