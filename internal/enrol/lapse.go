package enrol

import (
	"cmp"
	"slices"

	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/enrol/invite"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// A ticket that hands on a person's identity is void for good once the log has a revocation of one of that person's devices
// which the inviter did not know of, even if that has been withdrawn: the person may have been shut out or moved, or the ticket
// may be on a stolen device. Three kinds of revocation say no such thing, and leave the ticket alone:
//
//   - one that only moves a cut;
//   - one that ends none of the ticket's rights, on the very device that the ticket replaces or joins;
//   - for a replacement's ticket, one with which this inviter has replaced a device.

// A lapses judges an inviter's tickets by the log as it is at one moment.
type lapses struct {
	replica   *replica.Replica
	inviter   op.Key
	endings   []author.Ending
	replacing map[op.ID]bool // the revocations that went with the inviter's replacement tickets
}

// newLapses reads the log's revocations. Tickets is all that the book has.
func newLapses(r *replica.Replica, tickets []invite.Listing) (*lapses, error) {
	l := &lapses{replica: r, inviter: r.Signer.Key(), replacing: map[op.ID]bool{}}
	var err error
	l.endings, err = r.Author.Endings(l.inviter)
	for _, t := range tickets {
		if t.Replaces != (op.Key{}) && !t.IsAbandoned {
			l.noteReplacing(t)
		}
	}
	return l, err
}

// noteReplacing finds the revocations of a replacement, which are the first that the inviter saved for the lost key after the ticket.
func (l *lapses) noteReplacing(t invite.Listing) {
	var first *author.Ending
	isNamed := map[authority.GrantID]bool{} // One save names no grant twice, though two saves may share a millisecond.
	for _, e := range l.endings {
		if e.Key != t.Replaces || e.Revoker != l.inviter || wasKnown(t, e) {
			continue
		}
		if first = cmp.Or(first, &e); e.TimeMs != first.TimeMs || slices.ContainsFunc(e.Grants, func(g authority.Grant) bool { return isNamed[g.ID] }) {
			return
		}
		l.replacing[e.Op] = true
		for _, g := range e.Grants {
			isNamed[g.ID] = true
		}
	}
}

// wasKnown reports whether the log had a revocation when a ticket was issued. The tickets of earlier builds list none, and go by the time.
func wasKnown(t invite.Listing, e author.Ending) bool {
	if t.Revocations == nil {
		return e.ReceivedMs < t.Issued.UnixMilli()
	}
	return slices.Contains(t.Revocations, e.Op)
}

// revocationsOf lists those of the person whose identity an offer hands on. The list is never nil.
func (l *lapses) revocationsOf(o invite.Offer) []op.ID {
	person, ids := l.replica.Author.IdentityFor(l.inviter, o.Predecessor()), []op.ID{}
	for _, e := range l.endings {
		if e.Person == person {
			ids = append(ids, e.Op)
		}
	}
	return ids
}

// hasLapsed reports whether a ticket that hands on an identity must never let anyone in.
func (l *lapses) hasLapsed(t invite.Listing) bool {
	person, rights := l.replica.Author.IdentityFor(l.inviter, t.Predecessor()), l.rightsOf(t.Offer)
	voids := func(e author.Ending) bool {
		switch {
		case e.Person != person || e.IsRecut || wasKnown(t, e):
			return false
		case t.Replaces != (op.Key{}) && l.replacing[e.Op]:
			return false
		case e.Key == t.Predecessor():
			return slices.ContainsFunc(e.Grants, func(g authority.Grant) bool { return slices.Contains(rights, g.Right()) })
		}
		return true
	}
	return slices.ContainsFunc(l.endings, voids) || l.hasFirstLostARight(t.Offer)
}

// hasFirstLostARight is for the first device of a ticket for a further one. Its grant may have fallen with its granter's.
func (l *lapses) hasFirstLostARight(o invite.Offer) bool {
	if o.Beside == (op.Key{}) {
		return false
	}
	held := l.replica.Ledger.Roster().LiveGrants(o.Beside)
	return slices.ContainsFunc(l.rightsOf(o), func(right schema.Held) bool {
		return !slices.ContainsFunc(held, func(g authority.Grant) bool { return g.Right() == right })
	})
}

func (l *lapses) rightsOf(o invite.Offer) (rights []schema.Held) {
	for _, right := range o.Rights {
		role, _ := l.replica.Ledger.Catalog().Role(right.Role)
		rights = append(rights, schema.Held{Role: role, Scope: right.Scope})
	}
	return rights
}

// lapsedAmong lists the ids of the tickets that have lapsed, of those that pass a test. Tickets is all that the book has.
func lapsedAmong(r *replica.Replica, tickets []invite.Listing, test func(invite.Listing) bool) (lapsed []op.ID, _ error) {
	mayLapse := func(t invite.Listing) bool { return t.Predecessor() != op.Key{} && test(t) }
	if !slices.ContainsFunc(tickets, mayLapse) {
		return nil, nil
	}
	l, err := newLapses(r, tickets)
	for _, t := range tickets {
		if mayLapse(t) && l.hasLapsed(t) {
			lapsed = append(lapsed, t.ID)
		}
	}
	return lapsed, cmp.Or(err, r.Log.Err())
}
