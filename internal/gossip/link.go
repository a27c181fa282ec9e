package gossip

import (
	"fmt"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/gossip/message"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/sync/sketch"
)

// A LinkID is the caller's name for a link. It is never reused.
type LinkID uint64

// frameTarget is where frames are cut, so that a peer can start on a long
// answer before all of it has arrived.
const frameTarget = 60 << 10

type link struct {
	id      LinkID
	peer    op.Key
	conduct *reputation

	feed   feed     // what we tell the peer
	source source   // what the peer tells us
	holds  holdings // what the peer is known to have saved

	earnings int // see Earnings
	chatter  bucket

	load      load
	kept      time.Time // when it was last left waiting
	rank      rank
	waiting   bool   // it is being served out of turn,
	outOfTurn bucket // and so gets only this
	paced     bucket // see Engine.pacedRoom

	frames [][]byte
	draft  []byte // spare memory for the next of them
	sealed bool   // the last of them takes no more
	unsent int    // bytes from earlier steps that have yet to leave
	queued int    // those and frames
	drain  drain
	drop   error // once set, the link only waits to be closed
}

// Connect adds an authenticated link to peer.
func (g *Engine) Connect(now time.Time, id LinkID, peer op.Key) {
	g.now = now
	l := &link{id: id, peer: peer, conduct: g.reputationOf(peer), drain: drain{halvings: mostHalvings}}
	l.feed.slot, l.feed.queued = g.freeSlot(), map[*author]bool{}
	l.source.salt = sketch.Salt{g.rand.Uint64(), g.rand.Uint64(), g.rand.Uint64(), g.rand.Uint64()}
	l.source.queued = g.step
	l.source.resyncBy(now)
	g.judge(l)
	g.links, g.byID[id] = append(g.links, l), l
	g.wakeNow()
}

// freeSlot is the least that no link's feed has.
func (g *Engine) freeSlot() int {
	taken := make([]bool, len(g.links)+1)
	for _, l := range g.links {
		if l.feed.slot < len(taken) {
			taken[l.feed.slot] = true
		}
	}
	return slices.Index(taken, false)
}

// Disconnect forgets a link, and everything that came by it and was not admitted.
func (g *Engine) Disconnect(now time.Time, id LinkID) {
	g.now = now
	l := g.byID[id]
	if l == nil {
		return
	}
	g.abandon(l)
	g.dropRoutes(l)
	g.dropCut(l, true)
	g.dropCut(l, false)
	for _, a := range l.feed.numbered {
		*l.feed.mention(a) = mention{}
	}
	g.departed = append(g.departed, peerHoldings{l.peer, l.holds})
	if len(g.departed) > limit.DepartedLinks {
		g.departed = slices.Delete(g.departed, 0, 1)
	}
	delete(g.byID, id)
	g.links = slices.DeleteFunc(g.links, func(other *link) bool { return other == l })
	g.authors.sweep(g.links)
	g.wakeSoon()
}

// draftBytes is the most memory that a link keeps to write its frames in.
const draftBytes = 16 << 10

// release returns a frame for the caller to keep. Small ones differ too much in size
// to be guessed at, so they are copied out, and their memory is used again.
func (l *link) release(frame []byte) []byte {
	if cap(frame) > draftBytes {
		return frame
	}
	l.draft = frame[:0]
	return slices.Clone(frame)
}

func (l *link) send(m message.Message) {
	last := len(l.frames) - 1
	if last < 0 || l.sealed {
		l.frames, last, l.sealed, l.draft = append(l.frames, l.draft), last+1, false, nil
	}
	before := len(l.frames[last])
	frame := message.Append(l.frames[last], m)
	l.queued += len(frame) - before
	if l.frames[last] = frame; before > 0 && len(frame) > frameTarget {
		l.frames[last] = frame[:before:before]
		l.frames = append(l.frames, append(make([]byte, 0, frameTarget+frameTarget/16), frame[before:]...)) // more is likely to follow
	}
}

const earningsPerByte = 4

// Earnings yields how many bytes each link has earned the right to be read at
// full speed since the last call, by bringing operations that were admitted.
func (g *Engine) Earnings(yield func(LinkID, int) bool) {
	for _, l := range g.links {
		if bytes := l.earnings; bytes > 0 {
			if l.earnings = 0; !yield(l.id, bytes) {
				return
			}
		}
	}
}

func (l *link) congested() bool { return l.queued > limit.QueueBytes }

// close drops a link without blaming the peer.
func (g *Engine) close(l *link, why error) {
	if l.drop == nil {
		l.drop = why
		g.counters.dropped++
		g.Logger.Info("dropping a peer", "peer", l.peer.Short(), "reason", why)
	}
}

// expel drops a link whose peer cannot be honest.
func (g *Engine) expel(l *link, r reason, why error) {
	g.counters.refused[r]++
	g.close(l, fmt.Errorf("%w: %w", ErrMisbehaved, why))
}

// Points of waste. Only what no honest peer does is charged, and never what
// an author did through an honest relay.
const (
	wasteForgery = 40 // a bad signature or an invalid operation
	wasteRequest = 10 // a costly request beyond its rate
	wasteSlowed  = 20 // a peer that owes this much is slowed
)

// charge counts something refused, and drops the peer when it has wasted enough.
func (g *Engine) charge(l *link, points float64, r reason, why error) {
	if l.conduct.waste.take(g.now, limit.Waste, points) {
		g.counters.refused[r]++
		g.Logger.Warn("refused", "peer", l.peer.Short(), "reason", why)
		return
	}
	g.expel(l, r, why)
}

// A reputation is what a peer's key is remembered for, across its links.
type reputation struct {
	waste bucket
	// Work that an honest peer causes about once for each operation or author.
	echoes, reads, tips, cuts, descents bucket
	reliance
	turn         turn
	laggingUntil time.Time // set when it is slow to answer a pull
	arrearsUntil time.Time // likewise, in a backlog
	// doubtedUntil is set by what an honest peer may do too, such as sending an
	// operation whose short names mean something else here. A doubted peer is
	// asked last, and its operations are verified apart from the others'.
	doubtedUntil time.Time
}

// rereads is the rate at which a peer may go through our log, by announcing or
// by pulling it: twice at full speed, and after that at about the peak rate.
func (g *Engine) rereads(l *link) limit.Rate {
	if !l.feed.access.Member && l.feed.access.Until == 0 && l.source.fetched == 0 {
		return limit.Lookups
	}
	return limit.Rate{Burst: limit.Rereads.Burst + 2*float64(g.seen), PerSecond: limit.Rereads.PerSecond}
}

const doubtFor = 10 * time.Second

func (g *Engine) doubt(l *link) { l.conduct.doubtedUntil = g.now.Add(doubtFor) }

func (r *reputation) slowed(now time.Time) bool {
	return r.waste.level(now, limit.Waste) < limit.Waste.Burst-wasteSlowed
}

func (r *reputation) clean(now time.Time) bool { return !now.Before(r.doubtedUntil) && !r.slowed(now) }

func (g *Engine) reputationOf(k op.Key) *reputation {
	if r := g.reputations[k]; r != nil {
		return r
	}
	if len(g.reputations) >= limit.Reputations {
		clear(g.reputations)
		for _, l := range g.links {
			g.reputations[l.peer] = l.conduct
		}
	}
	g.reputations[k] = new(reputation)
	return g.reputations[k]
}

// holdings is what a peer has shown, by id, that it has saved.
type holdings struct {
	latest []pos          // by author: the peer has the chain up to here
	others map[pos]uint64 // tips of forked authors' other branches, a bit each
}

func (h *holdings) add(log *oplog.Log, a oplog.Author, p pos) {
	if int(a) >= len(h.latest) {
		h.latest = append(h.latest, make([]pos, log.Authors()-len(h.latest))...)
	}
	other := min(p, h.latest[a])
	h.latest[a] = max(p, h.latest[a])
	if other != 0 && log.Forked(a) && !descends(log, h.latest[a], other) {
		if h.others == nil {
			h.others = map[pos]uint64{}
		}
		h.others[other/64] |= 1 << (other % 64)
	}
}

func (h *holdings) has(log *oplog.Log, a oplog.Author, p pos) bool {
	if int(a) >= len(h.latest) || h.latest[a] < p {
		return false
	}
	return !log.Forked(a) || h.others[p/64]&(1<<(p%64)) != 0 || descends(log, h.latest[a], p)
}

// descends reports whether old is tip, or on its author's chain before it.
func descends(log *oplog.Log, tip, old pos) bool {
	seq := log.Entry(old).Seq
	return seq <= log.Entry(tip).Seq && log.Ancestor(tip, seq) == old
}
