package authority

import (
	"iter"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A State is the verdicts on a log's operations, and the effects of its live acts.
//
// A grant is "made" if the operation that made it is live. Only those are in memory.
type State struct {
	log Log

	// These are the grants that are made, revoked or not, apart from the founders'.
	grants   table[GrantID, storedGrant]
	makers   table[op.ID, Pos]  // the operations that made them
	holdings holdings           // the same grants, by key
	groups   table[string, int] // how many that were made in the root have each scope
	terms    termsTable
	enrolled table[GrantID, int] // how many live grants were made under each grant
	topUps   topUps

	revocations table[Pos, revocationState]
	endings     table[GrantID, *trie[*ending]] // the standing revocations that name each grant, by position
	marks       table[op.Mark, markState]      // of standing revocations and of schema changes
	marked      table[Pos, bool]               // the operations that fit those marks
	proofs      table[GrantID, *trie[proof]]   // every proof in the log, by position

	accounts *accounts
	sums     sums

	cancelled bitmap.Editor
	lapsed    bitmap.Editor
	revoked   *trie[uint64]    // a bit for each key of endings, in words of 64
	toggled   map[GrantID]bool // the words of revoked that may be out of date

	// What has been appended since the last Settle, and has yet to have its effect.
	pending []*Act
	arrived []arrival
	// pendingMarks has the marks of the pending revocations.
	pendingMarks map[op.Mark]bool

	foreseeing bool                        // only the verdicts matter, and all will be rolled back
	watched    func(op.Key) bool           // while foreseeing, the keys whose unused grants matter too
	hidden     bitmap.Set                  // in a past view, the barriers that do not count
	revision   revision                    // the work that the Settle in progress has left
	reaches    table[reachKey, knownReach] // see spared
	changes    uint64                      // see Changes

	assumedFrom Pos // the first of the acts that are only assumed, or zero
	// stop, if it is set, is told of the work that a revision does. Once it returns true, stopped
	// is set and the revision ends where it is, so the state must be rolled back or thrown away.
	stop    func(work int) bool
	stopped bool
}

type storedGrant struct {
	key   op.Key
	terms uint32 // its number in State.terms, from 1
}

type revocationState struct {
	enacted     bool // it is live, and counts
	withdrawals int  // how many withdrawals of it are so
}

func (r revocationState) stands() bool { return r.enacted && r.withdrawals == 0 }

type markState struct {
	by *trie[*ending] // one for each barrier that has the mark, by its position
	at Pos            // the operation that fits it, or zero until that has come
	// foreseen is set in Foresee if that operation is about to come. At is then its prev, or zero.
	foreseen bool
}

type proof struct {
	pos       Pos
	partition string
	enacted   bool // it suspends the grant; false while it is pending or hidden
	unhashed  bool // as in its Act
}

type arrival struct {
	mark     op.Mark
	pos      Pos
	foreseen bool // see markState
}

// New returns the state of an empty log.
func New(log Log) *State { return &State{log: log, accounts: new(accounts)} }

// journals is an array so that it needs no allocation: a start commits after each act.
func (s *State) journals() [25]journal {
	h := &s.holdings
	return [...]journal{
		&s.grants, &s.makers, &s.groups, &s.enrolled, &s.topUps.bases, &s.topUps.byBase.first, &s.topUps.byBase.links,
		&h.live.first, &h.live.links, &h.firsts.first, &h.firsts.links, &h.ended.first, &h.ended.links,
		&h.lost.first, &h.lost.links, &h.firstLost.first, &h.firstLost.links,
		&s.revocations, &s.endings, &s.marks, &s.marked, &s.proofs, &s.reaches,
		&s.accounts.byChain, &s.accounts.latest,
	}
}

// Append judges the log's next operation. Act is nil for row changes and merges, and mark
// is the one that the operation fits. The grants that it makes exist at once. Any other
// effect waits for Settle, so that barriers which undo each other cost nothing.
func (s *State) Append(o Op, act *Act, mark op.Mark) {
	live := s.allowsNew(o)
	if o.Kind == op.KindProof {
		live = s.isMade(act.Suspends)
		s.putProof(act.Suspends, proof{pos: o.Pos, partition: act.Partition, unhashed: act.Unhashed})
		if live && !act.Unhashed {
			s.sums.put(act.Partition, act.ID, true)
		}
	}
	s.cancelled.Put(o.Pos, !live)
	s.accounts.charge(o, live)
	if s.marks.len() > 0 && s.marks.get(mark).by != nil {
		s.arrived = append(s.arrived, arrival{mark: mark, pos: o.Pos})
	}
	switch {
	case IsBarrier(o.Kind):
		s.pending = append(s.pending, act)
		s.notePendingMarks(act)
	case act != nil && live:
		s.enact(act, true)
	}
}

func (s *State) notePendingMarks(a *Act) {
	if a.Kind != op.KindRevocation {
		return
	}
	for _, m := range a.Marks {
		if s.pendingMarks == nil {
			s.pendingMarks = map[op.Mark]bool{}
		}
		s.pendingMarks[m] = true
	}
}

// Awaits reports whether a revocation that stands, or has yet to be settled, has the mark of an
// operation that is not in the log. Its coming ends the wait for other branches.
func (s *State) Awaits(m op.Mark) bool {
	if s.pendingMarks[m] {
		return true
	}
	for e := range s.marks.get(m).by.values {
		if len(e.grants) > 0 {
			return true
		}
	}
	return false
}

// Unsettled reports whether Settle has work to do.
func (s *State) Unsettled() bool { return len(s.pending) > 0 || len(s.arrived) > 0 }

// Changes counts the times that an act has gained or lost its effect, or a mark has come.
func (s *State) Changes() uint64 { return s.changes }

// A Savepoint is a settled state that Rollback can return to, until the next Commit.
type Savepoint struct {
	Verdicts Verdicts
	journals []int // nil stands for the last Commit
}

// Savepoint settles the state, and identifies it.
func (s *State) Savepoint() Savepoint {
	point := Savepoint{Verdicts: s.Verdicts()}
	for _, j := range s.journals() {
		point.journals = append(point.journals, j.savepoint())
	}
	return point
}

// Rollback returns to a savepoint. One that has only the Verdicts of the last Commit
// stands for that Commit.
func (s *State) Rollback(point Savepoint) {
	for i, j := range s.journals() {
		if point.journals == nil {
			j.rollback(0)
		} else {
			j.rollback(point.journals[i])
		}
	}
	v := point.Verdicts
	s.cancelled, s.lapsed, s.revoked = v.Cancelled.Edit(), v.Lapsed.Edit(), v.revoked
	s.sums = sums{frozen: v.sums}
	s.accounts.thaw(v.spending)
	s.toggled, s.pending, s.pendingMarks, s.arrived = nil, nil, nil, nil
	s.changes++
}

// Uncommitted counts the changes to grants and revocations since the last Commit. It is a
// measure of the work that they took.
func (s *State) Uncommitted() int { return s.grants.savepoint() + s.endings.savepoint() }

// Commit makes the state permanent. It must be settled.
func (s *State) Commit() {
	for _, j := range s.journals() {
		j.commit()
	}
	const spareTerms = 1024
	if len(s.terms.list) > 2*s.grants.len()+spareTerms {
		s.compactTerms()
	}
}

// Clone returns a settled state's copy, which reads another view of the same log. The
// copy may be used on another goroutine.
func (s *State) Clone(log Log) *State {
	v := s.Verdicts()
	c := *s
	c.log, c.reaches, c.revision = log, table[reachKey, knownReach]{}, revision{}
	c.accounts = &accounts{byChain: s.accounts.byChain, latest: s.accounts.latest}
	c.accounts.thaw(v.spending)
	c.terms = termsTable{slices.Clip(s.terms.list), maps.Clone(s.terms.numbers)}
	c.cancelled, c.lapsed = v.Cancelled.Edit(), v.Lapsed.Edit()
	for _, j := range c.journals() {
		j.unshare()
	}
	return &c
}

// sharedTerms is what many grants have in common.
type sharedTerms struct {
	Terms
	under GrantID
}

// A termsTable numbers sharedTerms from 1, so that a grant need hold no pointer.
type termsTable struct {
	list    []sharedTerms
	numbers map[sharedTerms]uint32
}

func (t *termsTable) number(terms sharedTerms) uint32 {
	if t.numbers[terms] == 0 {
		if t.numbers == nil {
			t.numbers = map[sharedTerms]uint32{}
		}
		t.list = append(t.list, terms)
		t.numbers[terms] = uint32(len(t.list))
	}
	return t.numbers[terms]
}

// compactTerms forgets the terms that no grant has any longer.
func (s *State) compactTerms() {
	var kept termsTable
	for id, g := range s.grants.entries.All() {
		s.grants.store(id, storedGrant{g.key, kept.number(s.terms.list[g.terms-1])})
	}
	s.terms = kept
}

// Grant finds a grant whose operation is live. It does not find the founders'.
func (s *State) Grant(id GrantID) (g Grant, made bool) {
	stored := s.grants.get(id)
	if stored.terms == 0 {
		return Grant{}, false
	}
	shared := &s.terms.list[stored.terms-1]
	return Grant{id, stored.key, shared.Terms, shared.under, s.topUps.bases.get(id)}, true
}

func (s *State) isMade(id GrantID) bool { return id == Founders || s.grants.get(id).terms != 0 }

// Maker is the position of the live operation with that id, if it makes grants, or else zero.
func (s *State) Maker(id op.ID) Pos { return s.makers.get(id) }

// Holders yields the key of each grant that is made, revoked or not. A key comes once for each.
func (s *State) Holders() iter.Seq[op.Key] {
	return func(yield func(op.Key) bool) {
		for _, g := range s.grants.entries.All() {
			if !yield(g.key) {
				return
			}
		}
	}
}

// MadeGrants lists a key's live and revoked grants, in order of arrival.
func (s *State) MadeGrants(k op.Key) (grants []Grant) {
	ids := slices.AppendSeq(slices.Collect(s.LiveGrants(k)), s.RevokedGrants(k))
	slices.Sort(ids)
	for _, id := range ids {
		g, _ := s.Grant(id)
		grants = append(grants, g)
	}
	return grants
}

// Enrolled is how many live grants were made under a grant, and under no other.
func (s *State) Enrolled(under GrantID) int { return s.enrolled.get(under) }

// HasGroup reports whether a live operation in the root has made a grant with that scope.
func (s *State) HasGroup(name string) bool { return s.groups.get(name) > 0 }

// Openers has the earliest such operation for each scope. It goes through every grant.
func (s *State) Openers() map[string]Pos {
	openers := map[string]Pos{}
	for id, stored := range s.grants.entries.All() {
		terms := s.terms.list[stored.terms-1]
		if terms.Partition != schema.Root {
			continue
		}
		if earliest := openers[terms.Scope]; earliest == 0 || id.Pos() < earliest {
			openers[terms.Scope] = id.Pos()
		}
	}
	return openers
}

// Groups yields the scopes for which HasGroup is true.
func (s *State) Groups() iter.Seq[string] { return s.groups.entries.Keys() }

// IsMarked reports whether the operation at p fits a mark of a standing revocation or of
// a schema change.
func (s *State) IsMarked(p Pos) bool { return s.marked.get(p) }

// Marked yields those operations.
func (s *State) Marked() iter.Seq[Pos] { return s.marked.entries.Keys() }

// Mark reports whether a standing revocation or a schema change has the mark. If so, at is
// the operation that fits it, or zero until that has come.
func (s *State) Mark(m op.Mark) (at Pos, held bool) {
	state := s.marks.get(m)
	return state.at, state.by != nil
}

// Proof is the position of the proof against a grant in a partition, or zero. It may be
// cancelled, or not have had its effect yet.
func (s *State) Proof(g GrantID, partition string) Pos { return s.proof(g, partition).pos }

// proof finds the proof against a grant. If there is an assumed one beside it, the one that is in force counts.
func (s *State) proof(g GrantID, partition string) (found proof) {
	for p := range s.proofs.get(g).values {
		if p.partition == partition && !found.enacted {
			found = p
		}
	}
	return found
}

func (s *State) putProof(g GrantID, p proof) {
	s.proofs.set(g, s.proofs.get(g).with(leaf(uint64(p.pos), p)))
}
