package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// A Pos is an operation's place in the log.
type Pos = bitmap.Pos

var (
	// ErrInvalid marks an operation that no replica will ever accept. If the
	// error also wraps op.ErrSignature, that is true of this copy only.
	ErrInvalid = errors.New("invalid operation")
	// ErrNoDatabase marks a call that needs the genesis, before it has arrived.
	ErrNoDatabase = errors.New("this replica does not hold the database yet")
	// ErrNotFound marks a request about an operation or a grant that is not here.
	ErrNotFound = errors.New("not found")
	// ErrUpgradeNeeded marks an operation under rules that this build lacks. It may well be valid.
	ErrUpgradeNeeded = errors.New("the database has moved to rules that this build lacks; install a newer one")
)

// A Ledger judges the operations in one log.
type Ledger struct {
	log      *oplog.Log
	wanted   op.ID     // the database, if it was named before its genesis arrived
	follower *follower // nil unless SetFollower has been called

	// These include what is staged.
	source    source
	authority *authority.State
	policy    policyState
	forks     forkState
	marking   []Pos // the revocations and schema changes that have marks, live or not

	unsettled []newcomer // the operations after now.Len
	covered   []Pos      // has the memory of their lists of covered parents
	now       View       // the verdicts at the last settle
	view      View       // the verdicts at the last Commit
	staged    []Applied
	revising  bool                 // an operation that Revises is staged
	aborts    uint64               // how many times staged operations have been forgotten
	undoings  uint64               // see Undoings
	reviving  bool                 // what is staged brings a leftover back into the history
	revivals  uint64               // how many Commits have done so
	carried   map[oplog.Author]int // see Carriers

	// lastLocalAct is the last operation, other than row changes and merges, that began on this device. Abort clears it.
	lastLocalAct Pos
	// lastLocalOp is the same for operations of any kind.
	lastLocalOp Pos

	// replayHeads stands in for the log's heads while the log is replayed, and is otherwise nil.
	replayHeads map[Pos]struct{}

	// These are caches, which Abort empties since they hold positions.
	acts      actCache
	spending  branchSpending
	searches  searches
	namings   namings
	cachedOps map[Pos]authority.Op

	lastUsed  usedGrant
	keyChains keyChains
	own       Own

	offered   *Speculation     // see Offer
	replaced  *authority.State // whose place a Speculation has taken since the last Commit, or nil
	adoptions uint64
	findings  *findings // of the Speculation that is offered, or nil

	// These are scratch space, which no call leaves anything in.
	briefs []oplog.Brief
	held   []schema.Held
	note   []byte
	sorter bitmap.Sorter[Pos]
}

// keptStaged is the most room for staged operations that outlasts a commit which has used little of it.
const keptStaged = 1024

// A Batch is what one Commit saved: the positions after From, up to To.
type Batch struct {
	From, To Pos
	Ops      []Applied
}

// An Applied is a saved operation, with the catalog that
// numbers its tables and columns. The operation may lack its Parents: see op.SkimParts.
type Applied struct {
	Op      *op.Op
	Catalog *schema.Catalog
}

// Log is the ledger's log. Only the ledger may append to it or sync it.
func (l *Ledger) Log() *oplog.Log { return l.log }

// DB is the database's id, or zero if any genesis would do.
func (l *Ledger) DB() op.ID {
	if l.log.Len() == 0 {
		return l.wanted
	}
	return l.log.DB()
}

// Catalog is the schema as of the last Commit, or nil before the genesis.
func (l *Ledger) Catalog() *schema.Catalog { return l.view.Catalog }

// Partitioned reports whether the database has groups. Unlike Catalog, it answers as soon as the genesis is staged.
func (l *Ledger) Partitioned() bool { return l.source.schemas.partitioned() }

// Cancelled is the operations that are not live, as of the last Commit.
func (l *Ledger) Cancelled() bitmap.Set { return l.view.Cancelled }

// Generation is View().Generation.
func (l *Ledger) Generation() uint64 { return l.view.Generation }

// View is the state as of the last Commit.
func (l *Ledger) View() View { return l.view }

// Founders is the present founders' keys, and how many must sign to act as "founder".
func (l *Ledger) Founders() (keys []op.Key, threshold int) {
	founders := l.source.schemas.founders()
	return founders.Keys, founders.Threshold
}

// Nonce is the genesis's nonce, which only those who have read the genesis know.
func (l *Ledger) Nonce() [16]byte { return l.source.schemas.genesis.Nonce }

// UpgradeNeeded is the position of the first raise to rules that this build lacks, or zero.
func (l *Ledger) UpgradeNeeded() Pos {
	if len(l.source.schemas.unknown) == 0 {
		return 0
	}
	return l.source.schemas.unknown[0]
}

// FirstRaiseAbove is the position of the first version that states a higher rules number
// than that, or zero. A peer with that number can judge nothing that descends from it.
func (l *Ledger) FirstRaiseAbove(rules uint32) Pos {
	for _, s := range l.source.schemas.all {
		if max(s.version.Raise, l.source.schemas.genesis.Rules) > rules {
			return s.pos
		}
	}
	return 0
}

// catalog is the schema with all that is staged.
func (l *Ledger) catalog() *schema.Catalog { return l.source.schemas.latest }

// Resolve finds o's parents in the log.
func (l *Ledger) Resolve(o *op.Op) (parents []Pos, missing []op.ID) {
	parents = make([]Pos, 0, len(o.Parents))
	for _, id := range o.Parents {
		if p := l.findParent(o, id); p != 0 {
			parents = append(parents, p)
		} else {
			missing = append(missing, id)
		}
	}
	return parents, missing
}

// findParent spares a search by id for the two parents that are usually old: the
// author's previous operation, and the one that made its grant.
func (l *Ledger) findParent(o *op.Op, id op.ID) Pos {
	if id == o.Prev {
		if p := l.log.At(l.chainOf(o), o.Seq-1); p != 0 && l.log.ID(p) == id {
			return p
		}
	} else if len(o.Uses) > 0 && id == o.Uses[0].Op {
		return l.find(id)
	}
	return l.log.Find(id)
}

// chainOf is the number of an operation's chain, or oplog.NoAuthor if the log has nothing of that.
func (l *Ledger) chainOf(o *op.Op) oplog.Author {
	if chain, known := l.log.AuthorIn(o.Author, o.Partition); known {
		return chain
	}
	return oplog.NoAuthor
}

// find is the log's Find, but quicker for an operation that made grants.
func (l *Ledger) find(id op.ID) Pos {
	if p := l.authority.Maker(id); p != 0 {
		return p
	}
	return l.log.Find(id)
}

// grant finds a grant, which may be cancelled, and reports whether there is such a grant.
func (l *Ledger) grant(id authority.GrantID) (authority.Grant, bool) {
	if g, made := l.authority.Grant(id); made {
		return g, true
	}
	return l.acts.grant(&l.source, id)
}

func (l *Ledger) grantByRef(ref op.GrantRef) (authority.Grant, bool) {
	if g, made := l.madeGrant(ref); made {
		return g, true
	}
	return l.grant(authority.GrantAt(l.find(ref.Op), int(ref.Index)))
}

func (l *Ledger) ref(id authority.GrantID) op.GrantRef {
	return op.GrantRef{Op: l.log.ID(id.Pos()), Index: uint32(id.Index())}
}

// Append stages an operation that is not in the log yet, so that later checks see it. If the operation gives its key too many
// branches, Append then stages the proofs of the fork.
func (l *Ledger) Append(v Valid) Pos {
	if v.aborts != l.aborts {
		panic("ledger: the operation was checked against a log that has been rolled back")
	}
	return l.AppendAt(&v, l.sorter.Sort(v.parents, l.log.Len()+1))
}

// AppendAt is Append for an operation that passed Check or CheckAhead, and all of whose
// parents are now in the log, at those positions. Others may have been appended meanwhile.
func (l *Ledger) AppendAt(v *Valid, parents bitmap.Sparse[Pos]) Pos {
	if v.act != nil && v.act.Kind == op.KindProof {
		if p := l.authority.Proof(v.act.Suspends, v.act.Partition); p != 0 {
			return p // The ledger has made it since the caller looked.
		}
	}
	o := v.Op()
	e := l.entrantOf(v, parents)
	chain := v.chain
	if chain == oplog.NoAuthor || v.aborts != l.aborts {
		chain = l.chainOf(o)
	}
	l.prepare(&e)
	mark := l.markOf(v, &e, chain)
	l.note = e.note.appendTo(l.note[:0], e.Pos, flags(mark.Flags))
	p := l.log.Add(&oplog.Addition{Op: v.op, Parents: parents, Author: chain, Mark: mark, Note: l.note, IsLocal: v.local})
	if cap(l.note) > keptStaged {
		l.note = nil
	}
	l.staged = append(l.staged, Applied{o, cmp.Or(v.changedCatalog, v.catalog)})
	if p == 0 {
		return 0 // The log has refused it, and Commit will fail.
	}
	entry := l.log.Entry(p)
	e.Chain, e.Prev = authority.Chain(entry.Author), entry.Prev
	l.revising = l.revising || v.Revises()
	if v.local {
		l.lastLocalOp = p
	}
	if v.local && v.act != nil {
		l.lastLocalAct = p
	}
	l.take(&e, flags(mark.Flags))
	l.watchForks(e.Op)
	return p
}

// An entrant is an operation on its way into the ledger, from Append or from a replay.
type entrant struct {
	authority.Op
	note
	mark    op.Mark // the one that it fits
	parents bitmap.Sparse[Pos]
	past    versionSet // without itself
	act     *act
	version *schema.Version

	activations []activation // set by prepare
}

func (l *Ledger) entrantOf(v *Valid, parents bitmap.Sparse[Pos]) entrant {
	o := v.Op()
	e := entrant{mark: o.Mark(), parents: parents, past: v.past, act: v.act, version: v.version}
	e.Op = authority.Op{Pos: l.log.Len() + 1, Seq: o.Seq, Kind: o.Body.Kind(), Cost: v.cost, Uses: v.uses, Counter: v.counter}
	e.uses, e.tail = v.uses, v.memo
	if len(l.unsettled) == 0 {
		l.covered = l.covered[:0]
	}
	earlier := len(l.covered)
	l.covered = l.log.AppendHeadsAmong(l.covered, parents)
	e.covered = l.covered[earlier:]
	if a := e.act; a != nil {
		a.Pos, a.cost = e.Pos, v.cost
		for i := range a.Makes {
			a.Makes[i].ID = authority.GrantAt(e.Pos, i)
		}
		a.noteUses(v.uses)
		e.tail = appendAct(nil, a)
	}
	return e
}

func (l *Ledger) markOf(v *Valid, e *entrant, chain oplog.Author) oplog.Mark {
	schemas := &l.source.schemas
	versions := v.past
	if v.version != nil {
		versions = versions.with(len(schemas.all))
	}
	f := flags(versions.first) << flagBits
	if versions.hasGaps() {
		number := slices.Index(schemas.gapped, versions)
		f = flags(number)<<flagBits | flagGapped
		if number < 0 {
			f = flags(len(schemas.gapped))<<flagBits | flagGapped | flagSpells
			e.spelt = versions
		}
	}
	if chain == oplog.NoAuthor || !slices.Equal(v.uses, l.source.usualUses(chain)) {
		f |= flagCites
	}
	if v.local {
		f |= flagLocal
	}
	if v.recalled || l.own.recalls(v.Op()) {
		f |= flagRecalled
	}
	if v.presumed {
		f |= flagPresumed
	}
	if v.counter == authority.Membership {
		f |= flagMembership
	}
	mark := oplog.Mark{Flags: uint32(f), Cost: uint32(min(v.cost, math.MaxUint32))}
	if e.mark.Partition != schema.Root {
		mark.RootDepth = v.rootDepth
	}
	return mark
}

// take brings the ledger up to an operation that is next in the log.
func (l *Ledger) take(e *entrant, f flags) {
	s := &l.source
	s.length = e.Pos
	if int(e.Chain) == len(s.usual) {
		s.usual = append(s.usual, e.FirstUse())
	}
	if f&flagSpells != 0 {
		s.schemas.gapped = append(slices.Clip(s.schemas.gapped), e.spelt)
	}
	var act *authority.Act
	if e.act != nil {
		act = &e.act.Act
		if l.offered != nil {
			l.offered.noteStaged(act)
		}
		l.takeAct(e.act, e.version, e.past)
		if len(act.Marks) > 0 {
			l.marking = append(l.marking, e.Pos)
		}
	}
	l.authority.Append(e.Op, act, e.mark)
	l.policy.take(e, &s.schemas)
	l.unsettled = append(l.unsettled, newcomer{e.covered, l.now.history.touches(e.parents), e.act != nil})
}

// takeAct records what the ledger keeps of an act that package authority does not.
func (l *Ledger) takeAct(a *act, version *schema.Version, past versionSet) {
	if genesis, ok := a.body.(op.Genesis); ok {
		l.source.schemas.genesis = genesis
	}
	if version != nil && version.Raise > limit.Rules {
		a.Marks = nil // No write here descends from the raise, so none could name what it marks.
	}
	if version != nil {
		change, _ := a.body.(op.Schema)
		l.source.schemas.add(a.Pos, version, past, a.Marks, change.Spares)
	}
	if a.Kind == op.KindProof {
		l.forks.addProof(a.Pos, chainName{a.forker, a.Partition})
	}
}

// settle brings now up to date with all that is staged.
func (l *Ledger) settle() {
	if len(l.unsettled) == 0 {
		return
	}
	l.adoptOffer()
	before := l.now
	next := before
	verdicts := l.authority.Verdicts()
	next.changes = l.authority.Changes()
	j := &policyJudge{source: &l.source, bars: l.policy.settle(&l.source, l.findings)}
	next.setVerdicts(verdicts, l.authority, j, next.changes != before.changes)
	next.Len, next.Catalog = l.source.length, l.catalog()
	// The raise to rules 4 brings back the barred writes, which earlier builds left out of the history.
	revised := next.changes != before.changes || !bitmap.Same(verdicts.Cancelled, before.verdicts.Cancelled) || next.Rules() != before.Rules()
	next.history = l.reviseHistory(before.history, verdicts.Cancelled, revised)
	next.Leftover = next.history.leftover
	next.forks = l.listForks(&before, &next)

	if l.anyUnsettledActs() || next.changes != before.changes || !bitmap.Same(next.barred, before.barred) {
		next.Generation = l.view.Generation + 1
	}
	next.source, next.controlOps = l.source, l.log.ControlOps()
	l.now = next
	clear(l.unsettled)
	l.unsettled = l.unsettled[:0]
}

func (l *Ledger) anyUnsettledActs() bool {
	return slices.ContainsFunc(l.unsettled, func(n newcomer) bool { return n.isAct })
}

// Commit saves what is staged, and judges all its barriers together. If it
// fails, the ledger is as it was after the last Commit that did not.
func (l *Ledger) Commit(nowMs int64) (Batch, error) {
	c := l.Seal(nowMs)
	c.Write()
	return c.Finish()
}

// A Commit is Ledger.Commit in three parts, for an owner that lets others use the ledger during the fsync. Between
// Seal and Finish, others may read the ledger and call CheckAhead, and nobody may append or abort.
type Commit struct {
	ledger *Ledger
	batch  Batch
	flush  *oplog.Flush // nil if there is nothing to write
	err    error
}

// Seal judges what is staged. The caller must then call Write and Finish.
func (l *Ledger) Seal(nowMs int64) Commit {
	c := Commit{ledger: l, batch: Batch{From: l.view.Len, To: l.log.Len()}}
	if !l.log.HasStaged() {
		return c
	}
	// Judging reads the log, and so can fail. It must come before anything is saved.
	l.settle()
	if l.isDearToReplay() {
		l.log.CheckpointSoon()
	}
	if c.err = l.failure(); c.err == nil {
		c.flush = l.log.Seal(nowMs)
	}
	return c
}

// NeedsDisk reports whether Write has anything to do.
func (c Commit) NeedsDisk() bool { return c.flush != nil }

// Write waits for the disk. It does not touch the ledger.
func (c Commit) Write() {
	if c.NeedsDisk() {
		c.flush.Save()
	}
}

// Finish returns what Ledger.Commit would.
func (c Commit) Finish() (Batch, error) {
	l, batch, err := c.ledger, c.batch, c.err
	if c.NeedsDisk() {
		err = l.log.Finish(c.flush)
	} else if err == nil {
		return batch, l.failure()
	}
	if err != nil {
		l.Abort()
		return Batch{From: batch.From, To: batch.From}, fmt.Errorf("saving operations: %w", err)
	}
	batch.Ops = l.staged
	l.publish()
	return batch, nil
}

// isDearToReplay reports whether what is staged has changed so much that a start should
// not have to work it out again.
func (l *Ledger) isDearToReplay() bool {
	change := l.now.Cancelled.Len() - l.view.Cancelled.Len()
	work := max(change, -change)
	if l.revising {
		work += l.authority.Uncommitted()
	}
	return work >= limit.ReplayedVerdicts || l.replaced != nil || len(l.now.bars.by) > len(l.view.bars.by)
}

func (l *Ledger) publish() {
	l.authority.Commit()
	l.replaced = nil
	l.now.source.log, l.now.source.chains = l.log.Snapshot(), nil
	if l.now.Generation != l.view.Generation {
		l.now.Following = l.following()
	}
	l.view = l.now
	if l.reviving {
		l.revivals++
		l.reviving = false
	}
	if cap(l.unsettled) > max(4*len(l.staged), keptStaged) {
		l.unsettled, l.covered = nil, nil
	}
	l.staged, l.revising = make([]Applied, 0, len(l.staged)), false
}

// Abort forgets everything that is staged.
func (l *Ledger) Abort() {
	l.aborts++
	if len(l.staged) == 0 {
		l.log.Rollback() // which may have answers
		return
	}
	if l.now.Generation != l.view.Generation || l.anyUnsettledActs() {
		l.undoings++
	}
	l.log.Rollback()
	saved := l.view
	s := &l.source
	anyVersions := len(s.schemas.all) > len(saved.source.schemas.all)
	s.length, s.schemas, s.usual = saved.Len, saved.source.schemas, slices.Clip(saved.source.usual)
	if anyVersions {
		s.schemas.cache = new(catalogs) // The versions' numbers will be used again.
		l.view.source.schemas.cache = s.schemas.cache
	}
	if l.replaced != nil {
		l.authority, l.replaced = l.replaced, nil
	}
	l.authority.Rollback(authority.Savepoint{Verdicts: saved.verdicts})
	l.view.changes = l.authority.Changes()
	l.policy = newPolicyState(saved.bars, &s.schemas)
	l.forks.rollback(l.log)
	l.keyChains.rollback(l.log)
	l.marking = through(l.marking, saved.Len)
	l.now, l.unsettled, l.staged, l.revising = l.view, nil, nil, false
	l.acts, l.spending, l.searches, l.namings = actCache{}, nil, searches{}, namings{l: l}
	l.cachedOps, l.lastUsed, l.lastLocalAct, l.lastLocalOp = nil, usedGrant{}, 0, 0
}

// Undoings counts the Aborts that forgot what would have begun a new Generation. A Roster heeds
// what is staged, so an answer that it gave before one of those may no longer hold.
func (l *Ledger) Undoings() uint64 { return l.undoings }

// through is the part of an ascending list that is at or before p.
func through(list []Pos, p Pos) []Pos {
	end, _ := slices.BinarySearch(list, p+1)
	return list[:end:end]
}

// failure is the read that failed, if one has. Nothing worked out since can be
// trusted, since a failed read answers with zeros.
func (l *Ledger) failure() error { return l.source.failure() }

// Revising reports whether an operation that Revises is staged.
func (l *Ledger) Revising() bool { return l.revising }
