package history

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// This file keeps back the operations that would take long to show: a revocation, a withdrawal,
// a suspension or a policy change that changes many verdicts, or a row change with a large cascade.
//
// One is admitted, and so relayed, like any other. But it never comes due. It waits in the
// window until the owner has done its work aside, and calls StageCostly. All replicas so do
// that work at the same time, and not one after another. Meanwhile their writes do not
// descend from it, and are not held up by it.
//
// Nothing that descends from it is admitted until then.

// A costly is such an operation, which is in the window and not among its unstaged ones.
type costly struct {
	*waiting
	sponsor ledger.Sponsor
	awaited bool // a replica that is independent of its sponsor has shown it
	hurried bool // a client waits for it
}

// A Costly describes the costly operation that should be shown next.
type Costly struct {
	ledger.Valid
	// Wanted is false if it has been cancelled since it came, so that it costs nothing after all.
	Wanted bool
	// Urgent is set if it should be shown as soon as it can be. Otherwise nobody but its
	// sponsor is known to need it yet.
	Urgent bool
}

// mayKeepBack reports whether an operation can wait in the window, however long.
//
// One with this device's key cannot, or the next own write would fork the chain.
func (h *History) mayKeepBack(v *ledger.Valid) bool {
	o := v.Op()
	return h.Visits != nil && o.Author != h.own && (o.Body.Kind() == op.KindRows || v.Revises())
}

// visits asks the owner how many other rows showing an operation would visit. It is zero
// for one that could not be kept back.
func (h *History) visits(v *ledger.Valid, t turn, how Arrival) int {
	if !h.mayKeepBack(v) {
		return 0
	}
	isOverdue := v.Revises() && !t.live && h.isVouchedFor(how, t.sponsor)
	return h.Visits(*v, isOverdue)
}

func (h *History) keepBack(w *waiting) {
	c := &costly{waiting: w, sponsor: h.ledger.Roster().SponsorOf(w.op.Op())}
	h.window.costly = append(h.window.costly, c)
}

// costlyBefore finds a costly operation that must be in the log before o can be judged: a
// parent, or one on the same chain, which o would fork. A proof counts as on the chain that it
// accuses too, since the ledger makes the same proof when that chain gains a fifth branch.
// So must a barrier whose mark o fits, or what the two do together would be foreseen for neither.
func (h *History) costlyBefore(o *op.Op, parents []Index) *costly {
	for _, c := range h.window.costly {
		other := c.op.Op()
		isOfChain := chainOf(other) == chainOf(o) || other.Accuses(o) || o.Accuses(other)
		_, isMarked := slices.BinarySearchFunc(op.MarksOf(other.Body), o.Mark(), op.Mark.Compare)
		if isOfChain || isMarked || slices.Contains(parents, c.index) {
			return c
		}
	}
	return nil
}

// NextCostly returns the costly operation that should be shown next, if there is any. That
// is one that is no longer wanted, or else the oldest of the highest rank. So a thief's
// revocation waits for none of the thief's.
func (h *History) NextCostly() (next Costly, found bool) {
	window := &h.window
	if len(window.costly) == 0 {
		return Costly{}, false
	}
	for _, c := range window.costly {
		if !h.ledger.Wanted(c.op.Op()) && !c.valid.Suspends() { // A cancelled branch suspends all the same.
			return Costly{Valid: c.valid, Urgent: true}, true
		}
	}
	c := slices.MinFunc(window.costly, func(a, b *costly) int { return cmp.Compare(a.sponsor.Rank, b.sponsor.Rank) })
	hurried := c.hurried || c.index <= max(h.timing.hurried, h.timing.pressed)
	return Costly{Valid: c.valid, Wanted: true, Urgent: c.awaited || hurried || !c.sponsor.Limited}, true
}

// StageCostly appends a costly operation to the log with its ancestors, unless that has
// been done. Took is how long its work took. No save may be under way.
func (h *History) StageCostly(now time.Time, id op.ID, took time.Duration) error {
	at := slices.IndexFunc(h.window.costly, func(c *costly) bool { return c.ID == id })
	if at < 0 {
		return nil
	}
	c := h.window.costly[at]
	h.window.costly = slices.Delete(h.window.costly, at, at+1)
	if countsAgainst(c.sponsor, c.op.Op()) {
		h.shares.charge(now, accountOf(c.sponsor, limit.CostlyRows), limit.CostlyRest*took)
	}
	h.window.release(c.waiting)
	h.choose(c.index)
	_, err := h.stageChosen(math.MaxInt32)
	return err
}
