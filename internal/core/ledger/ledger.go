// Package ledger decides which operations are valid and which are live, and
// writes new ones. docs/protocol.md specifies both verdicts.
//
// Validity depends on an operation's own causal past and never changes: Check
// gives it, and only what passes reaches the log, through Append. Liveness
// depends on every barrier that is saved: Commit works it out for all that is
// new at once, and View publishes it. Neither depends on the order of arrival.
//
// The ledger keeps no file. What it needs to restart without a scan, it stores
// with each operation in the log's mark and note (see mark.go).
//
// A Ledger belongs to one goroutine at a time, and a View to any.
package ledger

import (
	"errors"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/bitmap"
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
)

// A Ledger judges the operations in one log.
type Ledger struct {
	log    *oplog.Log
	wanted op.ID // the database, if it was named before its genesis arrived
	err    error // sticky: after a failed read, remembered verdicts may be wrong

	// These include what is staged.
	tree    *authority.Tree
	schemas schemas
	pasts   map[Pos]authority.Barriers // cache of the sets in notes
	// lateForRival is the row changes, ascending, that arrived after a policy change
	// which has a rival, and had not seen it, if a policy change upset them.
	lateForRival      []Pos
	lastRead          pastCatalog // readWrite's cache: neighbours mostly have the same past
	threats           *threats    // among all the schemas
	sieve, savedSieve sieve       // the second is as of the last Commit

	marks  []uint32 // scratch for pastOfAll
	staged []stagedOp
	aborts uint64
	view   View

	notedBars int // limit.NotedBars, but for tests
}

// keptStaged is the most room for staged operations that outlasts a commit.
const keptStaged = 1024

type stagedOp struct {
	Applied
	author oplog.Author
	uses   []*authority.Grant
}

// A Batch is what one Commit saved: the positions after From, up to To.
type Batch struct {
	From, To Pos
	Ops      []Applied
}

// An Applied is a saved operation, with the catalog of its own past, which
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

// Cancelled is the operations that are not live, as of the last Commit.
func (l *Ledger) Cancelled() bitmap.Set { return l.view.Cancelled }

// Generation is View().Generation.
func (l *Ledger) Generation() uint64 { return l.view.Generation }

// View is the state as of the last Commit.
func (l *Ledger) View() View { return l.view }

// Founders is the founders' keys, and how many must sign to act as "founder".
func (l *Ledger) Founders() (keys []op.Key, threshold int) { return l.tree.Founders() }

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
		if author, ok := l.log.AuthorOf(o.Author); ok {
			if p := l.log.At(author, o.Seq-1); p != 0 && l.log.ID(p) == id {
				return p
			}
		}
	} else if len(o.Uses) > 0 && id == o.Uses[0].Op {
		if g := l.tree.Grant(o.Uses[0]); g != nil {
			return g.Act.Pos
		}
	}
	return l.log.Find(id)
}

// Append stages an operation that is not in the log yet. Later checks see it.
func (l *Ledger) Append(v Valid) Pos {
	if v.aborts != l.aborts {
		panic("ledger: the operation was checked against a log that has been rolled back")
	}
	o, p := v.op.Op(), l.log.Len()+1
	n := note{past: v.past, uses: v.uses, memo: v.memo}
	switch body := o.Body.(type) {
	case op.Rows:
		n.barredBy, n.lateForRival = l.barAsLate(p, v, body)
	case op.Merge:
	default:
		n.act = v.act
		l.record(p, v.act, body, v.version, v.past.Barriers)
		if v.act.IsBarrier() {
			n.past = past{Barriers: v.past.With(v.act)}
		}
		if v.version != nil && v.version.IsBarrier() {
			n.bars = l.barEarlier(l.schemas.last(), v.parents, l.log.Heads())
			n.firstMissed = l.schemas.last().firstMissed
		}
	}
	mark, bytes := l.encode(p, o.Author, n)
	if v.local {
		mark |= markLocal
	}
	p = l.log.Append(v.op, v.parents, uint32(mark), bytes) // if that is 0, Commit will fail
	l.staged = append(l.staged, stagedOp{Applied{o, v.catalog}, l.log.Entry(p).Author, v.uses})
	return p
}

// record adds an act to the tree, and its schema, if it has one, to the schemas.
func (l *Ledger) record(p Pos, a *authority.Act, body op.Body, version *schema.Version, past authority.Barriers) {
	a.Pos = p
	if genesis, ok := body.(op.Genesis); ok {
		l.tree.Found(a, genesis)
	} else {
		l.tree.Add(a)
	}
	if version != nil {
		l.schemas.add(a, version, past)
		l.threats = &threats{among: l.schemas.all}
	}
}

// Commit saves what is staged, and judges all its barriers together. If it
// fails, the ledger is as it was after the last Commit that did not.
func (l *Ledger) Commit(nowMs int64) (Batch, error) {
	return l.CommitAside(nowMs, func(save func()) { save() })
}

// CommitAside is Commit, but has aside run the part that waits for the disk. While that
// runs, others may read the ledger and call CheckAhead, and nobody may append or abort.
func (l *Ledger) CommitAside(nowMs int64, aside func(save func())) (Batch, error) {
	batch := Batch{From: l.view.Len, To: l.log.Len()}
	if len(l.staged) == 0 {
		return batch, l.failure()
	}
	// Judging reads the log, and so can fail. It goes first, and changes nothing.
	next := l.rejudge(l.view, l.tree.All())
	next.forks = l.forksWithStaged()
	err := l.failure()
	if err == nil {
		flush := l.log.Seal(nowMs)
		aside(flush.Save)
		err = l.log.Finish(flush)
	}
	if err != nil {
		l.Abort()
		return Batch{From: batch.From, To: batch.From}, fmt.Errorf("saving operations: %w", err)
	}
	batch.Ops = make([]Applied, len(l.staged))
	for i, s := range l.staged {
		batch.Ops[i] = s.Applied
	}
	staged := l.staged
	l.publish(next)
	if cap(staged) <= keptStaged {
		clear(staged)
		l.staged = staged[:0]
	}
	return batch, nil
}

func (l *Ledger) publish(next View) {
	if next.verdicts != l.view.verdicts {
		next.Generation++
	}
	l.schemas.commit()
	next.Len, next.Catalog, next.schemas = l.log.Len(), l.schemas.latest, l.schemas
	l.view, l.staged, l.savedSieve = next, nil, l.sieve
}

// Abort forgets everything that is staged.
func (l *Ledger) Abort() {
	l.log.Rollback()
	l.tree.Truncate(l.view.Len)
	l.schemas.rollback(l.view.schemas)
	clear(l.pasts)
	l.lateForRival, l.lastRead = l.lateForRival[:l.savedLate()], pastCatalog{}
	l.threats, l.sieve = &threats{among: l.schemas.all}, l.savedSieve
	l.staged = nil
	l.aborts++
}

// failure is the read that failed, if one has. Nothing worked out since can be
// trusted, since a failed read answers with zeros.
func (l *Ledger) failure() error {
	if l.err != nil {
		return l.err
	}
	return l.log.Err()
}

func (l *Ledger) fail(p Pos, err error) {
	if l.err == nil && err != nil {
		l.err = fmt.Errorf("reading operation %d of the log: %w", p, err)
	}
}

func (l *Ledger) read(p Pos) oplog.Record {
	r, err := l.log.Read(p)
	l.fail(p, err)
	return r
}

// now judges under every barrier, staged ones included.
func (l *Ledger) now() authority.Judge { return l.tree.Under(l.tree.All()) }

// chains is the log as authority sees it.
type chains struct{ log *oplog.Log }

func (c chains) Precedes(p, tip Pos) bool {
	e := c.log.Entry(p)
	if !c.log.Forked(e.Author) {
		return true
	}
	return e.Seq < c.log.Entry(tip).Seq && c.log.Ancestor(tip, e.Seq) == p
}

// A Fork is a key whose operations do not form one chain.
type Fork struct {
	Key      op.Key
	Branches int
}

// forksWithStaged returns the same slice as before if nothing has changed.
func (l *Ledger) forksWithStaged() []Fork {
	forks := l.view.forks
	var seen map[oplog.Author]bool
	for _, s := range l.staged {
		if !l.log.Forked(s.author) || seen[s.author] {
			continue
		}
		if seen == nil {
			seen = map[oplog.Author]bool{}
		}
		seen[s.author] = true
		f := l.fork(s.author)
		if i, found := slices.BinarySearchFunc(forks, f, compareForks); !found {
			forks = slices.Insert(slices.Clip(forks), i, f)
		} else if forks[i] != f {
			forks = slices.Clone(forks)
			forks[i] = f
		}
	}
	return forks
}

func (l *Ledger) fork(a oplog.Author) Fork { return Fork{l.log.KeyOf(a), len(l.log.Tips(a))} }

func compareForks(a, b Fork) int { return a.Key.Compare(b.Key) }
