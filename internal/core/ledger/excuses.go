package ledger

import (
	"cmp"
	"maps"
	"slices"
	"strings"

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
// The type bars judges by the used grants alone, which no revocation changes. Standby grants are asked about only for
// the writes that it bars. This file finds those, as the verdicts on grants change.

// excuses says which barred writes their authors' standby grants permit. It is immutable.
type excuses struct {
	barred      bitmap.Set // the bars.all from which it was worked out
	activations int        // how many times a policy change had then come into force in a partition
	disarmed    versionSet // the changes that were disarmed then
	chains      map[oplog.Author]barredChain

	left bitmap.Set // the barred writes that are not excused
	open bitmap.Set // the barred writes whose authors hold several roles or scopes, so that a withdrawal may excuse them
}

// A barredChain is one chain's part of excuses.
type barredChain struct {
	barred   []Pos // ascending
	isOpen   bool
	standbys map[schema.Need][]standby // by the need that they meet, which for a scope of * is listed under that alone
	makers   []Pos                     // of the standbys
	grounds  grounds
}

// A standby is all that matters of a grant which a write has not used, as it meets one need.
type standby struct {
	need     schema.Need // with no identity
	identity op.Key      // that the grant gives its holder
	past     versionSet  // of the operation that made it
	reach    authority.Reach
}

// grounds is what the verdicts on a chain's barred writes rest on. A thief can make thousands of
// grants, one at a time, and the writes are read again only for one that bears on these.
type grounds struct {
	relied map[standby]bool     // the standbys that have met a need
	wanted map[schema.Need]bool // the needs that a policy has asked about, and that no standby met
}

// clone returns a copy that may be added to.
func (g grounds) clone() grounds {
	c := grounds{map[standby]bool{}, map[schema.Need]bool{}}
	maps.Copy(c.relied, g.relied)
	maps.Copy(c.wanted, g.wanted)
	return c
}

// hasShifted reports whether a verdict may differ from what it was under the chain's earlier standbys.
func (c *barredChain) hasShifted(earlier map[schema.Need][]standby) bool {
	present := map[standby]bool{}
	for g := range c.grounds.relied {
		if !present[g] {
			for _, fellow := range c.standbys[g.need] {
				present[fellow] = true
			}
		}
		if !present[g] {
			return true
		}
	}
	for need := range c.grounds.wanted {
		if !slices.Equal(c.standbys[need], earlier[need]) {
			return true
		}
	}
	return false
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
	barsChanged := activations != x.activations || j.disarmed != x.disarmed
	if bitmap.Same(x.barred, j.all) && (len(x.chains) == 0 || !grantsChanged && !barsChanged) {
		x.activations, x.disarmed = activations, j.disarmed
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
		c := before
		if _, isKnown := x.chains[chain]; !isKnown || grantsChanged || barsChanged {
			c = j.withStandbys(before.barred, chain, state)
			c.grounds = before.grounds
			// Writes are not read while there is no standby, so they have no grounds then.
			isFirst := len(before.standbys) == 0 && len(c.standbys) > 0
			if c.isOpen != before.isOpen || c.isOpen && (barsChanged || isFirst || c.hasShifted(before.standbys)) {
				due, c.grounds = c.barred, grounds{}
			}
		}
		for _, p := range due {
			left.Put(p, true)
			open.Put(p, c.isOpen)
		}
		if len(c.standbys) > 0 && len(due) > 0 {
			c.grounds = c.grounds.clone()
			for w := range j.writes(slices.Values(due)) {
				left.Put(w.pos, len(j.objectors(w, c, state.Reaches)) > 0)
			}
		}
		chains[chain] = c
	}
	return excuses{j.all, activations, j.disarmed, chains, left.Set(), open.Set()}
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
	c.standbys = map[schema.Need][]standby{}
	listed := map[standby]bool{}
	for _, g := range grants {
		past := s.versions(s.log.Entry(g.ID.Pos()).Mark)
		if s.schemas.hasAll(past) {
			continue
		}
		reach := state.Reach(g.ID, authority.Chain(chain))
		inScope, inAny := schema.Need{Role: g.Role, Scope: g.Scope}, schema.Need{Role: g.Role, InAnyScope: true}
		for _, next := range []standby{{inScope, g.Identity(g.Key), past, reach}, {inAny, g.Identity(g.Key), past, reach}} {
			if !listed[next] {
				listed[next] = true
				c.standbys[next.need], c.makers = append(c.standbys[next.need], next), append(c.makers, g.ID.Pos())
			}
		}
	}
	return c
}

// A reachTest reports whether a standby with some reach would leave an operation live.
type reachTest func(authority.Reach, authority.Op) bool

// objectorsTo is objectors, for a write that is barred now. It changes nothing.
func (r Roster) objectorsTo(p Pos) []*schemaOp {
	l := r.l
	j := policyJudge{source: &l.source, bars: l.now.bars}
	chain := l.now.excuses.chains[l.log.Entry(p).Author]
	chain.grounds = grounds{}.clone()
	for w := range j.writes(slices.Values([]Pos{p})) {
		return j.objectors(w, chain, l.authority.Reaches)
	}
	return nil
}

// objectors is the first concurrent policy change that forbids a write even with its chain's standbys. If there is none, the result is
// all the concurrent changes if they forbid the write together, and otherwise nil. It adds to the chain's grounds.
func (j *policyJudge) objectors(w write, c barredChain, reaches reachTest) []*schemaOp {
	s := j.source
	o := s.Op(w.pos)
	changes, together := j.armed(j.concurrent(w.pos, w.partition, w.past), w.past)
	for i, change := range changes {
		if !c.excuses(w, o, change.version.PermitsGiven, changes[i:i+1], reaches) {
			return changes[i : i+1]
		}
	}
	mayDiffer := len(changes) > 1 && s.schemas.concurrentPolicies
	if mayDiffer && !c.excuses(w, o, s.schemas.under(together).PermitsGiven, changes, reaches) {
		return changes
	}
	return nil
}

// A permissionGiven is the PermitsGiven of a version or of a catalog.
type permissionGiven func(*schema.Catalog, *op.Change, op.Key, []schema.Held, func(schema.Need) bool) bool

// excuses reports whether a write is permitted, given the standbys against some changes. It adds to the grounds.
func (c *barredChain) excuses(w write, o authority.Op, permits permissionGiven, changes []*schemaOp, reaches reachTest) bool {
	counts := func(g standby) bool {
		isUnseen := func(change *schemaOp) bool { return !g.past.has(change.number) }
		return slices.ContainsFunc(changes, isUnseen) && reaches(g.reach, o)
	}
	var unmet []schema.Need
	answers := map[schema.Need]bool{}
	isListed := func(asked schema.Need) bool {
		need := asked
		need.Identity = op.Key{}
		isMet, known := answers[asked]
		if candidates := c.standbys[need]; !known && len(candidates) > 0 {
			at := slices.IndexFunc(candidates, func(g standby) bool { return cmp.Or(asked.Identity, g.identity) == g.identity && counts(g) })
			isMet = at >= 0
			answers[asked] = isMet
			if isMet {
				c.grounds.relied[candidates[at]] = true
			}
		}
		if !isMet {
			unmet = append(unmet, need)
		}
		return isMet
	}
	meets := func(need schema.Need) bool {
		return isListed(need) || !need.InAnyScope && isListed(schema.Need{Role: need.Role, Scope: schema.EveryScope, Identity: need.Identity})
	}
	for i := range w.rows {
		unmet = unmet[:0]
		isPermitted := permits(w.catalog, &w.rows[i], w.author, w.held, meets)
		// A permitted row's count too, since meeting one may lead its policy to a function that fails.
		for _, need := range unmet {
			if !c.grounds.wanted[need] {
				need.Scope = strings.Clone(need.Scope) // It may be part of the whole operation's bytes.
				c.grounds.wanted[need] = true
			}
		}
		if !isPermitted {
			return false
		}
	}
	return true
}

// barredForGood is the barred writes that no withdrawal is expected to bring back.
func (v *View) barredForGood() bitmap.Set { return v.bars.all.Minus(v.excuses.open) }
