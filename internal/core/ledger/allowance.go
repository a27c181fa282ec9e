package ledger

import (
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A grant that is made under an allowance is paid for at the price in its maker's catalog. A thief can
// leave a raise out of its past, and so pay the old price at any time. So a raise reaches such a grant
// only if it was paid for, or if the founders knew of the grant, which they show by listing its maker.

// allowance is what a grant may spend in a partition, under a catalog. IsPaid reports whether an
// operation uses a grant that has an allowance.
func (s *source) allowance(c *schema.Catalog, id authority.GrantID, role schema.RoleID, partition string, isPaid func(Pos) bool) uint64 {
	most, reached := c.Allowance(role, partition), c.FirstAllowance(role, partition)
	if reached == most {
		return most
	}
	maker := id.Pos()
	paidFor := s.versions(s.log.Entry(maker).Mark)
	for _, change := range s.schemas.all {
		raised := c.RaisedAllowance(change.version, role, partition)
		isThis := func(v *schema.Version) bool { return v.Op == change.version.Op }
		if raised <= reached || !slices.ContainsFunc(c.Versions(), isThis) {
			continue
		}
		if paidFor.has(change.number) || s.isSpared(maker, change.past) {
			reached = raised
		}
	}
	if reached < most && isPaid(maker) {
		return reached
	}
	return most
}

// allowanceOf is what a grant may spend in a partition, under a catalog.
func (l *Ledger) allowanceOf(c *schema.Catalog, g authority.Grant, partition string) uint64 {
	return l.source.allowance(c, g.ID, g.Role, partition, l.isPaid)
}

// AllowanceIn is what a grant may now spend in a partition.
func (r Roster) AllowanceIn(g Grant, partition string) uint64 {
	l := r.l
	made, _ := l.grant(g.Local)
	return l.allowanceOf(l.catalog(), made, partition)
}

func (l *Ledger) isPaid(p Pos) bool {
	return slices.ContainsFunc(l.cachedOp(p).Uses, func(id authority.GrantID) bool {
		g, _ := l.grant(id)
		return l.catalog().HasAllowance(g.Role)
	})
}

// Allowances tells what the grants of one View may spend. It is not safe for concurrent use.
type Allowances struct {
	view *View
	acts actCache
	paid map[Pos]bool
}

// Allowances returns one for the view.
func (v *View) Allowances() *Allowances { return &Allowances{view: v} }

// Of is what a grant of a role may spend in each group, or in all of a database without groups.
func (a *Allowances) Of(id authority.GrantID, role schema.RoleID) uint64 {
	if id.Pos() == 0 || id.Pos() > a.view.Len {
		return 0
	}
	return a.view.source.allowance(a.view.Catalog, id, role, schema.AnyGroup, a.isPaid)
}

func (a *Allowances) isPaid(p Pos) bool {
	paid, known := a.paid[p]
	if known {
		return paid
	}
	s := &a.view.source
	paid = slices.ContainsFunc(s.Op(p).Uses, func(id authority.GrantID) bool {
		g, _ := a.acts.grant(s, id)
		return s.schemas.latest.HasAllowance(g.Role)
	})
	if a.paid == nil {
		a.paid = map[Pos]bool{}
	}
	a.paid[p] = paid
	return paid
}

// awaitingRaise is the operations that a version must list, so that its raises reach every grant that is
// here, live or not. It leaves out those that a version in a set lists.
func (l *Ledger) awaitingRaise(v *schema.Version, listing versionSet) bitmap.Set {
	var makers bitmap.Editor
	for _, p := range l.log.ControlOps() {
		isPaidGrant := l.log.Entry(p).Kind == op.KindGrants && l.isPaid(p)
		if isPaidGrant && l.grantsRaisedRole(p, v) && !l.source.isSpared(p, listing) {
			makers.Put(p, true)
		}
	}
	return makers.Set()
}

// missedByRaise warns of the live grants that the schema change which has just been settled does not raise.
func (r Reviewer) missedByRaise(a *act) []string {
	l := r.l
	all := l.source.schemas.all
	change := all[len(all)-1]
	if a.Kind != op.KindSchema || !change.version.RaisesAllowance() {
		return nil
	}
	missed := l.awaitingRaise(change.version, change.past).Minus(l.now.Cancelled).Len()
	if missed == 0 {
		return nil
	}
	return []string{fmt.Sprintf("it was drafted without %d of the operations that have granted the role, and those grants keep their old allowance until you run the statement again", missed)}
}

// grantsRaisedRole reports whether the operation at p grants a role whose allowance a version raises.
func (l *Ledger) grantsRaisedRole(p Pos, v *schema.Version) bool {
	for index := range limit.Grants {
		g, made := l.grant(authority.GrantAt(p, index))
		if !made || l.catalog().RaisedAllowance(v, g.Role, schema.AnyGroup) > 0 {
			return made
		}
	}
	return false
}
