package ledger

import (
	"fmt"
	"iter"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// A View is the verdicts on a saved prefix of the log. It is immutable, cheap
// to copy and safe on any goroutine. The zero View is that of an empty log.
type View struct {
	Len       Pos
	Catalog   *schema.Catalog // nil if Len is zero
	Cancelled bitmap.Set
	// Lapsed is the live operations that are not in force: see InForce.
	Lapsed        bitmap.Set
	AuthorityHash [32]byte // of the live grants
	// Generation changes when anything but row changes and merges is saved, and so
	// whenever a verdict flips. It starts afresh at each Open.
	Generation uint64

	verdicts *authority.Verdicts
	schemas  schemas
	jointly  bitmap.Set // barred by rival policy changes together
	forks    []Fork
}

var noVerdicts authority.Verdicts

func (v View) authority() *authority.Verdicts {
	if v.verdicts == nil {
		return &noVerdicts
	}
	return v.verdicts
}

// A Grant describes one grant. The founders' has no Key.
type Grant struct {
	Ref     op.GrantRef
	Number  uint32 // its place in View.Grants; the founders' is 0
	Pos     Pos    // of the operation that made it
	Key     op.Key
	Role    string // as the view's catalog names it
	Scope   string
	Granter op.Key
	Time    int64 // by the granter's clock
	Status  authority.Status
}

// A Revocation describes one revocation.
type Revocation struct {
	Op     op.ID
	Pos    Pos
	Author op.Key
	Time   int64 // by the author's clock
	Grants []Grant
	Cut    []op.ID
	Status authority.Status
}

func (v View) grant(g *authority.Grant) Grant {
	return Grant{
		Ref: g.Ref(), Number: g.Number, Pos: g.Act.Pos, Key: g.Key, Role: v.Catalog.RoleName(g.Role), Scope: g.Scope,
		Granter: g.Act.Author, Time: g.Act.Time, Status: v.authority().OfGrant(g),
	}
}

func (v View) revocation(a *authority.Act) Revocation {
	r := Revocation{Op: a.ID, Pos: a.Pos, Author: a.Author, Time: a.Time, Status: v.authority().OfRevocation(a)}
	for _, g := range a.Revokes {
		r.Grants = append(r.Grants, v.grant(g))
	}
	for _, tip := range a.Cut {
		r.Cut = append(r.Cut, tip.ID)
	}
	return r
}

// Grants yields every grant, the founders' first, in the log's order.
func (v View) Grants() iter.Seq[Grant] {
	return func(yield func(Grant) bool) {
		for _, g := range v.authority().Grants() {
			if !yield(v.grant(g)) {
				return
			}
		}
	}
}

// Revocations yields every revocation, in the log's order.
func (v View) Revocations() iter.Seq[Revocation] {
	return func(yield func(Revocation) bool) {
		for _, a := range v.authority().Acts() {
			if a.Kind == op.KindRevocation && !yield(v.revocation(a)) {
				return
			}
		}
	}
}

// Changes lists the grants and revocations that are new, or have another
// status, since an earlier view of the same log. It costs what it returns. A
// change of Catalog can also rename roles, which it does not report.
func (v View) Changes(since View) (grants []Grant, revocations []Revocation) {
	if v.verdicts == since.verdicts {
		return nil, nil
	}
	gs, rs := v.authority().Changes(since.authority())
	for _, g := range gs {
		grants = append(grants, v.grant(g))
	}
	for _, r := range rs {
		revocations = append(revocations, v.revocation(r))
	}
	return grants, revocations
}

// Forks lists the forked keys in order. Views return the same slice for as long
// as it is unchanged, and the caller must not modify it.
func (v View) Forks() []Fork { return v.forks }

// CatalogOf is the catalog that numbers the tables and columns of the row
// changes at p. It reads nothing unless the schema has been changed.
func (v View) CatalogOf(log *oplog.Reader, p Pos) (*schema.Catalog, error) {
	if len(v.schemas.all) <= 1 {
		return v.schemas.latest, nil
	}
	m := mark(log.Mark(p))
	b, err := authority.First(m.number()), log.Err()
	if err == nil && m&markGapped != 0 {
		var holder oplog.Record
		if holder, err = log.Read(m.holder(p)); err == nil {
			b, err = heldSet(holder)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("finding the schema of operation %d: %w", p, err)
	}
	return v.schemas.under(b), nil
}
