package pending

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/backfill"
	"tidewatch.example/tidewatch/internal/sync/fetch"
	"tidewatch.example/tidewatch/internal/sync/missing"
	"tidewatch.example/tidewatch/internal/sync/push"
	"tidewatch.example/tidewatch/internal/sync/ring"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A Source has the arrivals of one link.
type Source struct {
	// Key is the peer's. The owner sets it.
	Key op.Key
	// OnLie, if set, is told of the link's first lie. That may show only after the link has gone.
	OnLie func()
	// Trusted says that the link's key is a member's, and has never lied. The owner sets it.
	Trusted bool

	// The Pool sets these, for the owner to act on.
	Fault      error  // the link has lied
	Waste      int    // operations checked in vain, which the owner resets
	WrongStart bool   // the list's start was a wrong guess; the owner resets it
	Unjudged   op.ID  // the last operation on the list whose grant was lacking, and may have been left out; the owner resets it
	Fetched    uint64 // operations that were admitted from the link
	// FetchedIn has the groups of those, ascending. It is replaced, and never changed in place.
	FetchedIn []string

	pool    *Pool
	list    *fetch.List
	catalog *[32]byte // for the records that come next
	hint    op.Hint   // the last that came, until a record takes it

	isResting bool // see Rest

	arrivals int // all that are charged to it
	queue    queue
	isHasty  bool                // the last of its admissions that was sampled had a hasty sponsor: see haste.go
	parked   map[uint64]*arrival // by entry
	head     uint64              // the list's head when last looked at
	headAt   time.Time           // since when it has been there

	// spoilt has the hash of the rest of each record that failed, to compare with its full form.
	spoilt map[uint64][sha256.Size]byte
	// spoiltInTurn counts the records that have lately failed, each after it had waited. The last did at spoiltAt.
	spoiltInTurn int
	spoiltAt     time.Time
	// dearCredit is how many more records with many old parents it may have looked up unchecked.
	dearCredit int

	// strayAmong is History.Partitions as of when the list first had a stray proof, or zero.
	strayAmong int

	backfilling

	aside      ring.Ring[asideCopy] // the unwanted operations that it brought, oldest first
	asideBytes int
	asideAt    time.Time // when it last brought one

	// overflowing has the chains that the list is to leave out, and unwanted the requests for that which have yet to be sent.
	overflowing map[wire.Tag]bool
	unwanted    []wire.Unwanted
}

// A reason is what a parked arrival waits for.
type reason uint8

const (
	forParent    reason = 1 + iota
	forHead             // its parents are known only by id, so the entries before it must be settled first
	forAncestors        // which are being fetched backwards
)

// arrivalBytes is the memory that an arrival takes besides its bytes.
const arrivalBytes = 192

// Add makes the Source of a new link.
func (p *Pool) Add(list *fetch.List) *Source {
	s := &Source{pool: p, list: list, catalog: new([32]byte), dearCredit: firstDearCredit, parked: map[uint64]*arrival{}, spoilt: map[uint64][sha256.Size]byte{}}
	s.cache = backfill.NewCache(p.History)
	p.sources = append(p.sources, s)
	return s
}

// Remove forgets a Source.
func (p *Pool) Remove(s *Source) {
	s.Void()
	for s.aside.Len() > 0 {
		p.dropOldestAside(s)
	}
	p.sources = slices.DeleteFunc(p.sources, func(other *Source) bool { return other == s })
}

// Void drops the arrivals that depend on the link's list, which is about to end.
func (s *Source) Void() {
	for s.queue.len() > 0 {
		s.pool.release(s.dequeue())
	}
	for _, a := range s.parked {
		s.unpark(a)
		s.pool.release(a)
	}
	clear(s.spoilt)
	s.cache.Clear()
	s.hasGaps, s.strayAmong = false, 0
	s.overflowing, s.unwanted = nil, nil
}

func (s *Source) noteStray() { s.strayAmong = cmp.Or(s.strayAmong, s.pool.History.Partitions()) }

// MayLackProof reports whether the list has had a stray proof, and a new group has come since.
// That may be the proof's group, so the list must be opened again.
func (s *Source) MayLackProof() bool {
	return s.strayAmong != 0 && s.strayAmong != s.pool.History.Partitions()
}

// OnCatalog takes the catalog of the records that follow.
func (s *Source) OnCatalog(m *wire.Catalog) {
	hash := m.Hash
	s.catalog = &hash
}

// OnHint takes the hint for the next record.
func (s *Source) OnHint(hint *op.Hint) { s.hint = *hint }

// An arrival's room has little more than twice the bytes that its link is charged for, and is used again up to keptRecord.
const smallRecord, keptRecord = 128, 2 << 10

// mostParentsBytes bounds all of a record but its rest.
const mostParentsBytes = 48 << 10

// OnRecord takes a record that has come that many hops. It does not keep record.
func (s *Source) OnRecord(d fetch.Delivery, record []byte, hops uint8) error {
	switch {
	case d.Op == nil:
	case len(record) > d.Class.Bytes()+mostParentsBytes:
		return errors.New("a record is larger than its entry said")
	case !s.list.HasRoomFor(d.Number, len(record)):
		s.list.WantAgain(d.Number)
		s.Waste += wasteOf(len(record))
	default:
		s.take(arrival{Delivery: d, hops: hops, record: record, catalog: s.catalog, hint: s.hint}, len(record))
		s.hint = op.Hint{}
	}
	return nil
}

// OnFull takes a full form. It does not keep encoded.
func (s *Source) OnFull(d fetch.Delivery, encoded []byte) error {
	if d.Op == nil {
		return nil
	}
	o, err := op.Skim(encoded)
	if err != nil {
		return fmt.Errorf("a full form: %w", err)
	}
	hasName := d.Fits(wire.TagOf(o.Author, o.Partition)) && o.Seq == d.Seq
	hasID := d.ID == nil || o.ID == *d.ID
	if !hasName || !hasID || len(o.Rest()) > d.Class.Bytes() {
		return errors.New("a full form is not that of its entry")
	}
	if sum, wasSpoilt := s.spoilt[d.Number]; wasSpoilt && sum != sha256.Sum256(o.Rest()) {
		return fmt.Errorf("a record was not that of its full form: %w", op.ErrSignature)
	}
	delete(s.spoilt, d.Number)
	verified := s.pool.verifyNow([]*op.Op{o})[0]
	switch {
	case verified.Op() == nil:
		return fmt.Errorf("a full form: %w", op.ErrSignature)
	case !s.list.HasRoomFor(d.Number, len(encoded)):
		s.list.WantFull(d.Number)
		s.Waste += wasteOf(len(encoded))
	default:
		s.take(arrival{Delivery: d, hops: push.Pulled, form: o, verified: verified}, len(encoded))
	}
	return nil
}

// take copies an arrival, and its record.
func (s *Source) take(come arrival, size int) {
	a := s.pool.spares.arrivals.take()
	if a == nil {
		a = new(arrival)
	}
	if come.room = a.room; come.record != nil {
		if come.room == nil || len(come.record) > cap(come.room) || len(come.record) < cap(come.room)/2-smallRecord {
			come.room = make([]byte, 0, len(come.record)+min(len(come.record)/4, smallRecord))
		}
		come.record = append(come.room, come.record...)
	}
	*a = come
	a.source, a.bytes = s, size+arrivalBytes
	s.list.Hold(a.bytes)
	s.arrivals++
	s.enqueue(a)
}

// blame notes the link's first lie.
func (s *Source) blame(lie error) {
	if s.Fault != nil {
		return
	}
	s.Fault = lie
	if s.OnLie != nil {
		s.OnLie()
	}
}

func (s *Source) enqueue(a *arrival) {
	a.Op.Queued++
	s.queue.push(a)
}

// requeue has an arrival assembled afresh, unless its list has ended.
func (s *Source) requeue(a *arrival) {
	if !s.isCurrent(a) {
		s.pool.release(a)
		return
	}
	s.pool.disassemble(a)
	s.enqueue(a)
}

func (s *Source) dequeue() *arrival {
	a := s.queue.pop()
	a.Op.Queued--
	return a
}

// isCurrent reports whether the link's list has yet to pass an arrival's entry. A list that ends passes them all.
func (s *Source) isCurrent(a *arrival) bool {
	return a.Number >= s.list.Head()
}

// park puts an arrival by, in place of any other for its entry.
func (s *Source) park(a *arrival, waits reason) {
	if other := s.parked[a.Number]; other != nil {
		s.unpark(other)
		s.pool.release(other)
	}
	s.pool.disassemble(a)
	a.waits = waits
	a.Op.Park(s.list.Link())
	s.parked[a.Number] = a
}

func (s *Source) unpark(a *arrival) {
	if a.parent != nil {
		s.pool.stopWaiting(a)
	}
	a.waits, a.walk = 0, nil
	a.Op.Unpark(s.list.Link())
	delete(s.parked, a.Number)
}

// wakeOwn queues the link's own arrivals that were parked behind an operation.
func (s *Source) wakeOwn(parent *missing.Op) {
	for _, a := range slices.Clone(s.pool.waiters[parent]) {
		if a.source == s {
			s.unpark(a)
			s.enqueue(a)
		}
	}
}

// parkedInOrder lists the parked arrivals by their entries.
func (s *Source) parkedInOrder() []*arrival {
	return slices.SortedFunc(maps.Values(s.parked), func(a, b *arrival) int { return cmp.Compare(a.Number, b.Number) })
}

// reviewHead moves the list on, and sees to the arrival at its head if that is parked.
func (s *Source) reviewHead(now time.Time) {
	s.list.Advance(now)
	s.reviewParked(now)
	head := s.list.Head()
	for entry := max(s.head, s.list.First()); entry < head && len(s.parked)+len(s.spoilt) > 0; entry++ {
		delete(s.spoilt, entry)
		if a := s.parked[entry]; a != nil { // another link's copy was quicker
			s.unpark(a)
			s.pool.release(a)
		}
	}
	a := s.parked[head]
	if head != s.head || a == nil {
		s.head, s.headAt = head, now
	}
	switch {
	case a == nil:
		s.dropLaterCopy()
	case a.waits == forParent && now.Sub(s.headAt) >= limit.HeadPatience:
		s.unpark(a)
		s.pool.giveUp(a, true)
	case a.waits == forHead && a.Op.Stage != missing.Assembled, a.waits == forAncestors && s.pool.walkIsOver(a):
		s.unpark(a)
		s.enqueue(a)
		s.asideAt = now
	}
}

// dropLaterCopy is for a list that names the head's operation again further on. A copy that is
// parked there waits for the head, which is not pulled while the link has a copy.
func (s *Source) dropLaterCopy() {
	o := s.list.HeadOp()
	if o == nil || !o.Parked().Has(s.list.Link()) {
		return
	}
	for _, a := range s.parkedInOrder() {
		if a.Op == o {
			s.unpark(a)
			s.list.WantAgain(a.Number)
			s.Waste += wasteOf(a.bytes)
			s.pool.release(a)
		}
	}
	s.list.WantAgain(s.list.Head())
}

// wasteOf is what it costs to check an operation of that size in vain.
func wasteOf(bytes int) int { return 1 + bytes/4096 }

func (s *Source) noteFetchedIn(partition string) {
	if i, found := slices.BinarySearch(s.FetchedIn, partition); !found && partition != "" {
		s.FetchedIn = slices.Insert(slices.Clip(s.FetchedIn), i, partition)
	}
}
