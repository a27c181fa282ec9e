package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// This file has the parent rule: an operation is invalid if its past holds five branches of its own
// author, of the author of a parent, or of an operation in a parent's lineage (lineage.go). It concerns only
// chains that have five branches in the whole log. Those are flagged, and a parent or a part
// of its lineage that is on one is a suspect.
//
// For a flagged chain, a search goes through the operation's past. A liar can make that as
// long as the log. So it first goes back only to a little before the proof of the fork, and further
// only if the answer is still in doubt. It remembers what it finds, so each operation is read once
// for each chain, and it does a bounded part in each call.

// ErrUnfinished means that Check needs more time for an operation. It keeps what it has
// worked out, so the caller should do other things, and then ask again.
var ErrUnfinished = errors.New("the operation has not been judged yet")

// A doubt is a suspect that no standing revocation clears, with the parent that it is held against.
// If that is zero, the suspect stands for the operation's own chain, which nothing exempts.
type doubt struct{ parent, suspect Pos }

// checkParents applies the parent rule. The operation's prev is in the log, or ahead of it, or neither.
func (l *Ledger) checkParents(v *Valid, ahead []*Valid, prev Pos, prevAhead *Valid) error {
	kept := map[Pos]bool{}
	isInDoubt := func(suspect Pos) bool {
		if _, known := kept[suspect]; !known {
			kept[suspect] = l.hasStandingKeeper(suspect, v.parents)
		}
		return !kept[suspect]
	}
	var doubts []doubt
	for _, p := range v.parents {
		for _, suspect := range l.suspectsAt(p) {
			isPrevsLineage := p == prev && suspect != p
			if !isPrevsLineage && !v.names(p) && isInDoubt(suspect) {
				doubts = append(doubts, doubt{p, suspect})
			}
		}
	}
	if usesOnlyRoles(v.uses) && l.forks.isFlagged(v.chain) {
		doubts = append(doubts, doubt{suspect: l.log.At(v.chain, 1)})
	}
	hasDoubts := func(parent *Valid) bool {
		return parent != prevAhead && slices.ContainsFunc(parent.suspects, isInDoubt)
	}
	switch {
	case len(doubts) > 0 && len(ahead) > 0 || slices.ContainsFunc(ahead, hasDoubts):
		return ErrNeedsLog
	case len(doubts) == 0:
		return nil
	case len(v.parents) < v.Op().ParentCount():
		return ErrNeedsAllParents
	}
	return l.searchParents(v, prev, doubts)
}

// searchParents settles some doubts by the operation's past.
func (l *Ledger) searchParents(v *Valid, prev Pos, doubts []doubt) error {
	id := v.Op().ID
	q := query{l: l, prev: prev, budget: limit.SearchReads, progress: l.searches.resume(id, l.log.Len(), doubts)}
	q.parents = slices.Sorted(slices.Values(v.parents))
	for _, d := range q.doubts {
		if q.passed[d] {
			continue
		}
		broken := q.breaksRule(d)
		if q.budget <= 0 {
			l.searches.suspend(id, q.progress)
			return ErrUnfinished
		}
		if broken {
			return l.errBranches(d)
		}
		q.passed[d] = true
	}
	return nil
}

func (l *Ledger) errBranches(d doubt) error {
	if d.parent == 0 {
		return fmt.Errorf("%w: its author has more than %d branches in its past", schema.ErrForbidden, limit.KeyBranches)
	}
	relation := "is by"
	if d.suspect != d.parent {
		relation = "rests on a grant by"
	}
	return fmt.Errorf("%w: its parent %s %s key %s, which has more than %d branches in its past",
		schema.ErrForbidden, l.log.ID(d.parent).Short(), relation, l.Roster().AuthorAt(d.suspect).Short(), limit.KeyBranches)
}

// breaksRule reports whether a doubt makes the operation invalid.
func (q *query) breaksRule(d doubt) bool {
	if !q.hasTooManyBranches(q.l.log.Entry(d.suspect).Author) {
		return false
	}
	return d.parent == 0 || !q.isKept(d.suspect) && !q.hasMarkOf(d.parent)
}

// isKept reports whether a revocation among the parents, live or not, clears a suspect.
func (q *query) isKept(suspect Pos) bool {
	for _, p := range q.parents {
		if q.kept[suspect] || q.budget <= 0 {
			break
		}
		if p > q.lastKeeper && q.l.log.Entry(p).Kind == op.KindRevocation {
			q.noteKept(p)
		}
	}
	return q.kept[suspect]
}

// noteKept notes all the suspects that the revocation at p clears, so that it is read only once.
func (q *query) noteKept(p Pos) {
	const perRead = 16
	revocation := q.l.source.act(p)
	isEnded := map[authority.GrantID]bool{}
	for _, g := range revokedBy(revocation) {
		isEnded[g] = true
	}
	for _, d := range q.doubts {
		o := q.l.cachedOp(d.suspect)
		if mayBeKept(o.Kind) && isEnded[o.FirstUse()] && q.l.keeps(revocation, o, q.parents) {
			q.kept[d.suspect] = true
		}
	}
	q.lastKeeper = p
	q.budget -= 1 + (len(isEnded)+len(revocation.Marks)+len(q.doubts))/perRead
}

// names reports whether the operation's body needs the parent at p.
func (v *Valid) names(p Pos) bool {
	madeThere := func(g authority.GrantID) bool { return g.Pos() == p }
	if v.act == nil {
		return false
	}
	for _, target := range v.act.Revokes {
		if slices.ContainsFunc(target.Grants, madeThere) || slices.Contains(target.Cut, p) {
			return true
		}
	}
	return v.act.Withdraws == p || madeThere(v.act.Suspends)
}

// A query asks about one operation's past. Once its budget is spent, its answers mean nothing.
type query struct {
	l       *Ledger
	parents []Pos // ascending
	prev    Pos
	budget  int // of records to read
	*progress
}

// A progress is what has been worked out about one operation. It does not depend on the cache of
// searches, so an operation that keeps its progress is judged after finitely many calls.
type progress struct {
	end        Pos                    // the log's length at the first call
	doubts     []doubt                // as they were at the first call, since other revocations may stand by the next
	passed     map[doubt]bool         // those that have proved harmless
	results    map[searchKey]branches // of the searches that have finished
	doubted    map[searchKey]bool     // those of them that did not reach back far enough
	search     *search                // the one that is under way, which the cache may have dropped
	stack      []Pos                  // where that one is
	markOf     Pos                    // the parent for which a mark is being looked for
	unread     Pos                    // no barrier after this position has that mark and is in the past
	kept       map[Pos]bool           // the suspects that a parent is known to clear
	lastKeeper Pos                    // the last of the revocations among the parents that has been read
	askedAt    uint64                 // searches.calls when the operation was last asked about
}

// find is the branches that a search finds in the operation's past. It also returns the search, or
// nil if the result is an earlier call's.
func (q *query) find(key searchKey) (branches, *search) {
	if found, done := q.results[key]; done {
		return found, nil
	}
	if q.budget <= 0 {
		return branches{}, nil
	}
	if q.search == nil || q.search.searchKey != key {
		q.search, q.stack = q.l.searches.get(key, &q.l.source), nil
	}
	found := q.search.run(q)
	if q.budget <= 0 {
		return branches{}, nil
	}
	q.results[key] = found
	return found, q.search
}

func (q *query) hasTooManyBranches(chain oplog.Author) bool {
	const firstReach, growth = 1024, 4
	// A search that begins after the chain was flagged could never clear an operation.
	from := min(q.end, q.l.provedAt(chain))
	for reach := Pos(firstReach); q.budget > 0 && q.l.failure() == nil; reach *= growth {
		// Bases are round numbers, so that queries share their searches.
		key := searchKey{chain: chain, base: (max(from/reach, 1) - 1) * reach}
		recent, s := q.find(key)
		if s != nil {
			q.doubted[key] = !recent.overflows && s.join(recent, s.before()).overflows
		}
		if !q.doubted[key] {
			return recent.overflows
		}
	}
	return false
}

// markBearers is the parents whose pasts count for marks: the prev, and those in the root. A reader
// fetches these first, and so holds a mark before it meets the operation that fits it.
func (q *query) markBearers() []Pos {
	return slices.DeleteFunc(slices.Clone(q.parents), func(p Pos) bool {
		return p != q.prev && q.l.source.partitionAt(p) != schema.Root
	})
}

// hasMarkOf reports whether a barrier among the markBearers and their pasts, live or not, has a mark that p fits.
func (q *query) hasMarkOf(p Pos) bool {
	l := q.l
	mark := l.markAt(p)
	if mark.Partition == schema.Root {
		return false
	}
	if q.markOf != p {
		q.markOf, q.unread = p, l.log.Len()
	}
	for _, barrier := range slices.Backward(through(l.marking, q.unread)) {
		if q.budget <= 0 {
			return false
		}
		marks := l.source.act(barrier).Marks
		if _, fits := slices.BinarySearchFunc(marks, mark, op.Mark.Compare); fits {
			key := searchKey{chain: l.log.Entry(barrier).Author, only: barrier, base: barrier - 1}
			if found, _ := q.find(key); found != (branches{}) || q.budget <= 0 {
				return q.budget > 0
			}
		}
		const marksPerRead = 16
		q.budget -= 1 + len(marks)/marksPerRead
		q.unread = barrier - 1
	}
	return false
}

// markAt is the mark that the operation at p fits.
func (l *Ledger) markAt(p Pos) op.Mark {
	e := l.log.Entry(p)
	return op.Mark{Partition: l.log.PartitionOf(e.Author), Author: l.log.KeyOf(e.Author), Seq: e.Seq, ID: e.ID}
}

// branches is the last operations of the branches in a part of one chain.
type branches struct {
	tips      [limit.KeyBranches]Pos // descending, and filled up with zeros
	overflows bool                   // there are more than that; tips is then empty
}

// A searchKey says what a search looks for: the operations of a chain after a position.
type searchKey struct {
	chain oplog.Author
	only  Pos // if not zero, no other operation counts
	base  Pos
}

// A search works out, for operations after its base, which branches they and their pasts hold.
type search struct {
	searchKey
	source *source

	found   map[Pos]*[searchPage]uint32 // for each operation, 1 more than its answer's place in answers
	answers []branches
	numbers map[branches]uint32
	early   *branches // see before
}

const searchPage = 256

// searches has a cache of searches, and the progress of a few unfinished operations.
type searches struct {
	byKey      map[searchKey]*search
	unfinished map[op.ID]*progress
	calls      uint64 // that have ended unfinished
}

// resume takes out an operation's progress, or begins it.
func (ss *searches) resume(id op.ID, end Pos, doubts []doubt) *progress {
	if kept := ss.unfinished[id]; kept != nil {
		delete(ss.unfinished, id)
		return kept
	}
	return &progress{end: end, doubts: doubts, passed: map[doubt]bool{}, kept: map[Pos]bool{}, results: map[searchKey]branches{}, doubted: map[searchKey]bool{}}
}

// suspend keeps an operation's progress if there is room. An operation holds its place for as
// long as it is asked about, so those that have places finish, and make room for the rest.
func (ss *searches) suspend(id op.ID, p *progress) {
	// Callers ask about all that wait in turn, and have no more than a batch or two of those.
	const abandonedAfter = 2 * limit.AdmitBatch
	ss.calls++
	maps.DeleteFunc(ss.unfinished, func(_ op.ID, other *progress) bool { return ss.calls-other.askedAt > abandonedAfter })
	if ss.unfinished == nil {
		ss.unfinished = map[op.ID]*progress{}
	}
	if len(ss.unfinished) < limit.UnfinishedChecks {
		p.askedAt, ss.unfinished[id] = ss.calls, p
	}
}

func (ss *searches) get(key searchKey, source *source) *search {
	if ss.byKey[key] == nil {
		if ss.byKey == nil {
			ss.byKey = map[searchKey]*search{}
		}
		ss.evict()
		ss.byKey[key] = &search{
			searchKey: key, source: source,
			found: map[Pos]*[searchPage]uint32{}, numbers: map[branches]uint32{},
		}
	}
	return ss.byKey[key]
}

// evict makes room by dropping the search that is cheapest to repeat, so a long one is never
// undone by short ones.
func (ss *searches) evict() {
	if len(ss.byKey) < limit.Searches {
		return
	}
	smallest := slices.MinFunc(slices.Collect(maps.Values(ss.byKey)), func(a, b *search) int {
		return cmp.Or(cmp.Compare(len(a.found), len(b.found)), cmp.Compare(a.base, b.base), cmp.Compare(a.chain, b.chain))
	})
	delete(ss.byKey, smallest.searchKey)
}

// answer is the number of what is known of the operation at p, or zero.
func (s *search) answer(p Pos) uint32 {
	if page := s.found[p/searchPage]; page != nil {
		return page[p%searchPage]
	}
	return 0
}

func (s *search) setAnswer(p Pos, b branches) {
	if s.numbers[b] == 0 {
		s.answers = append(s.answers, b)
		s.numbers[b] = uint32(len(s.answers))
	}
	if s.found[p/searchPage] == nil {
		s.found[p/searchPage] = new([searchPage]uint32)
	}
	s.found[p/searchPage][p%searchPage] = s.numbers[b]
}

// run is the branches after the base in the past of a query's operation. It goes depth first.
func (s *search) run(q *query) branches {
	stack, parents := q.stack, q.parents
	q.stack = nil
	if s.only != 0 {
		parents = q.markBearers()
	}
	for q.budget > 0 && s.source.failure() == nil {
		if len(stack) == 0 {
			all, unknown := s.joinAll(parents)
			if unknown == 0 {
				return all
			}
			stack = append(stack, unknown)
		}
		p := stack[len(stack)-1]
		record := s.source.read(p)
		q.budget--
		all, unknown := s.joinAll(record.Parents)
		if unknown != 0 {
			stack = append(stack, unknown)
			continue
		}
		if record.Author == s.chain && (s.only == 0 || s.only == p) {
			all = s.add(all, p)
		}
		s.setAnswer(p, all)
		stack = stack[:len(stack)-1]
	}
	q.stack, q.budget = stack, 0
	return branches{}
}

// joinAll joins the answers for some operations, or else returns one that has none yet.
func (s *search) joinAll(ps []Pos) (all branches, unknown Pos) {
	var distinct []uint32
	for _, p := range ps {
		if p <= s.base {
			continue
		}
		number := s.answer(p)
		if number == 0 {
			return branches{}, p
		}
		if !slices.Contains(distinct, number) {
			distinct = append(distinct, number)
		}
	}
	for _, number := range distinct {
		all = s.join(all, s.answers[number-1])
	}
	return all, 0
}

func (s *search) join(a, b branches) branches {
	if a == (branches{}) || b.overflows {
		return b
	}
	for _, tip := range b.tips {
		a = s.add(a, tip)
	}
	return a
}

// add is the branches that there are with one more operation, which may be zero.
func (s *search) add(b branches, p Pos) branches {
	precedes := func(early, late Pos) bool {
		return early == 0 || early <= late && s.source.Ancestor(late, s.source.Seq(early)) == early
	}
	if b.overflows || slices.ContainsFunc(b.tips[:], func(tip Pos) bool { return precedes(p, tip) }) {
		return b
	}
	tips := append(slices.DeleteFunc(b.tips[:], func(tip Pos) bool { return precedes(tip, p) }), p)
	if len(tips) > limit.KeyBranches {
		return branches{overflows: true}
	}
	slices.Sort(tips)
	slices.Reverse(tips)
	var with branches
	copy(with.tips[:], tips)
	return with
}

// before is the chain's branches up to the base, in the whole log. Taking all of those to be
// in a past can only add to its branches.
func (s *search) before() branches {
	if s.early == nil {
		s.early = new(branches)
		for _, tip := range s.source.Tips(authority.Chain(s.chain)) {
			if s.early.overflows {
				break
			}
			*s.early = s.add(*s.early, s.source.lastThrough(tip, s.base))
		}
	}
	return *s.early
}
