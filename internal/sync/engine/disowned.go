package engine

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/history"
)

// A former member may read only to where it last ceased to be a member. If it has got the lifting of that revocation
// elsewhere, and not the revocation that took over, its own log goes on calling it a member. All that it
// then has is its peers' word. That may be a lie, so it stops nothing, and only a person can act on it.

// A Disowning is a member's word that this device has been revoked, which the device's own log does not bear out.
type Disowning struct {
	By     op.Key
	Reason string // the peer's
}

// Disowned returns the disowning that stands, or nil. It is safe on any goroutine.
func (e *Engine) Disowned() *Disowning { return e.disowned.Load() }

// reviewDisowning takes in a member's list that has been read to its end. A disowning stands until its
// author lets the device read, or has gone and another member does, or the device's log agrees.
func (l *link) reviewDisowning() {
	e := l.engine
	standing := e.disowned.Load()
	if standing != nil && !e.own.member {
		e.disowned.Store(nil)
	}
	isUnchanged := (standing == nil) == (l.refusal == "")
	view := l.list.View()
	if isUnchanged || view == nil || !l.list.CaughtUp() || !l.permit.member || !e.own.member || l.inquiry != notInquiring {
		return
	}
	if standing != nil {
		isAuthor := func(other *link) bool { return other.peer.Key == standing.By }
		if isAuthor(l) || !slices.ContainsFunc(e.links, isAuthor) {
			e.disowned.Store(nil)
		}
		return
	}
	// A list also ends early at a raise, at the sender's own grant if it lacks ours, and at the loss of a group that the device knows it has lost.
	isExplained := l.refusal == ledger.ErrUpgradeNeeded.Error() || l.refusal == history.ReasonUnheld || !covers(e.own.scope, view.Scope())
	hasJudgedAll := e.history.Saved() == e.history.Len() && e.history.Generation() == e.generation
	if !isExplained && hasJudgedAll {
		e.disowned.Store(&Disowning{l.peer.Key, l.refusal})
		e.config.Logger.Warn("a peer says that this device has been revoked, though its own log does not", "peer", l.peer.Key.Short(), "reason", l.refusal)
	}
}
