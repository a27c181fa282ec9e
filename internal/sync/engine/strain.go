package engine

import (
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// A Strain says how short a replica is of processor time. Relaying and second copies are a fifth of what
// a replica does at the peak, and most of its packets. They buy others a little time, which is
// no use if it puts this replica seconds behind. See journal/a-slow-replica.md.
type Strain uint8

const (
	// Easy is the zero Strain.
	Easy Strain = iota
	// Short is for a replica that only just keeps up. It follows a feeder, if any peer has time to be one. Otherwise it
	// asks a few links for two copies, and goes on relaying, since no other link would.
	Short
	// Behind is Short, for one that also reads only its best lists (choke.go), pushes only its own writes, and lists seldom.
	Behind
)

// SetStrain says how short the device's processor is.
func (e *Engine) SetStrain(strain Strain) { e.strain = strain }

// SetSaturated says whether the processor is scarcer than the line. A replica may be Behind because of either.
// A saturated replica must not take its late receipts for a full line, since a thrifty one has no feeder, and pulls
// everything. A hub can fill both its line and its processor.
func (e *Engine) SetSaturated(isSaturated bool) {
	e.reader.IsSaturated = isSaturated
	e.uplink.IsStarved = isSaturated && len(e.links) <= limit.StepLinks
}

// SetStepDelay says how much longer than usual an answer takes because of slow steps, at both ends of a link. On a crowded
// machine every link would otherwise seem to have a queue, and be pushed less, so that half of the operations were pulled.
func (e *Engine) SetStepDelay(delay time.Duration) {
	e.uplink.StepDelay, e.reader.StepDelay = delay, delay
}

// isShort reports whether the replica spares its processor. Under light traffic there is nothing to spare.
// A hub must be Behind, since it relays mostly to members who depend on it, and would spare little.
func (e *Engine) isShort() bool {
	isHub := len(e.links) > limit.StepLinks
	return (e.strain == Behind || e.strain == Short && !isHub) && e.traffic.rate > limit.LeafBusyRate
}

// isNeglected reports whether a replica that is behind, or has a feeder, leaves it to others to relay to the peer. It does not if
// the peer depends on it, or follows only a few groups. Nor does it neglect its feeder, which lacks only what has come another way.
func (l *link) isNeglected() bool {
	e := l.engine
	leavesRelaying := e.strain == Behind && e.isShort() || e.reader.HasFeeder()
	return leavesRelaying && !l.partial && !l.feed.InDemand() && !l.list.IsFeeder()
}

// isWorthPacking reports whether the peer is waiting for backlog, and the line is scarcer than either end's processor.
func (l *link) isWorthPacking() bool {
	return l.share.Wants() && !l.engine.reader.IsSaturated && !l.feed.WantsPlain()
}

// HasUnsentWrite reports whether a local write has been saved since the last Flush.
func (e *Engine) HasUnsentWrite() bool { return e.written != 0 || e.history.Len() > e.observed }

// owesOwnWrite reports whether a strained reader has yet to be told of this device's last write. It may be the device's only peer.
func (l *link) owesOwnWrite() bool {
	return l.feed.IsStrained() && !l.feed.HasListed(l.engine.lastWritten)
}
