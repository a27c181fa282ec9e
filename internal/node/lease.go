package node

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/transport"
)

// To be synced is a lease. What a review has found holds in a partition only for as long as all of these do:
//
//   - A member with which the replica is level there has been heard within the link's limit of silence.
//   - No operation there has been admitted for arrearsAfter without being shown.
//   - No step is overdue by that long, so the replica has not stopped reading its links.
//
// The reader checks the first and the last by the clock, since a replica that sleeps or hangs reviews nothing. See journal/synced-is-a-lease.md.

// vouchers has the links to the members with which the last review found the replica level. It is immutable.
type vouchers struct {
	all, hubs []*transport.Link
	byGroup   map[string][]*transport.Link // leaves out the hubs
}

func vouchersAmong(peers []engine.PeerStatus, links map[engine.LinkID]*transport.Link) *vouchers {
	v := &vouchers{byGroup: map[string][]*transport.Link{}}
	for i := range peers {
		p := &peers[i]
		link := links[p.Link]
		if link == nil || !isCaughtUp(*p) {
			continue
		}
		if v.all = append(v.all, link); p.CaughtUpIn.All {
			v.hubs = append(v.hubs, link)
		}
		for _, group := range p.CaughtUpIn.Groups {
			v.byGroup[group] = append(v.byGroup[group], link)
		}
	}
	return v
}

// A lease says where the last review's findings had expired at one moment. The zero lease has expired nowhere.
type lease struct {
	now time.Time
	// vouchers is nil if a hub has been heard, who vouches for every group.
	vouchers *vouchers
	// isSilent is set if no level member has been heard, and isStalled if a step is overdue.
	isSilent, isStalled bool
	// unshown has the partitions that do not show what they have long since admitted.
	unshown map[string]bool
}

// leaseAt is safe on any goroutine.
func leaseAt(n *Node, now time.Time) lease {
	l := lease{now: now}
	if v := n.vouchers.Load(); v != nil && !l.hearsAny(v.hubs) {
		l.vouchers, l.isSilent = v, !l.hearsAny(v.all)
	}
	l.isStalled = n.inbox.isOverdue(now.Add(-arrearsAfter))
	if unshown := n.unshown.published.Load(); unshown != nil {
		l.unshown = *unshown
	}
	return l
}

func (l lease) hearsAny(links []*transport.Link) bool {
	return slices.ContainsFunc(links, func(link *transport.Link) bool { return link.IsHeard(l.now) })
}

// isHeardIn reports whether a member who vouches for a partition has been heard.
func (l lease) isHeardIn(partition string) bool {
	return !l.isSilent && (l.vouchers == nil || partition == schema.Root || l.hearsAny(l.vouchers.byGroup[partition]))
}

// isLateIn reports whether the tables are late in showing what has come, in a partition or in the root.
func (l lease) isLateIn(partition string) bool {
	return l.isStalled || l.unshown[schema.Root] || l.unshown[partition]
}

// An unshownWatch finds the partitions in which an admitted operation has gone unshown for arrearsAfter, whether it waits for room in the
// frontier, for the disk or for the fold. It reads no clock. The step's lock guards it, but for published.
type unshownWatch struct {
	// marks say how far the replica had come at each look, the oldest first. Only the first may be older than arrearsAfter.
	marks []progressMark
	// showsAt has, for each late partition, the position that the tables must reach. That is replica.Never while the late operations are unsaved.
	showsAt   map[string]history.Pos
	published atomic.Pointer[map[string]bool]
}

type progressMark struct {
	at       time.Time
	admitted history.Index
	logged   history.Pos
}

// unsavedOps is what an unshownWatch needs of the history.
type unsavedOps interface {
	Len() history.Index
	Saved() history.Index
	Logged() history.Pos
	UnsavedUpTo(last history.Index, yield func(partition string))
}

// unshownGap is the pause between two looks.
const unshownGap = arrearsAfter / 4

// review takes in how far the tables have come. It returns when to review again at the latest, or zero.
func (w *unshownWatch) review(now time.Time, h unsavedOps, shown history.Pos) (again time.Time) {
	isAllShown := h.Saved() == h.Len() && shown >= h.Logged()
	switch {
	case isAllShown:
		w.marks = w.marks[:0]
		clear(w.showsAt)
	case len(w.marks) == 0 || now.Sub(w.marks[len(w.marks)-1].at) >= unshownGap:
		w.look(now, h, shown)
	}
	maps.DeleteFunc(w.showsAt, func(_ string, p history.Pos) bool { return p <= shown })
	w.publish()
	switch {
	case isAllShown:
		return time.Time{}
	case len(w.showsAt) > 0:
		return now.Add(showGap)
	}
	return w.marks[len(w.marks)-1].at.Add(unshownGap)
}

func (w *unshownWatch) look(now time.Time, h unsavedOps, shown history.Pos) {
	w.marks = append(w.marks, progressMark{now, h.Len(), h.Logged()})
	isOld := func(m progressMark) bool { return now.Sub(m.at) >= arrearsAfter }
	for len(w.marks) > 1 && isOld(w.marks[1]) {
		w.marks = slices.Delete(w.marks, 0, 1)
	}
	old := w.marks[0]
	if !isOld(old) {
		return
	}
	if w.showsAt == nil {
		w.showsAt = map[string]history.Pos{}
	}
	for partition, p := range w.showsAt {
		w.showsAt[partition] = min(p, h.Logged())
	}
	if shown < old.logged {
		w.showsAt[schema.Root] = max(w.showsAt[schema.Root], old.logged)
	}
	h.UnsavedUpTo(old.admitted, func(partition string) { w.showsAt[partition] = replica.Never })
}

func (w *unshownWatch) publish() {
	var was map[string]bool
	if last := w.published.Load(); last != nil {
		was = *last
	}
	if maps.EqualFunc(was, w.showsAt, func(bool, history.Pos) bool { return true }) {
		return
	}
	late := map[string]bool{}
	for partition := range w.showsAt {
		late[partition] = true
	}
	w.published.Store(&late)
}
