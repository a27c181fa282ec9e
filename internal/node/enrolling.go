package node

import (
	"context"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/enrol/invite"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// enrolling is the node as package enrol sees it.
type enrolling struct {
	*Node
	watched
}

func (e enrolling) Signer() *op.Signer { return e.replica.Signer }
func (e enrolling) DB() op.ID          { return e.db() }

func (e enrolling) Save(stage func(*replica.Replica) error) error {
	return e.save(func(time.Time) error { return stage(e.replica) })
}

func (e enrolling) StageAction(now time.Time, a replica.Action) (replica.Result, error) {
	return e.stageAction(now, a)
}

// HoldsEarlierGrants reports whether the replica would hold a grant that it had made for an offer in
// an earlier run. That may be in a group, of which the root says nothing. That holds for a hub too,
// since not every restore can be told from a restart. The caller holds the step's lock.
func (e enrolling) HoldsEarlierGrants(offer invite.Offer, key op.Key) bool {
	n := e.Node
	s, isAlone := n.readiness.get(), n.catchUp.isAlone
	if isWhole := s.waited && (s.caughtUp || isAlone) && !s.damaged; !isWhole || isAlone {
		return isWhole
	}
	for _, right := range offer.Rights {
		// The earlier run may have been the first release's, which made such a grant in its group.
		l := n.replica.Ledger
		isLocal := ledger.IsGroupRole(l.Catalog(), op.Grant{Key: key, Role: right.Role, Scope: right.Scope}) && l.HasGroup(right.Scope)
		if isLocal && l.Roster().MayHaveGrantsInGroups() && !n.groups.everSynced[right.Scope] {
			return false
		}
	}
	return true
}

func (e enrolling) Addrs() []string {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.mesh == nil {
		return nil
	}
	return e.mesh.Addrs()
}

// Expect is needed because a new device knows no other peer, and cannot go on until it has fetched its grant from this one.
func (e enrolling) Expect(k op.Key) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.mesh != nil {
		e.mesh.Expect(k)
	}
}

func (e enrolling) BeginJoin(enrolment invite.Enrolment, inviter op.Key) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.noteTickets(enrolment)
	e.beginJoin(enrolment.Op, enrolment.Scope, inviter)
}

// noteTickets has the device accept the grants that its tickets gave it. The caller holds the step's lock, or the node has not begun.
func (e enrolling) noteTickets(enrolments ...invite.Enrolment) {
	for _, enrolment := range enrolments {
		if enrolment.Key == e.key && e.replica.NoteTicket(enrolment.Op) {
			e.ticketScope = enrolment.Scope
		}
	}
}

// Accept lets the device use the grants that an operation has made for it.
func (n *Node) Accept(ctx context.Context, maker op.ID) error {
	return n.do(ctx, func(context.Context) error {
		defer n.alerts.expire()
		defer n.shown.AskAgain() // The grant may change what author() gives.
		return n.save(func(time.Time) error { return n.replica.Accept(maker) })
	})
}

func (n *Node) db() op.ID {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.replica.Ledger.DB()
}
