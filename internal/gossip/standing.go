package gossip

import (
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// Whatever one honest replica has admitted must reach every other at full
// speed, because all its later writes descend from it. So floods are stopped
// before an honest replica builds on them: an operation is admitted only if it
// has standing, or is an ancestor of one that has. None of this is a verdict.
// A refusal is never stored, and never charged to the peer that relayed it.

type standing struct {
	accounts map[op.GrantRef]*account
	grants   buckets[grantLevel]
	vouched  buckets[[2]op.Key] // by voucher and forker
	restored buckets[op.Key]
	branches buckets[op.Key]
	trickle  buckets[op.Key]
	bare     buckets[op.Key]

	descents bucket
	carried  uint64 // operations ever admitted on another's account
	walked   int    // in this step, the operations in groups that were not afforded

	reconsider   bool // in this step, judge again what was refused
	reconsidered time.Time
}

// A grantLevel names the bucket for operations so many grants below this one.
type grantLevel struct {
	grant op.GrantRef
	level int
}

// An account is the buckets that operations under one grant are charged to.
// Finding those anew took an eighth of the time of a join.
type account struct {
	own    bucket
	above  []*bucket // in standing.grants, from level 1,
	sweeps int       // as of this many sweeps of those
}

// accountOf returns nil for the founders' grant, which has no limit.
func (g *Engine) accountOf(grant op.GrantRef) *account {
	st := &g.standing
	a := st.accounts[grant]
	if a != nil && a.sweeps == st.grants.sweeps {
		return a
	}
	chain := g.ledger.Chain(grant)
	if len(chain) == 0 {
		return nil
	}
	if a == nil {
		a = new(account)
		st.accounts = withRoom(st.accounts, func(a *account) bool { return a.own.idle(g.now) })
		st.accounts[grant] = a
	}
	a.above, a.sweeps = a.above[:0], st.grants.sweeps
	for level := 1; level < len(chain) && g.ledger.GrantScope(chain[level]) != "*"; level++ {
		a.above = append(a.above, st.grants.of(g.now, grantLevel{chain[level], level}))
	}
	return a
}

// hasStanding reports whether p may be admitted, and vouch, on its own account.
func (g *Engine) hasStanding(p *parcel) bool {
	o := p.op
	if o.ParentCount() == 0 {
		return true // a genesis; the ledger knows which one it wants
	}
	return g.ledger.Live(o) && (g.branchesOf(o.Author) <= limit.Branches || g.forkedHasStanding(p))
}

// afford charges voucher p for admitting group, which ends with p, or else
// reports false and charges nothing.
func (g *Engine) afford(p *parcel, group []*parcel) bool {
	if p.op.ParentCount() == 0 {
		return true
	}
	var charges []charge
	by := p.sponsor
	if by == nil {
		by = new(g.sponsorOf(p))
		charges = g.grantCharges(p, group, make([]charge, 0, 4))
		if g.branchesOf(by.key) > limit.MergedBranches {
			charges = append(charges, charge{g.standing.trickle.of(g.now, by.key), limit.TrickleOps, 1})
		}
	}
	for _, member := range group {
		by.meet(member.op.Author)
	}
	opened := g.revived(by.key, group)
	for _, b := range g.newBranches(group) {
		over := min(b.count, g.branchesOf(b.key)+b.count-limit.Branches)
		switch {
		case over <= 0:
		case b.key == by.key:
			opened += over
		case b.key == p.op.Author:
			// A rescue has come to the forker's own operations, and what covers them
			// may never follow. Our next write would then carry them in as a colluder's
			// does, and be held up everywhere. So they wait in memory while they can.
			if !by.crowded {
				return false
			}
			charges = append(charges, charge{g.standing.bare.of(g.now, b.key), limit.BareBranches, float64(over)})
		case b.key == g.Signer.Key() && len(g.tipsOf(b.key))+b.count <= limit.MergedBranches:
			// We have been restored, and our new branch waits until we can merge these.
		case !by.relayed:
			charges = append(charges, charge{g.standing.vouched.of(g.now, [2]op.Key{by.key, b.key}), limit.VouchedBranches, float64(over)})
		}
	}
	if opened > 0 {
		if p.from.peer != by.key {
			return false
		}
		charges = append(charges, g.openingCharge(by, opened))
	}
	for _, c := range charges {
		if !c.bucket.covers(g.now, c.rate, c.cost) {
			return false
		}
	}
	for _, c := range charges {
		c.bucket.spend(g.now, c.rate, c.cost)
	}
	return true
}

type charge struct {
	bucket *bucket
	rate   limit.Rate
	cost   float64
}

// A sponsor is the key that answers for a group of operations.
type sponsor struct {
	key   op.Key
	other op.Key // the first other author in the group
	// relayed is set by a second other author. The sponsor may then be an honest
	// replica that took a colluder's word, and must not be held up for it.
	relayed bool
	crowded bool // its rescue has no room to hold what cannot be afforded
	merges  bool // its operation gathers its own key's branches
}

func (g *Engine) sponsorOf(voucher *parcel) sponsor {
	return sponsor{key: voucher.op.Author, merges: g.mergesBranches(voucher)}
}

func (s *sponsor) meet(author op.Key) {
	switch {
	case author == s.key || author == s.other:
	case s.other == op.Key{}:
		s.other = author
	default:
		s.relayed = true
	}
}

// grantCharges charges p's grant and those above it in its group, so that
// minting puppet keys buys nothing. Ancestors under the same grants count too.
func (g *Engine) grantCharges(p *parcel, group []*parcel, charges []charge) []charge {
	if len(p.op.Uses) == 0 {
		return charges // There is only one proof for each grant.
	}
	a, first := g.accountOf(p.op.Uses[0]), len(charges)
	if a == nil {
		return charges
	}
	rate := limit.GrantOps
	charges = append(charges, charge{&a.own, rate, weight(p.op)})
	for _, b := range a.above {
		rate = limit.Rate{Burst: 4 * rate.Burst, PerSecond: 4 * rate.PerSecond}
		charges = append(charges, charge{b, rate, weight(p.op)})
	}
	if len(group) == 1 {
		return charges
	}
	own := g.ledger.Chain(p.op.Uses[0])
	for _, member := range group[:len(group)-1] {
		if len(member.op.Uses) == 0 {
			continue
		}
		chain := g.ledger.Chain(member.op.Uses[0])
		for level := range min(len(chain), len(own), 1+len(a.above)) {
			if chain[level] == own[level] {
				charges[first+level].cost += weight(member.op)
			}
		}
	}
	return charges
}

// weight is how many operations o counts as, so that large ones cannot fill a disk.
// A revocation names a grant in three bytes, and that becomes a row of about GrantOpBytes.
func weight(o *op.Op) float64 {
	r, _ := o.Body.(op.Revocation)
	return max(1, float64(len(o.Rest()))/limit.GrantOpBytes, float64(len(r.Grants)))
}
