// Package pending takes operations from their arrival to their admission.
//
// An arrival is one link's copy of one operation. It goes through these stages:
//
//	queued      it has come, and its bytes are as they were on the link (source.go)
//	parked      it waits for a parent, or for the entries before it on its list
//	assembled   its parents have been found (assemble.go)
//	verified    its id has been worked out and its signature checked, in a batch with others (batch.go)
//	admitted, or set aside if it is unwanted (admit.go, aside.go)
//
// A wanted operation may first need its cancelled ancestors (ancestors.go, backfill.go).
//
// An operation can be assembled as soon as its parents have been, so a chain of any depth is
// verified in one batch. If a parent then fails, its children are queued again.
//
// Every copy belongs to its link, and counts against that link's memory. Nothing is concluded
// about an operation from a copy that fails.
package pending

import (
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/pipeline"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/sync/backfill"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/fetch"
	"tidewatch.example/tidewatch/internal/sync/hints"
	"tidewatch.example/tidewatch/internal/sync/missing"
	"tidewatch.example/tidewatch/internal/sync/names"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// Config is what a Pool works with.
type Config struct {
	History   dag.Writer
	Table     *missing.Table
	Directory *names.Directory
	Pipeline  *pipeline.Pipeline
	// OnAdmitted is told of each operation that is new, with the hops that it came and the
	// links that had listed it.
	OnAdmitted func(now time.Time, i dag.Index, hops uint8, listed missing.Links)
	// Bulk gains the cancelled operations that are admitted in large sets, for the sake of a descendant.
	Bulk *bitmap.Editor
	// Hints gains those of the operations that are admitted.
	Hints *hints.Cache
}

// Counts are totals since the Pool was made.
type Counts struct {
	Admitted, Verified, Batches uint64
	Duplicates                  uint64 // copies of operations that another copy had brought
	Spoilt                      uint64 // records that gave a wrong id or a bad signature
	Unwanted                    uint64 // operations that were set aside
	Backfills                   uint64 // requests for ancestors
}

// A Pool has every link's arrivals.
type Pool struct {
	Config
	Counts
	// Congested says that the device's own line is full. The owner sets it.
	Congested bool

	sources []*Source // but for those that rest
	// waiters has the arrivals that are parked behind each operation that is Lacking.
	waiters map[*missing.Op][]*arrival
	// later has the verified arrivals that the history has put off, and their descendants, in order.
	later []*arrival
	// paced is the same for those that may have to wait for long: see paced.go.
	paced []*arrival
	aside aside
	// discredited has the authors who had ancestors taken in for an operation that proved invalid.
	discredited map[op.Key]bool
	loans       backfill.Loans
	walks       uint64 // how many have been started

	// farParents has the old parents that were named last, most of which made grants. It keeps no ids.
	farParents names.Cache

	// work counts the arrivals that this call of Admit has looked at, and its dear lookups.
	work int
	// budget is the most of that for this call, which began at calledAt, and batch for any.
	budget, batch int
	calledAt      time.Time
	// first is the source that had the last turn with its arrivals, and climber with its ancestors.
	first, climber int
	sponsors       recentSponsors

	// open is the batch that is being gathered, and started has those in the pipeline, oldest first.
	open    *batch
	started []*batch
	// oldestIsDue is set by fill if the oldest started batch is the next thing to be offered.
	oldestIsDue bool
	// db is the history's DB as last seen. It is replaced, and never changed in place.
	db *op.ID

	// The rest is scratch space.
	record       wire.Record
	builder      builder
	spares       spares
	warmedChains [history.WarmedOps]uint32
	warmed       [history.WarmedOps]*op.Op
}

// An arrival is one link's copy of an operation.
type arrival struct {
	fetch.Delivery
	source *Source
	hops   uint8
	bytes  int // what it is charged to its link's memory

	// It came as a record under that catalog, or else in full form, which is verified at once.
	record  []byte
	room    []byte // is empty, and has the memory of record
	catalog *[32]byte
	hint    op.Hint

	// These are set while it is parked.
	waits  reason
	parent *missing.Op // the one that it waits for

	// These are set once it is assembled.
	copy *missing.Copy
	parentage

	// These are what a builder needs of an assembled record. Rest is nil once it has been built.
	rest    []byte
	heldIDs []op.ID // of the parents that are not assumed
	db      *op.ID
	depth   uint32

	// These are set once it is built, and once it is verified.
	form     *op.Op
	verified op.Verified

	// sake is the wanted operation for which it is taken, if it is an ancestor.
	sake *missing.Op
	// walk is set while its ancestors are being admitted, whether it is assembled or parked for them.
	walk *carrying

	hasWaited bool // it has been parked behind a parent
	paced     bool // it is or has been in the pool's list of that name
	carried   bool // cancelled ancestors have been taken in for its sake
	overdrawn bool // and its link may have no more taken in
}

// A parentage is the parents of an assembled arrival: those that are held, and those that are not.
type parentage struct {
	parents []dag.Index
	unheld  []*missing.Op
	// assumed has the copies of the parents that were still being checked when the record was assembled.
	// Each may yet be withdrawn, and its name then come to stand for another branch.
	assumed []*missing.Copy
}

// NewPool makes an empty pool.
func NewPool(config Config) *Pool {
	return &Pool{
		Config: config, batch: limit.AdmitBatch / 4, waiters: map[*missing.Op][]*arrival{}, discredited: map[op.Key]bool{},
		db: new(op.ID), open: new(batch),
		farParents: names.NewCache(2048),
		aside:      aside{copies: map[*missing.Op]*arrival{}},
	}
}

// bulk is op.Op.Bulk, for an arrival that is assembled and need not be built.
func (a *arrival) bulk() int {
	if a.form != nil {
		return a.form.Bulk()
	}
	return len(a.rest) / limit.BulkBytes
}

// Admit admits what it can of what has come, up to about that many operations. It reports
// whether more could be admitted at once.
func (p *Pool) Admit(now time.Time, most int) (more bool) {
	p.pace(now)
	if len(p.started)+len(p.open.arrivals) == 0 && p.spares.review(now) {
		p.open = new(batch)
	}
	p.reviewAside(now)
	p.expireAside(now)
	p.work, p.budget = 0, min(p.batch, most)
	p.retry(now)
	p.retryPaced(now)
	// Ancestors have a budget of their own, so that a flood of them and other operations hold each other up little.
	moreAncestors := p.climbAll(now)
	for offered := 0; offered < p.budget; {
		if p.oldestIsDue {
			offered += p.offerOldest(now, p.budget-offered)
		}
		if p.fill(now, p.batch < most); !p.oldestIsDue {
			break
		}
	}
	p.Directory.Update()
	for _, s := range p.sources {
		s.list.Advance(now)
		s.expireCache(now)
	}
	return moreAncestors || len(p.started) > 0 || p.work >= p.budget && len(p.later) < limit.AdmitBatch/2
}

// fill assembles arrivals until the pipeline is full, the budget is spent, or none is left.
// A slow processor leaves nothing in the pipeline for the next call, since live operations would wait behind that.
func (p *Pool) fill(now time.Time, isSlow bool) {
	isDry := false
	for p.mayAssemble() && !isDry {
		p.Directory.Update()
		for _, s := range p.sources {
			s.reviewHead(now)
		}
		isDry = !p.round(now)
		if len(p.started) == 0 {
			p.closeOpen(now)
		}
	}
	isHalted := isDry || len(p.later) >= limit.AdmitBatch || isSlow && p.work >= p.budget
	if isHalted {
		p.closeOpen(now)
	}
	p.oldestIsDue = len(p.started) >= batchesAhead || len(p.started) > 0 && isHalted
}

func (p *Pool) mayAssemble() bool {
	return p.work < p.budget && len(p.later) < limit.AdmitBatch && len(p.started) < batchesAhead
}

// pace sizes the batch by how long the last full one took, so that a slow processor goes on
// answering its peers while it works through a backlog. The further behind it is, the less its answers
// are worth, and the more it needs what large batches save.
func (p *Pool) pace(now time.Time) {
	const leastBatch, lagPerStep = 64, 4
	longestStep := min(max(p.History.Lag(now)/lagPerStep, 200*time.Millisecond), 1500*time.Millisecond)
	switch took := now.Sub(p.calledAt); {
	case p.work < p.batch:
	case took > longestStep:
		p.batch = max(p.batch/2, leastBatch)
	case took < longestStep/2:
		p.batch = min(p.batch*2, limit.AdmitBatch)
	}
	p.calledAt = now
}

// retry offers the history what it put off. Only their bulk counts against the budget, so that
// barriers which came together are judged together.
func (p *Pool) retry(now time.Time) {
	later := p.later
	p.later = nil
	for i, a := range later {
		if p.work >= p.budget {
			p.later = append(p.later, later[i:]...)
			return
		}
		if i%history.WarmedOps == 0 {
			p.warm(later[i:])
		}
		bulk, before := a.form.Bulk(), p.Admitted
		p.offer(now, a)
		if p.Admitted > before {
			p.work += bulk
		}
	}
}

// round assembles queued arrivals. It takes a few from each link in turn, so that one link's
// backlog does not delay another's live operations. It reports whether there were any.
func (p *Pool) round(now time.Time) (found bool) {
	takers := p.sources
	if len(takers) > limit.StepLinks { // Each of a hub's idle links would otherwise look at all the others.
		takers = slices.DeleteFunc(slices.Clone(takers), func(s *Source) bool { return s.queue.len() <= s.turn() })
	}
	for idle := 0; idle < len(p.sources) && p.mayAssemble(); {
		p.first = (p.first + 1) % len(p.sources)
		s := takerOfTurn(p.sources[p.first], takers)
		if s == nil {
			idle++
			continue
		}
		idle, found = 0, true
		for count, ends := 0, p.work+s.turn(); p.work < ends && s.queue.len() > 0; count++ {
			if count%history.WarmedOps == 0 {
				p.warmQueued(&s.queue)
			}
			p.work++
			if a := s.dequeue(); p.assemble(now, a) {
				p.work += a.bulk()
				p.gather(a)
			}
		}
	}
	return found
}

// takerOfTurn is the source whose arrivals are assembled in a link's turn, or nil. A link with no arrivals lends its turn to one of the takers
// that has brought what the lender lists. So a backlog has the turns of all the links that list it.
func takerOfTurn(s *Source, takers []*Source) *Source {
	if s.queue.len() > 0 {
		return s
	}
	for _, other := range takers {
		if other.queue.len() > 0 && other.queue.front().Op.Listed.Has(s.list.Link()) {
			return other
		}
	}
	return nil
}

func (p *Pool) verifyNow(ops []*op.Op) []op.Verified {
	p.Verified += uint64(len(ops))
	p.Batches++
	return p.Pipeline.Verify(ops)
}

// wake queues the arrivals that were parked behind an operation.
func (p *Pool) wake(parent *missing.Op) {
	waiters := p.waiters[parent]
	if waiters == nil {
		return
	}
	delete(p.waiters, parent)
	for _, a := range waiters {
		a.parent = nil
		a.source.unpark(a)
		a.source.enqueue(a)
	}
}

func (p *Pool) stopWaiting(a *arrival) {
	others := slices.DeleteFunc(p.waiters[a.parent], func(other *arrival) bool { return other == a })
	if len(others) == 0 {
		delete(p.waiters, a.parent)
	} else {
		p.waiters[a.parent] = others
	}
	a.parent = nil
}

// release gives back the memory of an arrival that is finished with. The next to come may take its place.
func (p *Pool) release(a *arrival) {
	a.source.list.Hold(-a.bytes)
	a.source.arrivals--
	p.disassemble(a)
	a.record, a.form, a.verified = nil, nil, op.Verified{}
	if cap(a.room) > keptRecord {
		a.room = nil
	}
	p.spares.arrivals.put(a, p.spares.most())
}

// disassemble takes an arrival back to the state in which it came.
func (p *Pool) disassemble(a *arrival) {
	if a.parents != nil {
		p.spares.putParentage(a.parentage)
	}
	a.copy, a.parentage, a.walk = nil, parentage{}, nil
	if a.record != nil {
		a.form, a.verified = nil, op.Verified{}
	}
}

// Len is the number of operations that are in memory and not admitted.
func (p *Pool) Len() int {
	count := len(p.aside.copies)
	for _, s := range p.sources {
		count += s.arrivals
	}
	return count
}

// Ready is the number of arrivals that wait only for the processor or the disk.
func (p *Pool) Ready() int {
	count := len(p.later) + len(p.open.arrivals)
	for _, b := range p.started {
		count += len(b.arrivals) - b.offered
	}
	for _, s := range p.sources {
		count += s.queue.len()
	}
	return count
}

// IsBackfilling reports whether any link's list waits for ancestors.
func (p *Pool) IsBackfilling() bool { return slices.ContainsFunc(p.sources, (*Source).Backfilling) }

// Waiting reports whether time alone could give Admit something to do.
func (p *Pool) Waiting() bool {
	waits := func(s *Source) bool {
		return s.parked[s.list.Head()] != nil || s.cache.Bytes() > 0 && !s.cache.Awaits()
	}
	return len(p.later)+len(p.paced) > 0 || len(p.aside.copies) > 0 || slices.ContainsFunc(p.sources, waits)
}
