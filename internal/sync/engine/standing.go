package engine

import (
	"errors"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// This file has what it means to be level with a peer.
//
// Level says that the reader has all that the sender had. That is worth little if the sender has
// just started from an old disk, or if it was an hour ago. So the sender also states its standing:
// whether it has itself caught up, and the latest of the reader's probes that it has seen. It does so
// after the entries for all that it had by then, and the reader believes it once it holds those.
// Only word that the sender is further from having caught up counts at once.

// stating is a sender's part.
type stating struct {
	probe  uint64        // the reader's latest
	stated wire.Standing // what it was last told

	// next is to be stated once the list has all up to nextAfter.
	next      wire.Standing
	nextAfter dag.Index
}

// believing is a reader's part.
type believing struct {
	probed   uint64        // the latest probe that the peer has been sent
	believed wire.Standing // what is known to hold

	// claimed is what the peer last stated, after that many entries.
	claimed      wire.Standing
	claimedAfter uint64

	// judgedIn is the history's generation when the list started, and revisedAt is when that was
	// found to have ended. What the list has passed over may be wanted by now.
	judgedIn  uint64
	revisedAt time.Time

	// signed is an operation that this device has provably signed, and that it lacks and the peer has.
	signed *op.SignedHeader
	// maySign is how many more such signatures the peer may show, until it starts another list.
	maySign int
}

// SetRollCall says whether this replica is too busy to vouch, and how near a peer is that someone misses, from wire.MaxAbsence
// down to zero. An Engine starts with neither. It reports whether that is a change, which the next Flush sends.
func (e *Engine) SetRollCall(isBusy bool, absence int) (changed bool) {
	changed = e.isBusy != isBusy || e.absence != uint64(absence)
	e.isBusy, e.absence = isBusy, uint64(absence)
	return changed
}

// SetWaiting says whether this replica's floor keeps it from being synced in the root, and in which groups it does.
// An Engine starts with none. It reports whether that is a change, which the next Flush sends.
func (e *Engine) SetWaiting(inRoot bool, groups []string) (changed bool) {
	changed = e.waits != inRoot || !slices.Equal(e.floorWaitsIn.Groups, groups)
	e.waits, e.floorWaitsIn = inRoot, wire.Scope{Groups: groups}
	e.updateWaitsIn()
	return changed
}

// Probe asks every peer, and all that link later, to list what it has now. It returns a number,
// which a peer's Probed reaches once all that is held here.
func (e *Engine) Probe() uint64 {
	e.probes++
	e.recallFollowers()
	return e.probes
}

// warn tells the reader at once if this replica is further from having caught up than it has said.
func (l *link) warn() {
	if worse := worseOf(l.stated, l.standing()); !worse.Equal(l.stated) {
		l.stated = worse
		l.out.add(new(l.stated))
	}
}

// worseOf is a standing, with whatever a later one says against its sender.
func worseOf(s, later wire.Standing) wire.Standing {
	s.IsBusy, s.Absence = s.IsBusy || later.IsBusy, max(s.Absence, later.Absence)
	s.Waits, s.WaitsIn = s.Waits || later.Waits, bounded(s.WaitsIn.Union(later.WaitsIn))
	return s
}

// standing is the part of this replica's that does not depend on the reader.
func (e *Engine) standing() wire.Standing {
	return wire.Standing{IsBusy: e.isBusy, Absence: e.absence, Waits: e.waits, WaitsIn: e.waitsIn}
}

// standing is this replica's at present. It names no group that the reader may not read.
func (l *link) standing() wire.Standing {
	s := l.engine.standing()
	s.Probe, s.Statements, s.Handed = l.probe, l.backedStatements(), l.handed
	if l.permit.until != 0 {
		s.WaitsIn = wire.Scope{}
	} else if !s.WaitsIn.IsRoot() {
		s.WaitsIn = bounded(l.permit.scope.Intersect(s.WaitsIn))
	}
	return s
}

// bounded cuts a scope down to what a message may name.
func bounded(s wire.Scope) wire.Scope {
	s.Groups = s.Groups[:min(len(s.Groups), wire.MaxGroups)]
	return s
}

// owesStanding reports whether the reader has yet to be told of this replica's present standing.
func (l *link) owesStanding() bool {
	return l.feed.Open() && l.permit.until == 0 && !l.stated.Equal(l.standing())
}

// sendStanding states this replica's standing, once the list has all that goes with it.
func (l *link) sendStanding() {
	e := l.engine
	if present := l.standing(); !present.Equal(l.next) {
		l.next, l.nextAfter = present, e.history.Len()
	}
	if l.owesStanding() && l.feed.HasListed(l.nextAfter) {
		l.stated = l.next
		l.out.add(new(l.stated))
	}
}

func (l *link) sendProbe() {
	if l.probed != l.engine.probes {
		l.probed = l.engine.probes
		l.out.add(&wire.Probe{Number: l.probed})
	}
}

// isProbing reports whether the peer's list must be read for the sake of a probe.
func (l *link) isProbing() bool { return l.permit.member && l.believed.Probe < l.engine.probes }

func (l *link) onStanding(m *wire.Standing) error {
	if m.Probe > l.probed {
		return errors.New("an answer to a probe that was not sent")
	}
	l.claimed, l.claimedAfter = *m, l.list.End()
	l.believed = worseOf(l.believed, *m)
	l.engine.news = true
	return nil
}

// reviewStanding takes the peer at its word, as far as what it has listed is held.
func (l *link) reviewStanding() {
	if !l.isLevel() {
		return
	}
	l.caughtUp = true
	isWhole := l.refusal == "" && !l.outgrown && l.inquiry != inquiryOpen && l.inquiry != inquiryOver
	if isWhole && !l.claimed.Equal(l.believed) && l.list.Checked() >= l.claimedAfter {
		l.believed = l.claimed
		l.reviewStatement()
		l.engine.news = true
	}
}

// isLevel reports whether all that is wanted of the list's backlog is held. An entry that was
// passed over counts only if nothing has been admitted since that could have made it wanted.
func (l *link) isLevel() bool {
	if !l.list.CaughtUp() || l.source.MayLackProof() {
		return false
	}
	history := l.engine.history
	_, stranded := l.list.Stranded()
	return !stranded || history.Generation() == l.judgedIn && history.Saved() == history.Len()
}

// retryAfter is how long after the grants have changed a list that has passed something over is opened
// again, if somebody is waiting to be level with it. By then the copies that are now wanted have been dropped.
const retryAfter = 500 * time.Millisecond

// retryAt is when a stranded list is opened again for that reason, or zero.
func (l *link) retryAt(now time.Time) time.Time {
	isAwaited := !l.caughtUp || !l.claimed.Equal(l.believed)
	if !isAwaited || !l.list.CaughtUp() || l.engine.history.Generation() == l.judgedIn {
		return time.Time{}
	}
	if l.revisedAt.IsZero() {
		l.revisedAt = now
	}
	return l.revisedAt.Add(retryAfter)
}

// sendSigned shows the reader its own signature of the latest operation on one of its branches. The names in Start are only
// the sender's word, and this proves that the reader's disk is old. A reader that seems to have that operation may have forked.
func (l *link) sendSigned(latest dag.Index) {
	if o, err := l.engine.history.Op(latest); err == nil { // The history remembers a failure.
		l.out.add(&wire.Signed{Header: o.SignedHeader()})
	}
}

func (l *link) onSigned(m *wire.Signed) error {
	if l.maySign == 0 {
		return errors.New("a signature that follows no start of a list")
	}
	isLatest := l.maySign == limit.KeyBranches
	l.maySign--
	if !l.engine.hasSigned(m.Header) {
		return op.ErrSignature
	}
	if isLatest || !l.provedOurs() {
		l.signed, l.engine.news = new(m.Header), true
	}
	return nil
}

// hasSigned reports whether a header is of this device's key, and well signed.
func (e *Engine) hasSigned(header op.SignedHeader) bool {
	return header.Author == e.config.Key && op.Signing{Key: &header.Author, ID: new(header.ID()), Sig: &header.Sig}.IsGood()
}

// provedOurs reports whether the peer has proved that this device lacks an operation of its own.
func (l *link) provedOurs() bool {
	if l.signed != nil && l.engine.history.Find(l.signed.ID()) != 0 {
		l.signed = nil
	}
	return l.signed != nil
}

// TakeRegained lists the partitions in which a peer has brought an operation of this device's own key since the last call.
func (e *Engine) TakeRegained() (partitions []string) {
	partitions, e.regained = e.regained, nil
	return partitions
}

func (e *Engine) noteRegained(chain dag.Chain) {
	if e.history.KeyOf(chain) != e.config.Key {
		return
	}
	if partition := e.history.PartitionOf(chain); !slices.Contains(e.regained, partition) {
		e.regained = append(e.regained, partition)
	}
}
