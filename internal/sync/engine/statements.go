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
// Each sender states its heads and its missing operations ahead of each list, so the reader knows what it lacks even if the
// list is cut off. The sender states them again when the reader asks, and when the sender's floor has changed in a way that matters to the reader.

// restateGap is the least time between two statements that the reader has not asked for.
const restateGap = 200 * time.Millisecond

// While a network is behind, every replica's doubts change with every save, and every replica waits. Each statement that a replica
// hears changes its own, so statements alone could take all its time. So the gap doubles with each statement whose only news is
// other doubts, up to mostDoubtsGap, until one says that the doubts have ended.
const mostDoubtsGap = 8 * time.Second

// A hub that is behind has doubts from thousands of followers, and would tell them all of each change. So its followers together
// are sent no more than limit.HubStatements. That leaves out the statement that opens a list, and any that was asked for and has no more
// than fewIDs, so that no follower can keep another waiting by asking. See journal/sixty-hubs.md.
const fewIDs = 256

// telling is a sender's part.
type telling struct {
	isAsked        bool // The reader has asked anew since the last statement.
	statementsSent uint64
	told           coverage.Statement // the last that was sent
	statedRevision uint64             // the Engine's, when told was last known to be up to date
	statedAt       time.Time          // the time of that
	// Other doubts are no news until doubtsGap after toldAt.
	toldAt    time.Time
	doubtsGap time.Duration
	// awaitedLook is zero unless the reader waits for the Engine's Reckoning, since the floor had openedAtRevision.
	awaitedLook, openedAtRevision uint64
}

// listening is a reader's part.
type listening struct {
	mustAsk        bool // We want a new statement, and have yet to say so.
	statementsSeen uint64
	statement      coverage.Statement // the latest, unless we have since asked every peer for another
	unheeded       []coverage.Part    // those of its parts that TakeHeard has yet to give
	partsBytes     int                // the memory of all its parts, of which another hub's statement has hundreds
	statedUpTo     dag.Index          // see PeerStatus
}

// Heard is some parts of a peer's statement.
type Heard struct {
	Source op.Key
	Parts  []coverage.Part
}

// AskForStatements forgets the peers' statements, and has the next Flush ask for new ones.
func (e *Engine) AskForStatements() {
	e.recallFollowers()
	for _, l := range e.links {
		l.statement, l.statedUpTo, l.mustAsk = coverage.Statement{}, 0, true
	}
}

// Restate has a new statement sent to each peer for which it is news, unless the last was made at the same revision.
// It reports whether the revision has changed.
func (e *Engine) Restate(revision uint64) (changed bool) {
	changed = revision != e.revision
	e.revision = revision
	return e.recallIf(changed)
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

func (l *link) sendRestate() {
	if l.mustAsk && l.greeted() {
		l.mustAsk = false
		l.out.add(&wire.Restate{})
	}
}

func (l *link) onStatement(now time.Time, m *wire.Statement) {
	l.statementsSeen++
	l.chargeClaim(now, idsIn(m.Statement), len(op.ID{}))
	l.statement, l.unheeded, l.statedUpTo = m.Statement, slices.Clone(m.Parts), 0
	l.partsBytes = bytesOfParts(m.Parts)
	l.engine.news = true
}

// chargeClaim accounts for some names or ids, of a size, that the peer may send unasked and that prove nothing.
// They earn their reading only for a member that is not in debt, so the key's allowance of waste bounds what they earn.
func (l *link) chargeClaim(now time.Time, count, size int) {
	if _, inDebt := l.inDebt(now); l.permit.member && !inDebt {
		l.earned += count * size
	}
	l.source.Waste += 1 + count/idsPerWaste
}

// idsIn counts each part as an id too.
func idsIn(s coverage.Statement) int {
	ids := len(s.Parts)
	for _, p := range s.Parts {
		ids += len(p.Heads) + len(p.Lacks)
	}
	return ids
}

// idsPerWaste is how many ids of a statement cost as much to look up as one operation does to check.
const idsPerWaste = 16

// reviewStatement notes when the peer's standing shows that all which went with its latest statement is admitted.
func (l *link) reviewStatement() {
	if l.statedUpTo == 0 && len(l.statement.Parts) > 0 && l.believed.Statements == l.statementsSeen {
		l.statedUpTo = l.engine.history.Len()
	}
}

// restate sends another statement if the reader has asked anew, or this replica's floor has news for the reader.
func (l *link) restate(now time.Time, queued int) {
	e := l.engine
	l.reviewReckoning(now)
	if !l.isAsked && l.statedRevision == e.revision || !l.getsStatements() {
		return
	}
	isRationed := l.share.IsOneOfMany && e.statements.PaidAt(limit.HubStatements).After(now)
	switch due := l.statedAt.Add(restateGap); {
	case due.After(now) && !l.isAsked:
		e.wakeBy(due)
	case queued >= limit.SendQueueBytes:
		e.wakeBy(now.Add(tick))
	case isRationed && (!l.isAsked || idsIn(l.state()) > fewIDs):
		e.wakeBy(now.Add(limit.StandbyListDelay))
	case l.isAsked:
		if l.sendStatement(now); idsIn(l.told) > fewIDs {
			l.chargeStatement(now, l.told)
		}
	default:
		l.stateNews(now)
	}
}

func (l *link) chargeStatement(now time.Time, s coverage.Statement) {
	if l.share.IsOneOfMany {
		l.engine.statements.Spend(now, limit.HubStatements, float64(idsIn(s)*len(op.ID{})))
	}
}

// stateNews sends a statement if that has news for the reader, and is due.
func (l *link) stateNews(now time.Time) {
	e, state := l.engine, l.state()
	isOnlyDoubts := state.HasOnlyOtherDoubtsThan(l.told)
	readerWaits := l.believed.Waits || !l.believed.WaitsIn.IsRoot()
	l.statedAt = now
	l.chargeStatement(now, state) // To find that it has no news takes about as long as to send it.
	switch {
	case isOnlyDoubts && now.Sub(l.toldAt) < l.doubtsGap:
		e.wakeBy(now.Add(restateGap))
	case !state.IsNewsAfter(l.told, readerWaits, func(id op.ID) bool { return e.history.Find(id) != 0 }):
		l.statedRevision = e.revision
	case isOnlyDoubts:
		l.doubtsGap = min(2*max(l.doubtsGap, restateGap), mostDoubtsGap)
		l.sendStatement(now)
	default:
		l.doubtsGap = 0
		l.sendStatement(now)
	}
}

// getsStatements reports whether the peer is to be sent statements. A former member is not, since heads may be later than its revocation.
func (l *link) getsStatements() bool {
	return l.permit.member && l.permit.until == 0 && l.engine.config.State != nil
}

// state is this replica's statement for the peer, as of now.
func (l *link) state() coverage.Statement {
	return l.engine.config.State(l.view().Scope()).Bounded()
}

func (l *link) sendStatement(now time.Time) {
	if !l.getsStatements() {
		return
	}
	l.spendReads(now, openingReads/4)
	l.told, l.toldAt = l.state(), now
	l.out.add(&wire.Statement{Statement: l.told})
	l.statementsSent++
	l.isAsked, l.statedRevision, l.statedAt = false, l.engine.revision, now
}
