package ledger

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// A View is the verdicts on a saved prefix of the log. It is immutable, cheap to copy and
// safe on any goroutine. The zero View is that of an empty log.
//
// It reads grants and revocations from the log when they are asked for. If that fails, it
// yields too few, and the log's Err says why.
type View struct {
	Len       Pos
	Catalog   *schema.Catalog // nil if Len is zero
	Cancelled bitmap.Set
	// Lapsed is the live operations that are not in force: see InForce.
	Lapsed bitmap.Set
	// Leftover is the operations that are outside their partitions' histories.
	Leftover      bitmap.Set
	AuthorityHash [32]byte // of the live grants and proofs of all partitions
	// Generation changes when anything but row changes and merges is saved, and
	// whenever a verdict changes. It starts afresh at each Open.
	Generation uint64
	// Following is the groups whose rows the device shows. It bears on no verdict.
	Following Following

	source     source
	controlOps []Pos // the acts, ascending; there may be more than Len allows
	verdicts   authority.Verdicts
	bars       bars
	excuses    excuses
	barred     bitmap.Set // the writes that policy changes cancel, as Cancelled has them
	costs      *viewCosts // nil if nothing has ever been cancelled
	history    history
	forks      forkList

	// In a past view, these are the operations outside at, and the barriers outside from.
	absent, hidden bitmap.Set

	changes uint64 // the authority's count of them
}

// setVerdicts takes a settled state's verdicts and a judge's bars. Unless grantsChanged is set,
// the state's grants and revocations are those that the view had.
func (v *View) setVerdicts(verdicts authority.Verdicts, state *authority.State, j *policyJudge, grantsChanged bool) {
	x := v.excuses.revised(j, state, grantsChanged)
	barred := x.left
	if !bitmap.Same(verdicts.Cancelled, v.verdicts.Cancelled) || !bitmap.Same(barred, v.barred) {
		v.Cancelled, v.costs = verdicts.Cancelled.Union(barred), new(viewCosts)
	}
	v.verdicts, v.bars, v.excuses, v.barred = verdicts, j.bars, x, barred
	v.Lapsed, v.AuthorityHash = verdicts.Lapsed, verdicts.Hash()
}

// AuthorityHashOf is the authority hash of some partitions.
func (v View) AuthorityHashOf(partitions ...string) [32]byte { return v.verdicts.HashOf(partitions...) }

// Rules is the highest rules number that the view holds, or zero if it is empty.
func (v View) Rules() uint32 {
	if v.Catalog == nil {
		return 0
	}
	return v.Catalog.Rules()
}

// UpgradeNeeded reports whether the view holds a raise to rules that this build lacks.
func (v View) UpgradeNeeded() bool { return v.Rules() > limit.Rules }

// InForce reports whether the operation at p has its effect. It must be live.
// A revocation must also stand, and a proof's grant must not have been revoked.
func (v View) InForce(p Pos) bool { return !v.Cancelled.Has(p) && !v.Lapsed.Has(p) }

// IsFounders reports whether an operation uses the founders' grant.
func (v View) IsFounders(p Pos) bool { return slices.Contains(v.source.Op(p).Uses, authority.Founders) }

// GrantsUsedBy describes the grants that the operation at p uses.
func (v View) GrantsUsedBy(p Pos) (used []Grant) {
	var acts actCache
	for _, id := range v.source.Op(p).Uses {
		used = append(used, v.grantAt(id, &acts))
	}
	return used
}

// A Grant describes one grant. The founders' has no Key.
type Grant struct {
	Ref       op.GrantRef
	Local     authority.GrantID // its name in this log
	Key       op.Key
	As        op.Key // the identity that it hands on, or zero
	Role      string // as the view's catalog names it
	Scope     string
	Partition string // in which it was made
	Allowance uint64 // in each group, or in all of a database without groups; schema.Unlimited if it has none
	Granter   op.Key
	Time      int64 // by the granter's clock
	Status    authority.Status
}

// A Revocation describes one revocation.
type Revocation struct {
	Op     op.ID
	Pos    Pos
	Author op.Key
	Grants []Grant
	Status authority.Status
}

// madeStatus is Live for an act that is in the view and not cancelled.
func (v *View) madeStatus(p Pos) authority.Status {
	switch {
	case p > v.Len || v.absent.Has(p):
		return authority.Absent
	case v.verdicts.Cancelled.Has(p):
		return authority.Cancelled
	}
	return authority.Live
}

func (v *View) grantStatus(id authority.GrantID) authority.Status {
	status := v.madeStatus(id.Pos())
	if status == authority.Live && v.verdicts.IsRevoked(id) {
		return authority.Revoked
	}
	return status
}

func (v *View) revocationStatus(p Pos) authority.Status {
	switch status := v.madeStatus(p); {
	case v.hidden.Has(p):
		return authority.Absent
	case status == authority.Live && v.verdicts.Lapsed.Has(p):
		return authority.Withdrawn
	default:
		return status
	}
}

// stands is true of a standing revocation, even if it is absent from a past view.
func (v *View) stands(p Pos) bool {
	return p <= v.Len && !v.verdicts.Cancelled.Has(p) && !v.verdicts.Lapsed.Has(p)
}

func (v *View) grantAt(id authority.GrantID, acts *actCache) Grant {
	maker := acts.act(&v.source, id.Pos())
	if id.Index() >= len(maker.Makes) {
		return v.describeGrant(foundersGrant, maker)
	}
	return v.describeGrant(maker.Makes[id.Index()], maker)
}

func (v *View) describeGrant(g authority.Grant, maker *act) Grant {
	return Grant{
		Ref: op.GrantRef{Op: maker.ID, Index: uint32(g.ID.Index())}, Local: g.ID,
		Key: g.Key, As: g.As, Role: v.Catalog.RoleName(g.Role), Scope: g.Scope, Partition: g.Partition,
		Allowance: v.source.allowance(v.Catalog, g.ID, g.Role, schema.AnyGroup, maker.isPaid(v)),
		Granter:   maker.author, Time: maker.time, Status: v.grantStatus(g.ID),
	}
}

// isPaid returns a test of whether the act uses a grant that has an allowance. The act keeps the answer, since it may make thousands of grants.
func (a *act) isPaid(v *View) func(Pos) bool {
	return func(p Pos) bool {
		if a.paid == nil {
			a.paid = new(v.Allowances().isPaid(p))
		}
		return *a.paid
	}
}

func (v *View) describeRevocation(a *act, acts *actCache) Revocation {
	r := Revocation{Op: a.ID, Pos: a.Pos, Author: a.author, Status: v.revocationStatus(a.Pos)}
	for _, id := range revokedBy(a) {
		r.Grants = append(r.Grants, v.grantAt(id, acts))
	}
	slices.SortFunc(r.Grants, func(a, b Grant) int { return a.Ref.Compare(b.Ref) })
	return r
}

// Grants yields every grant that is not cancelled, the founders' first, in the log's order.
func (v View) Grants() iter.Seq[Grant] { return v.ChangedGrants(View{}) }

// ChangedGrants yields the grants whose status is not what it was in an earlier view of the
// same log. It leaves out those that are cancelled or absent in both, and costs what it
// yields. A change of Catalog can also rename roles and raise allowances, which it does not
// report.
func (v View) ChangedGrants(since View) iter.Seq[Grant] {
	return func(yield func(Grant) bool) {
		changed := v.changedActs(&since)
		remade := func(p Pos) bool { return v.madeStatus(p).IsListed() != since.madeStatus(p).IsListed() }
		for a := range v.acts(changed, remade, op.KindGenesis, op.KindGrants) {
			made := a.Makes
			if a.Kind == op.KindGenesis {
				made = []authority.Grant{foundersGrant}
			}
			for _, g := range made {
				if !yield(v.describeGrant(g, a)) {
					return
				}
			}
		}
		if since.Len == 0 {
			return
		}
		v.toggledGrants(&since)(yield)
	}
}

// toggledGrants yields the grants that are live in one view and revoked in the other.
func (v *View) toggledGrants(since *View) iter.Seq[Grant] {
	return func(yield func(Grant) bool) {
		var acts actCache
		ids := v.verdicts.RevokedInOne(since.verdicts)
		slices.Sort(ids)
		for _, id := range slices.Compact(ids) {
			before, after := since.grantStatus(id), v.grantStatus(id)
			if before != after && before.IsListed() && after.IsListed() && !yield(v.grantAt(id, &acts)) {
				return
			}
		}
	}
}

// ChangedRevocations is ChangedGrants for revocations.
func (v View) ChangedRevocations(since View) iter.Seq[Revocation] {
	return func(yield func(Revocation) bool) {
		differs := func(p Pos) bool {
			before, after := since.revocationStatus(p), v.revocationStatus(p)
			return before != after && (before.IsListed() || after.IsListed())
		}
		var acts actCache
		for a := range v.acts(v.changedActs(&since), differs, op.KindRevocation) {
			if !yield(v.describeRevocation(a, &acts)) {
				return
			}
		}
	}
}

// changedActs lists, ascending, the acts that are new, or may have another status.
func (v *View) changedActs(since *View) []Pos {
	acts := through(v.controlOps, v.Len)
	old := through(acts, since.Len)
	var changed []Pos
	for _, sets := range [][2]bitmap.Set{
		{since.verdicts.Cancelled, v.verdicts.Cancelled}, {since.verdicts.Lapsed, v.verdicts.Lapsed}, {since.absent, v.absent}, {since.hidden, v.hidden},
	} {
		if len(old) == 0 || bitmap.Same(sets[0], sets[1]) {
			continue
		}
		added, removed := bitmap.Diff(sets[0], sets[1])
		for _, p := range append(added, removed...) {
			if _, isAct := slices.BinarySearch(old, p); isAct {
				changed = append(changed, p)
			}
		}
	}
	slices.Sort(changed)
	return append(slices.Compact(changed), acts[len(old):]...)
}

// acts reads those of some ascending acts that pass a test, and are of one of some kinds.
func (v *View) acts(ps []Pos, test func(Pos) bool, kinds ...op.Kind) iter.Seq[*act] {
	return func(yield func(*act) bool) {
		if len(ps) == 0 {
			return
		}
		s := &v.source
		passed := slices.DeleteFunc(slices.Clone(ps), func(p Pos) bool { return !test(p) })
		ofKind := func(yield func(Pos) bool) {
			for p, e := range s.entries(slices.Values(passed)) {
				if slices.Contains(kinds, e.Kind) && !yield(p) {
					return
				}
			}
		}
		for p, record := range s.records(ofKind) {
			if !yield(s.decodeAct(p, &record)) {
				return
			}
		}
	}
}

// CatalogOf is the catalog that numbers the tables and columns of the row
// changes at p. It reads nothing unless the schema has been changed.
func (v View) CatalogOf(log *oplog.Reader, p Pos) (*schema.Catalog, error) {
	schemas := &v.source.schemas
	if len(schemas.all) <= 1 {
		return schemas.latest, nil
	}
	e := log.Entry(p)
	versions := v.source.versions(e.Mark)
	if e.Kind == op.KindSchema {
		if i, isHeld := slices.BinarySearchFunc(schemas.all, p, func(s *schemaOp, p Pos) int { return cmp.Compare(s.pos, p) }); isHeld {
			versions = schemas.all[i].past
		}
	}
	if err := log.Err(); err != nil {
		return nil, fmt.Errorf("finding the schema of operation %d: %w", p, err)
	}
	return schemas.under(versions), nil
}
