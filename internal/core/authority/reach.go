package authority

import (
	"cmp"
	"iter"
	"slices"
	"sort"
	"strings"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// An ending is a standing revocation as it bears on one key. A schema change has one too,
// without grants, for the sake of its marks.
type ending struct {
	by        Pos
	partition string
	grants    []GrantID
	cut       []Pos
	marks     []op.Mark // ascending
}

// A reach is the operations of one chain that a grant allows. It is closed under prev
// links, and has a fixed size however many revocations went into it: what several spare
// in common has no more branches than what any one of them does.
type reach struct {
	all     bool
	through uint32                 // It has every operation up to this seq, for which a mark waits,
	tips    [limit.KeyBranches]Pos // and these, with all before them. Zeros fill it up.

	// keptBy is set for a suspended grant whose revocations all wait for marks. Waiting
	// lifts no suspension, so an operation also needs one of these to keep it. What they keep
	// changes when a mark comes, and putArrival then replaces the trie, so the reach differs too.
	keptBy grantEndings
}

type reachKey struct {
	endings   *trie[*ending]
	partition string
}

type knownReach struct {
	reach
	known bool
}

// reach is what a grant allows on a chain.
func (s *State) reach(g GrantID, c Chain) reach {
	if !s.isMade(g) {
		return reach{}
	}
	return s.reachIfMade(g, c)
}

func (s *State) reachIfMade(g GrantID, c Chain) reach {
	endings, proofs := s.endingsOf(g), s.proofs.get(g)
	if endings.isEmpty() && proofs == nil {
		return reach{all: true}
	}
	partition := s.log.Partition(c)
	suspended := s.proof(g, partition).enacted
	if endings.isEmpty() || suspended && endings.own == nil {
		return reach{all: !suspended}
	}
	r := s.sparedByAll(endings, c, partition)
	if suspended && r.through > 0 {
		r.keptBy = endings
	}
	return r
}

// sparedByAll is what all of a grant's revocations keep or wait for. There must be some.
func (s *State) sparedByAll(endings grantEndings, c Chain, partition string) reach {
	if endings.own == nil || endings.ofBase == nil {
		return s.spared(cmp.Or(endings.own, endings.ofBase), c, partition)
	}
	return s.intersect(c, s.spared(endings.own, c, partition), s.spared(endings.ofBase, c, partition))
}

// spared is what all of some revocations keep or wait for. The answer for each branch of
// the trie is remembered, so one more revocation, or one less, costs only the trie's depth.
func (s *State) spared(endings *trie[*ending], c Chain, partition string) reach {
	if endings.isLeaf() {
		return s.sparedBy(endings.value, partition)
	}
	key := reachKey{endings, partition}
	if r := s.reaches.get(key); r.known {
		return r.reach
	}
	r := s.intersect(c, s.spared(endings.left, c, partition), s.spared(endings.right, c, partition))
	if endings.bit >= leastRemembered {
		s.reaches.set(key, knownReach{r, true})
	}
	return r
}

// A branch with a lower bit than this has too few leaves to be worth remembering.
const leastRemembered = 8

// forgetReaches forgets the branches that will be replaced if the revocation at p is added
// to some of a grant's endings, or removed.
func (s *State) forgetReaches(g GrantID, endings *trie[*ending], p Pos) {
	for branch := range endings.path(uint64(p)) {
		for c := range s.accounts.of(g) {
			if key := (reachKey{branch, s.log.Partition(c)}); s.reaches.get(key).known {
				s.reaches.set(key, knownReach{})
			}
		}
	}
}

func (s *State) sparedBy(e *ending, partition string) (r reach) {
	if e.partition == partition {
		copy(r.tips[:], e.cut)
		return r
	}
	first, _ := slices.BinarySearchFunc(e.marks, partition, func(m op.Mark, partition string) int {
		return strings.Compare(m.Partition, partition)
	})
	for i, m := range e.marks[first:] {
		if m.Partition != partition {
			break
		}
		state := s.marks.get(m)
		r.tips[i] = state.at
		if state.at == 0 && !state.foreseen {
			r.through = max(r.through, m.Seq)
		}
	}
	return r
}

func (s *State) intersect(c Chain, a, b reach) reach {
	if a.through < b.through {
		a, b = b, a
	}
	// Whatever b has by seq alone, a has too. The rest of b is on its branches.
	for i, tip := range b.tips {
		b.tips[i] = s.lastWithin(c, a, tip)
	}
	return b
}

// lastWithin is the last operation of r on the branch that ends at tip, or zero. It
// disregards keptBy.
func (s *State) lastWithin(c Chain, r reach, tip Pos) (last Pos) {
	if r.all || tip == 0 {
		return tip
	}
	if r.through > 0 {
		last = s.log.Ancestor(tip, min(r.through, s.log.Seq(tip)))
	}
	for _, other := range r.tips {
		last = max(last, Meet(s.log, c, tip, other))
	}
	return last
}

// Meet is the last operation that two branches of a chain have in common, or zero.
func Meet(log Log, c Chain, a, b Pos) Pos {
	if a == 0 || b == 0 || a == b || !log.Forked(c) {
		return min(a, b)
	}
	common := sort.Search(int(min(log.Seq(a), log.Seq(b))), func(below int) bool {
		return log.Ancestor(a, uint32(below+1)) != log.Ancestor(b, uint32(below+1))
	})
	return log.Ancestor(a, uint32(common))
}

// contains reports whether r has o, which need not be in the log.
func (s *State) contains(r reach, o Op) bool {
	switch {
	case r.all || s.onBranch(r, o):
		return true
	case o.Seq > r.through:
		return false
	case r.keptBy.isEmpty():
		return true
	}
	partition := s.log.Partition(o.Chain)
	for e := range r.keptBy.values {
		if s.onBranch(s.sparedBy(e, partition), o) {
			return true
		}
	}
	return false
}

func (s *State) onBranch(r reach, o Op) bool {
	return slices.ContainsFunc(r.tips[:], func(tip Pos) bool {
		return o.Pos <= tip && (!s.log.Forked(o.Chain) || s.log.Ancestor(tip, o.Seq) == o.Pos)
	})
}

// Allows reports whether the grants that an operation uses leave it live.
func (s *State) Allows(o Op) bool {
	for _, g := range o.Uses {
		if !s.contains(s.reach(g, o.Chain), o) {
			return false
		}
	}
	return true
}

// allowsNew is Allows for a valid operation, between revisions. Its grants are then made unless their operations are cancelled.
func (s *State) allowsNew(o Op) bool {
	return !slices.ContainsFunc(o.Uses, func(g GrantID) bool {
		return s.cancelled.Has(g.Pos()) || !s.contains(s.reachIfMade(g, o.Chain), o)
	})
}

// A Reach is the operations of one chain that a grant would leave live, if they used it. Equal ones have the same operations.
type Reach struct{ reach reach }

// Reach is that of a grant on a chain of its key's.
func (s *State) Reach(g GrantID, c Chain) Reach { return Reach{s.reach(g, c)} }

// Reaches reports whether a Reach has an operation of its chain.
func (s *State) Reaches(r Reach, o Op) bool { return s.contains(r.reach, o) }

// Kept is the last operations, ascending, that all of a grant's revocations keep on a chain.
// There are none if it has no revocation.
func (s *State) Kept(g GrantID, c Chain) []Pos {
	endings := s.endingsOf(g)
	if endings.isEmpty() {
		return nil
	}
	tips := s.sparedByAll(endings, c, s.log.Partition(c)).tips
	slices.Sort(tips[:])
	return slices.DeleteFunc(slices.Compact(tips[:]), func(tip Pos) bool { return tip == 0 })
}

// Revocations yields the standing revocations that count for a grant.
func (s *State) Revocations(g GrantID) iter.Seq[Pos] { return revocationsIn(s.endingsOf(g)) }

// RevocationsNaming yields the standing revocations that name a grant.
func (s *State) RevocationsNaming(g GrantID) iter.Seq[Pos] {
	return revocationsIn(grantEndings{own: s.endings.get(g)})
}

func revocationsIn(endings grantEndings) iter.Seq[Pos] {
	return func(yield func(Pos) bool) {
		for e := range endings.values {
			if !yield(e.by) {
				return
			}
		}
	}
}

// Keepers yields the standing revocations of an operation's first grant that keep it. With each
// comes the marked operation by which it does so, or zero if it does so by its cut.
func (s *State) Keepers(o Op) iter.Seq2[Pos, Pos] {
	return func(yield func(revocation, marked Pos) bool) {
		partition := s.log.Partition(o.Chain)
		follows := func(tip Pos) bool { return tip >= o.Pos && s.log.Ancestor(tip, o.Seq) == o.Pos }
		for e := range s.endings.get(o.FirstUse()).values {
			tips := s.sparedBy(e, partition).tips
			at := slices.IndexFunc(tips[:], follows)
			if at < 0 {
				continue
			}
			marked := tips[at]
			if e.partition == partition {
				marked = 0
			}
			if !yield(e.by, marked) {
				return
			}
		}
	}
}

// WouldAllow reports whether a grant would leave live an operation with that seq that is
// not in the log. It counts a proof that has yet to have its effect.
func (s *State) WouldAllow(g GrantID, partition string, seq uint32) bool {
	if !s.isMade(g) || s.Proof(g, partition) != 0 {
		return false
	}
	endings := s.endingsOf(g)
	return endings.isEmpty() || seq <= s.waitedFor(endings, g, partition)
}

// waitedFor is the greatest seq up to which all of a grant's revocations wait.
func (s *State) waitedFor(endings grantEndings, g GrantID, partition string) uint32 {
	for c := range s.accounts.of(g) {
		if s.log.Partition(c) == partition {
			return s.sparedByAll(endings, c, partition).through
		}
	}
	least := ^uint32(0)
	for e := range endings.values {
		least = min(least, s.sparedBy(e, partition).through)
		if least == 0 {
			break
		}
	}
	return least
}

// WaitingFor is a revocation that spares an operation only until a mark comes, or zero.
func (s *State) WaitingFor(o Op) Pos {
	for _, g := range o.Uses {
		for e := range s.endingsOf(g).values {
			if r := s.sparedBy(e, s.log.Partition(o.Chain)); o.Seq <= r.through && !s.onBranch(r, o) {
				return e.by
			}
		}
	}
	return 0
}

// A Cause says why an operation is not live.
type Cause struct {
	Used  GrantID // the operation's own grant that fails it
	Ended GrantID // Used, or a grant that Used was made under, directly or not
	By    Pos     // the revocation or the proof that ends that grant too soon
}

// Blame finds the earliest cause that cancels an operation. It returns the zero Cause if
// the operation's grants leave it live.
func (s *State) Blame(o Op) Cause { return s.blame(o, map[Pos]Cause{}, noRevocation) }

// BlameGrant finds the earliest cause for which a grant is revoked or cancelled, if it is.
func (s *State) BlameGrant(g GrantID) Cause { return s.BlameGrantBut(g, noRevocation) }

// BlameGrantBut is BlameGrant, but passes over some of the revocations that stand.
func (s *State) BlameGrantBut(g GrantID, ignores func(revocation Pos) bool) Cause {
	cause := s.blameMaker(g, map[Pos]Cause{}, ignores)
	for e := range s.endingsOf(g).values {
		if !ignores(e.by) {
			return earlier(cause, Cause{g, g, e.by})
		}
	}
	return cause
}

func noRevocation(Pos) bool { return false }

// Causes lists every cause that cancels an operation, of which Blame is the earliest, up to a limit.
func (s *State) Causes(o Op, most int) []Cause {
	search := causeSearch{State: s, most: most, seen: map[Pos]bool{}}
	search.operation(o, 0)
	return search.found
}

// GrantCauses is Causes for BlameGrant.
func (s *State) GrantCauses(g GrantID, most int) []Cause {
	search := causeSearch{State: s, most: most, seen: map[Pos]bool{}}
	for e := range s.endingsOf(g).values {
		if !search.add(Cause{g, g, e.by}) {
			break
		}
	}
	search.maker(g, g)
	return search.found
}

// A causeSearch goes up through the grants that an operation depends on.
type causeSearch struct {
	*State
	most  int
	seen  map[Pos]bool // the operations that made those grants
	found []Cause
}

// add reports whether there was room for a cause.
func (s *causeSearch) add(cause Cause) bool {
	if len(s.found) == s.most {
		return false
	}
	s.found = append(s.found, cause)
	return true
}

// operation finds the causes of o's fate. Through is the grant that has led to o, or zero at the start.
func (s *causeSearch) operation(o Op, through GrantID) {
	partition := s.log.Partition(o.Chain)
	for _, g := range o.Uses {
		used, kept := cmp.Or(through, g), false
		for e := range s.endingsOf(g).values {
			spared := s.sparedBy(e, partition)
			if !s.contains(spared, o) && !s.add(Cause{used, g, e.by}) {
				return
			}
			kept = kept || s.onBranch(spared, o) && s.endings.get(g) != nil
		}
		if p := s.proof(g, partition); p.enacted && !kept {
			s.add(Cause{used, g, p.pos})
		}
		s.maker(g, used)
	}
}

func (s *causeSearch) maker(g, through GrantID) {
	if !s.isMade(g) && !s.seen[g.Pos()] {
		s.seen[g.Pos()] = true
		s.operation(s.log.Op(g.Pos()), through)
	}
}

// blame remembers its answers for the operations that made grants, which many paths reach.
func (s *State) blame(o Op, known map[Pos]Cause, ignores func(Pos) bool) (cause Cause) {
	partition := s.log.Partition(o.Chain)
	for _, g := range o.Uses {
		cause = earlier(cause, s.blameMaker(g, known, ignores))
		kept := false
		for e := range s.endingsOf(g).values {
			if ignores(e.by) {
				continue
			}
			spared := s.sparedBy(e, partition)
			if !s.contains(spared, o) {
				cause = earlier(cause, Cause{g, g, e.by})
				break
			}
			kept = kept || s.onBranch(spared, o) && s.endings.get(g) != nil
		}
		if p := s.proof(g, partition); p.enacted && !kept && cause.Used != g {
			cause = earlier(cause, Cause{g, g, p.pos})
		}
	}
	return cause
}

func (s *State) blameMaker(g GrantID, known map[Pos]Cause, ignores func(Pos) bool) Cause {
	if s.isMade(g) {
		return Cause{}
	}
	cause, ok := known[g.Pos()]
	if !ok {
		cause = s.blame(s.log.Op(g.Pos()), known, ignores)
		known[g.Pos()] = cause
	}
	cause.Used = g
	return cause
}

func earlier(a, b Cause) Cause {
	if a.By == 0 || b.By != 0 && b.By < a.By {
		return b
	}
	return a
}
