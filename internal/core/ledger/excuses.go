package ledger

import (
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// A write uses its author's oldest grants that suffice, since a later one may be a thief's. A concurrent policy
// change may ask for a role that only the later one gives. So the change also counts the author's standby grants:
// those that were made without knowledge of it, and that would leave the write live if it had used them.
//
// The type bars judges by the used grants alone, which no revocation changes. More grants never allow less, so only
// the writes that it bars can be excused by a standby grant. This file finds those, as the verdicts on grants change.

// excuses says which barred writes their authors' standby grants permit. It is immutable.
type excuses struct {
	barred      bitmap.Set // the bars.all from which it was worked out
	activations int        // how many times a policy change had then come into force in a partition
	chains      map[oplog.Author]barredChain

	left bitmap.Set // the barred writes that are not excused
	open bitmap.Set // the barred writes whose authors hold several roles or scopes, so that a withdrawal may excuse them
}

// A barredChain is one chain's part of excuses.
type barredChain struct {
	barred   []Pos // ascending
	isOpen   bool
	standbys []standby
	makers   []Pos // of the standbys
}

// A standby is all that matters of a grant which a write has not used.
type standby struct {
	schema.Held
	past  versionSet // of the operation that made it
	reach authority.Reach
}

func (b *bars) activations() (count int) {
	for _, bar := range b.by {
		count += len(bar.since)
	}
	return count
}

// holders returns a test for the keys that have barred writes.
func (x *excuses) holders(s *source) func(op.Key) bool {
	keys := map[op.Key]bool{}
	for chain := range x.chains {
		keys[s.log.KeyOf(chain)] = true
	}
	return func(k op.Key) bool { return keys[k] }
}

// revised brings the excuses up to a judge's bars and a settled state. Unless grantsChanged is set,
// the state's grants and revocations are those from which they were worked out.
func (x excuses) revised(j *policyJudge, state *authority.State, grantsChanged bool) excuses {
	activations := j.activations()
	barsChanged := activations != x.activations
	if bitmap.Same(x.barred, j.all) && (len(x.chains) == 0 || !grantsChanged && !barsChanged) {
		x.activations = activations
		return x
	}
	added, removed := bitmap.Diff(x.barred, j.all)
	if len(removed) > 0 {
		return excuses{}.revised(j, state, true)
	}
	newcomers := j.byChain(added)
	chains := map[oplog.Author]barredChain{}
	maps.Copy(chains, x.chains)
	for chain, ps := range newcomers {
		c := chains[chain]
		c.barred = slices.Concat(c.barred, ps)
		slices.Sort(c.barred)
		chains[chain] = c
	}
	left, open := x.left.Edit(), x.open.Edit()
	for _, chain := range slices.Sorted(maps.Keys(chains)) {
		before, due := chains[chain], newcomers[chain]
		if len(due) == 0 && !grantsChanged && !barsChanged {
			continue
		}
		c := j.withStandbys(before.barred, chain, state)
		chains[chain] = c
		if c.isOpen != before.isOpen || c.isOpen && (barsChanged || !slices.Equal(c.standbys, before.standbys)) {
			due = c.barred
		}
		for _, p := range due {
			left.Put(p, true)
			open.Put(p, c.isOpen)
		}
		if len(c.standbys) == 0 {
			continue
		}
		for w := range j.writes(slices.Values(due)) {
			left.Put(w.pos, !j.isExcused(w, c.standbys, state))
		}
	}
	return excuses{j.all, activations, chains, left.Set(), open.Set()}
}

// byChain groups some ascending writes. A forecast may have positions that were staged and never saved, which it leaves out.
func (j *policyJudge) byChain(ps []Pos) map[oplog.Author][]Pos {
	chains := map[oplog.Author][]Pos{}
	for p, e := range j.source.entries(slices.Values(through(ps, j.source.length))) {
		if e.Kind == op.KindRows {
			chains[e.Author] = append(chains[e.Author], p)
		}
	}
	return chains
}

// withStandbys describes a chain that has some barred writes.
func (j *policyJudge) withStandbys(barred []Pos, chain oplog.Author, state *authority.State) barredChain {
	s, c := j.source, barredChain{barred: barred}
	partition := s.log.PartitionOf(chain)
	grants := slices.DeleteFunc(state.MadeGrants(s.log.KeyOf(chain)), func(g authority.Grant) bool {
		return !g.WorksIn(partition) || s.unseen.Has(g.ID.Pos())
	})
	c.isOpen = slices.ContainsFunc(grants, func(g authority.Grant) bool { return g.Held != grants[0].Held })
	if !c.isOpen {
		return c
	}
	listed := map[standby]bool{}
	for _, g := range grants {
		next := standby{g.Held, s.versions(s.log.Entry(g.ID.Pos()).Mark), state.Reach(g.ID, authority.Chain(chain))}
		if !listed[next] && !s.schemas.hasAll(next.past) {
			listed[next] = true
			c.standbys, c.makers = append(c.standbys, next), append(c.makers, g.ID.Pos())
		}
	}
	return c
}

// isExcused reports whether the changes that are concurrent with a write permit it, each alone and all together, given some standby grants.
func (j *policyJudge) isExcused(w write, standbys []standby, state *authority.State) bool {
	s := j.source
	o, used := s.Op(w.pos), slices.Clip(w.held)
	standbys = slices.DeleteFunc(slices.Clone(standbys), func(g standby) bool {
		return slices.Contains(used, g.Held) || !state.Reaches(g.reach, o)
	})
	isPermitted := func(permits permission, changes ...*schemaOp) bool {
		w.held = used
		for _, g := range standbys {
			if slices.ContainsFunc(changes, func(c *schemaOp) bool { return !g.past.has(c.number) }) {
				w.held = append(w.held, g.Held)
			}
		}
		return w.isPermitted(permits)
	}
	if len(standbys) == 0 {
		return false
	}
	changes, together := j.concurrent(w.pos, w.partition, w.past), w.past
	for _, c := range changes {
		if !isPermitted(c.version.Permits, c) {
			return false
		}
		together = together.union(c.past)
	}
	mayDiffer := len(changes) > 1 && s.schemas.concurrentPolicies
	return !mayDiffer || isPermitted(s.schemas.under(together).Permits, changes...)
}

// barredForGood is the barred writes that no withdrawal is expected to bring back.
func (v *View) barredForGood() bitmap.Set { return v.bars.all.Minus(v.excuses.open) }
