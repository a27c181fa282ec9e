package replica

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// checkCut refuses a revocation that does not choose its cut in exactly one way.
func checkCut(rev apitype.Revocation, now time.Time) error {
	ways := count(rev.Tips != nil, len(rev.KeepThrough) > 0, rev.KeepNone, !rev.Since.IsZero(), rev.KeepAll, rev.KeepLive, rev.KeepCancelled)
	switch {
	case ways == 0 && rev.KeepThrough != nil:
		return fmt.Errorf(`%w: "keep_through" names no operation; to keep nothing, give "keep_none": true`, ErrBadRequest)
	case ways == 0:
		return fmt.Errorf("%w: nothing was revoked; choose which of the key's work stays. If it was stolen, give since (a time), "+
			"keep_through (its last honest operation) or keep_none. If it is leaving and did no harm, give keep_all", ErrBadRequest)
	case ways > 1:
		return fmt.Errorf("%w: give only one of tips, keep_through, since, keep_none, keep_all, keep_live and keep_cancelled", ErrBadRequest)
	case rev.CancelUnordered && len(rev.KeepThrough) == 0:
		return fmt.Errorf("%w: cancel_unordered goes only with keep_through", ErrBadRequest)
	case rev.Since.After(now.Add(limit.ClientClockLead)):
		return fmt.Errorf("%w: %s has not come yet, so it would keep all that the key has done; check the time and its zone",
			ErrBadRequest, rev.Since.Format(time.RFC3339))
	}
	return nil
}

// keepOf puts a revocation's choice in the ledger's terms.
func (r *Replica) keepOf(rev apitype.Revocation) (keep author.Keep, err error) {
	keep = author.Keep{None: rev.KeepNone, Live: rev.KeepLive, CancelUnordered: rev.CancelUnordered, Partial: rev.Partial, Move: rev.Move, Scope: rev.Scope}
	if rev.Role != "" {
		role, isKnown := r.Ledger.Catalog().Role(rev.Role)
		if !isKnown {
			return keep, fmt.Errorf("%w: the schema has no role %.130q", ErrBadRequest, rev.Role)
		}
		keep.Role = r.Ledger.Catalog().RoleName(role)
	}
	switch {
	case len(rev.Tips) > 0:
		keep.Tips, err = r.Positions(rev.Tips)
	case rev.Tips != nil:
		keep.None = true
	case len(rev.KeepThrough) > 0:
		keep.Through, err = r.Positions(rev.KeepThrough)
	case !rev.Since.IsZero():
		keep.SinceMs = new(rev.Since.UnixMilli())
	case rev.KeepCancelled, rev.KeepAll && rev.Move: // A move is made for the sake of what the old cut has cancelled.
		keep.SinceMs = new(author.EndOfTime)
	}
	return keep, err
}

func (r *Replica) planRevocation(now time.Time, rev apitype.Revocation, only []op.GrantRef, by actor) (plan, error) {
	if err := checkCut(rev, now); err != nil {
		return plan{}, err
	}
	if rev.Move && by == byFounders {
		return plan{}, fmt.Errorf("%w: a proposal cannot move a cut; propose the new revocation, and then the withdrawal of the old one", ErrBadRequest)
	}
	keep, err := r.keepOf(rev)
	if err != nil {
		return plan{}, err
	}
	keep.Only = only
	var planned author.Plan
	if by == byFounders {
		planned, err = r.Author.PlanFoundersRevocation(rev.Key, keep)
	} else {
		planned, err = r.Author.PlanRevocation(r.Signer.Key(), rev.Key, keep)
	}
	p := plan{bodies: slices.Concat(bodiesOf(planned.Revocations), bodiesOf(planned.Withdrawals)), cut: &planned.Cut, warning: planned.Warning}
	if p.bystanders = planned.Bystanders; len(p.bystanders) > 0 {
		p.warning = strings.Trim(p.warning+"; "+describeLoss(p.bystanders), "; ")
	}
	unseen := slices.DeleteFunc(slices.Clone(p.bystanders), func(k op.Key) bool { return slices.Contains(rev.Bystanders, k) })
	if len(unseen) > 0 && !rev.CancelBystanders {
		p.unconfirmed = fmt.Errorf("%w: nothing was revoked, since %s. To keep that work, choose a cut that keeps the grant. "+
			"To cancel it, confirm a new dry run with its bystanders, or add cancel_bystanders (--yes)", schema.ErrConstraint, describeLoss(unseen))
	}
	if planned.Remaining > 0 {
		p.unfinished = fmt.Sprintf("the key has more grants than one proposal can end, and this leaves %d, live or cancelled; "+
			"after submitting it, propose again for as long as a proposal says so", planned.Remaining)
	} else if len(p.bodies) > 1 {
		p.unfinished = "the key has more grants than one proposal can name; those that this leaves out are revoked already, and keep their cuts"
	}
	return p, err
}

func describeLoss(bystanders []op.Key) string {
	return fmt.Sprintf("the cut also cancels work by %d other members, such as key %s, who have used a grant from beyond it", len(bystanders), bystanders[0].Short())
}

// watchReadmission returns a check, for once an action is staged, that moving a key's cut has given the key no live grant.
func (r *Replica) watchReadmission(rev *apitype.Revocation) func() error {
	if rev == nil || !rev.Move {
		return func() error { return nil }
	}
	desk := r.Ledger.Desk()
	wasLive := map[authority.GrantID]bool{}
	for _, g := range desk.LiveGrants(rev.Key) {
		wasLive[g.ID] = true
	}
	return func() error {
		desk.Settle()
		for _, g := range desk.LiveGrants(rev.Key) {
			if !wasLive[g.ID] {
				return fmt.Errorf("%w: nothing was changed, since that cut would make key %s %s in %q again. Move the cut of all its grants, with no role or scope, on a device that is above them all",
					schema.ErrConstraint, rev.Key.Short(), desk.Catalog().RoleName(g.Role), g.Scope)
			}
		}
		return desk.Err()
	}
}

// NamesEveryGrant reports whether a revocation's role and scope, if it has any, leave out none of its key's live grants.
func (r *Replica) NamesEveryGrant(rev *apitype.Revocation) bool {
	role, _ := r.Ledger.Catalog().Role(rev.Role)
	return !slices.ContainsFunc(r.Ledger.Roster().LiveGrants(rev.Key), func(g authority.Grant) bool {
		return rev.Role != "" && g.Role != role || rev.Scope != "" && g.Scope != rev.Scope
	})
}

func bodiesOf[B op.Body](bodies []B) []op.Body {
	return mapped(bodies, func(body B) op.Body { return body })
}

func (r *Replica) describeCut(planned plan) (*apitype.Cut, error) {
	proposed := planned.cut
	if proposed == nil {
		return nil, nil
	}
	c := &apitype.Cut{Tips: mapped(proposed.Tips, r.Log.ID), Disputed: []apitype.Entry{}, LastSyncMs: proposed.LatestMs, Bystanders: planned.bystanders}
	saved := &Snapshot{view: r.Ledger.View(), log: r.Log.Snapshot()}
	for _, p := range proposed.Disputed {
		e, err := saved.describe(p)
		if err != nil {
			return nil, err
		}
		c.Disputed = append(c.Disputed, e.Entry)
	}
	return c, nil
}

// A Dispute records that this device signed a cut by time, and that nobody had looked at the operations which it disputes.
// It is open while that revocation stands, so a move of the cut closes it, on whichever device that is made.
type Dispute struct {
	Revocation op.ID   `json:"revocation"`
	Key        op.Key  `json:"key"`
	SinceMs    int64   `json:"since_ms"`
	Ops        []op.ID `json:"ops"`
}

// noteDisputes makes a staged revocation's dispute durable, if it has one. That goes before the revocation's own save.
func (r *Replica) noteDisputes(rev *apitype.Revocation, cut *author.Cut, staged Pos) (err error) {
	if rev == nil || rev.Move || len(cut.Disputed) == 0 {
		return nil
	}
	next := r.choices
	next.Disputes = append(r.OpenDisputes(), Dispute{r.Log.ID(staged), rev.Key, rev.Since.UnixMilli(), mapped(cut.Disputed, r.Log.ID)})
	return r.saveChoices(next)
}

// OpenDisputes lists the disputes whose revocations stand.
func (r *Replica) OpenDisputes() []Dispute {
	view := r.Ledger.View()
	return slices.DeleteFunc(slices.Clone(r.choices.Disputes), func(d Dispute) bool {
		p := r.Log.Find(d.Revocation)
		return p == 0 || p > view.Len || view.Cancelled.Has(p) || view.Lapsed.Has(p)
	})
}

// DisputedBy lists the operations that a revocation by this device disputed.
func (r *Replica) DisputedBy(revocation op.ID) []op.ID {
	for _, d := range r.choices.Disputes {
		if d.Revocation == revocation {
			return d.Ops
		}
	}
	return nil
}
