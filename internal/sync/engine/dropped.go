package engine

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// This file has how a device that drops a group takes back its acknowledgements there. A peer remembers acknowledgements after the
// link has closed, so the peer is told on every later link too. A device that has lost its disk cannot know what it had acknowledged,
// but its pulls show what it lacks.
//
// The device also shows each peer the last writes of that peer's which it had in the group, since the peer may have been restored without them.

// A Drop is a group in which this replica takes back its acknowledgements.
type Drop struct {
	Group string
	// LastWrites has the ends of each author's branches that the replica has deleted. It is nil if those are not known.
	LastWrites map[op.Key][]op.SignedHeader
}

// A Retraction is a peer's word that it no longer holds what it has acknowledged in a group.
type Retraction struct {
	Peer  op.Key
	Group string
	// From is the first operation that it lacks there, or zero if it has dropped the group.
	From dag.Index
}

// IsFarewell reports whether the peer has dropped the root, and so everything.
func (r Retraction) IsFarewell() bool { return r.Group == schema.Root && r.From == 0 }

// retracting is a link's part in that.
type retracting struct {
	droppedTold []string // the groups of which the peer has been told
	droppedSeen int      // the number of the peer's Dropped messages
	// unexplainedDrops has the groups of those messages for which no LastWrites has come.
	unexplainedDrops []string
	// droppedOwn has the writes that the peer has dropped, that this device has provably signed, and that it lacked when it was told.
	droppedOwn []op.SignedHeader
	// firstPulled has the earliest operation that the peer has pulled in each partition.
	firstPulled map[string]dag.Index
}

// SetDropped names the groups in which this replica takes back its acknowledgements. Each
// peer that may read one of them is told, before any question that is asked afterwards.
func (e *Engine) SetDropped(now time.Time, drops []Drop) {
	e.dropped = drops
	e.recallFollowers()
	for _, l := range e.links {
		l.tellDropped()
	}
	e.wakeBy(now)
}

// Receipt asks those who may read a group for any answer, which shows that they have had all that was sent before.
func Receipt(group string) *Question { return Confirmation(group, nil) }

// TakeRetractions returns those that have come since the last call.
func (e *Engine) TakeRetractions() (taken []Retraction) {
	for r, from := range e.retractions {
		r.From = from
		taken = append(taken, r)
	}
	slices.SortFunc(taken, func(a, b Retraction) int { return cmp.Or(a.Peer.Compare(b.Peer), cmp.Compare(a.Group, b.Group)) })
	e.retractions = nil
	return taken
}

func (l *link) tellDropped() {
	for _, d := range l.engine.dropped {
		isDue := l.greeted() && len(l.droppedTold) < wire.MaxGroups && !slices.Contains(l.droppedTold, d.Group)
		if !isDue || !l.mayRead(d.Group) {
			continue
		}
		l.droppedTold = append(l.droppedTold, d.Group)
		l.out.add(&wire.Dropped{Group: d.Group})
		if d.LastWrites != nil {
			l.out.add(&wire.LastWrites{Group: d.Group, Headers: d.LastWrites[l.peer.Key]})
		}
	}
}

// mayRead reports whether the peer's grants cover a group. The link's own permit is narrowed to what this replica follows.
func (l *link) mayRead(group string) bool {
	access := l.engine.history.Access(l.peer.Key, l.hello.Rules, l.credentials)
	return access.Member && scopeOf(access.Groups, access.All).Has(group)
}

func (l *link) onDropped(m *wire.Dropped) error {
	l.droppedSeen++
	if l.droppedSeen > wire.MaxGroups || m.Group == schema.Root {
		return errors.New("too many dropped groups, or the root among them")
	}
	l.engine.retract(Retraction{Peer: l.peer.Key, Group: m.Group})
	l.unexplainedDrops, l.engine.news = append(l.unexplainedDrops, m.Group), true
	return nil
}

// onLastWrites ignores a message that is not about the latest drop, so the peer can have only so many signatures checked.
func (l *link) onLastWrites(m wire.LastWrites) error {
	last := len(l.unexplainedDrops) - 1
	if last < 0 || l.unexplainedDrops[last] != m.Group {
		return nil
	}
	l.unexplainedDrops, l.engine.news = slices.Clip(l.unexplainedDrops[:last]), true
	for _, header := range m.Headers {
		l.source.Waste++
		if !l.engine.hasSigned(header) {
			return op.ErrSignature
		}
		if header.Partition == m.Group && l.engine.history.Find(header.ID()) == 0 {
			l.droppedOwn = append(l.droppedOwn, header)
		}
	}
	return nil
}

// retract keeps a retraction for TakeRetractions, which has only one for each peer and partition.
func (e *Engine) retract(r Retraction) {
	key := Retraction{Peer: r.Peer, Group: r.Group}
	if from, found := e.retractions[key]; found && from <= r.From {
		return
	}
	if e.retractions == nil {
		e.retractions = map[Retraction]dag.Index{}
	}
	e.retractions[key] = r.From
}

// notePulled takes a pull of an operation as the peer's word that it lacks that.
func (l *link) notePulled(i dag.Index) {
	e := l.engine
	partition := e.history.PartitionOf(e.history.Entry(i).Author)
	l.noteProgress(i)
	if first, found := l.firstPulled[partition]; found && first <= i {
		return
	}
	if l.firstPulled == nil {
		l.firstPulled = map[string]dag.Index{}
	}
	l.firstPulled[partition] = i
	e.retract(Retraction{l.peer.Key, partition, i})
}
