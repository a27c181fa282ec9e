package gossip

import (
	"errors"
	"hash/maphash"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/gossip/message"
	"tidewatch.example/tidewatch/internal/sync/sketch"
)

// A source is the half of a link on which we read the peer's feed.
type source struct {
	salt       sketch.Salt
	syncs      bucket
	resync     time.Time // when to reconcile next; zero if there is no need
	syncing    bool      // our Sync awaits its answer
	symbols    int       // the size asked for by a Retry,
	mustList   bool      // or its request for a list
	locating   bool      // it carried landmarks
	depth, gap uint32    // where to cut the log for the next, if not 0, and the room for error
	cutting    bool      // it has yet to be sent, as it waits for that cut
	described  pos       // the log's length when it was sent
	unsaid     pos       // up to here the log may hold what it left out
	mismatches int       // reconciliations in a row that a wrong sum has caused
	refusal    string
	shown      bool // we have sent Credentials

	numbered  []numbered // by the feeder's number for the author, less 1
	strangers []*author  // those of them that were unknown here
	widest    uint64     // the largest window ever allowed
	lookups   bucket
	echoed    pos // where the last entry is in the log, if that is far back

	neighbours    int // authors that it says are one hop from it,
	weighed       int // and the count that routes were last chosen by
	wantsRoutes   bool
	routeChanges  bucket
	subscriptions []message.Subscription // to send in this step

	trail   trail       // the entries before the head
	entries ring[entry] // and the rest
	head    uint64      // the first entry that is not settled
	limit   uint64      // the feed may announce entries below this
	told    uint64      // the head in our last Credit

	run // since the last Start
	fetching
	rescue *rescue

	parcels  []*parcel // in order of arrival
	offer    *parcel
	bytes    int    // their size
	typical  int    // the size of recent ones on arrival
	earned   int    // the link's claim on the shared pool
	fetched  uint64 // operations admitted from this link
	caughtUp bool

	queued       uint64    // the step in which it connected, or last had an audition
	auditionEnds time.Time // zero outside one
}

// A run is the state of a feed from one Start to the next.
type run struct {
	running  bool // otherwise entries are counted and ignored
	began    time.Time
	level    uint64 // the entry that ends the backlog; an estimate until levelled
	levelled bool
	parked   bool // gets no credit, as enough other feeds bring the same backlog
	parkedAt pos  // the log's length when it was

	batches []batch // Haves that the head has yet to pass
	sum     uint64  // of the first batch's entries before the head
	settled []pos   // the same entries

	passed    []passedEntry // the latest entries passed over for want of standing
	unvouched bucket
	refunded  uint64    // standing.carried, when that bucket was last credited
	asks      int       // Vouch messages sent for them
	askAt     time.Time // when to send the next
}

type numbered struct {
	author *author
	seq    uint32 // of its last entry
}

// An entry is an announced operation. One of its fields is set.
type entry struct {
	pos   pos    // it is in our log
	claim *claim // it was not, when last we looked
}

// A claim is one peer's word that it has an operation that we want.
type claim struct {
	author   *author
	seq      uint32
	want     *want
	since    time.Time
	parcel   *parcel // the peer's copy
	asked    bool    // and not yet answered
	pushed   bool    // its last copy came unasked
	pulled   bool    // it has been asked for
	takeover bool    // while another peer owed it: see mayTakeOver
	live     bool    // it is not part of a backlog
	full     bool    // only the full form will do
	// spoiled is a hash of the Rest that came in a compact form that failed.
	// The full form shows whether the peer or its short names were to blame.
	spoiled uint64
}

type batch struct{ end, sum uint64 }

var restSeed = maphash.MakeSeed()

func hashRest(rest []byte) uint64 { return maphash.Bytes(restSeed, rest) | 1 }

// behind estimates how many of the feed's entries are not settled.
func (s *source) behind() uint64 {
	if !s.running {
		return 0
	}
	return minus(max(s.level, s.entries.end), s.head)
}

// abandon gives up everything outstanding on a feed, until its next Start.
func (g *Engine) abandon(l *link) {
	s := &l.source
	for _, p := range s.parcels {
		g.pool.discard(p)
	}
	s.entries.forget(s.entries.end)
	s.trail.restart(s.entries.end)
	s.parcels, s.rescue, s.head = nil, nil, s.entries.end
	s.run, s.fetching = run{}, fetching{}
}

func (g *Engine) onStart(l *link, m *message.Start) error {
	s := &l.source
	if !s.syncing {
		return errors.New("a Start without Sync")
	}
	g.abandon(l)
	if m.Notice != "" && s.refusal != m.Notice {
		g.Logger.Warn("a peer will let this device read only so far", "peer", l.peer.Short(), "reason", m.Notice)
	}
	g.answeredSync(l)
	s.depth, s.refusal = 0, m.Notice
	s.run = run{running: true, began: g.now, refunded: g.standing.carried, level: s.head + m.Backlog}
	if m.Backlog > limit.BulkBacklog && !s.auditioning() && g.bulkSources(l) >= g.inflow.places() {
		s.park(g.seen)
	}
	s.limit, s.told = max(s.limit, s.head+limit.FirstWindow), s.head
	s.widest = max(s.widest, limit.FirstWindow)
	return nil
}

func (s *source) onLevel() {
	if !s.levelled {
		s.level, s.levelled = s.entries.end, true
	}
}

// author looks up the feeder's name for an author, or learns it.
func (g *Engine) author(l *link, name message.Author) (*numbered, error) {
	s := &l.source
	if name.Number != 0 {
		if int(name.Number) > len(s.numbered) {
			return nil, errors.New("an author that was never introduced")
		}
		return &s.numbered[name.Number-1], nil
	}
	a := g.authors.named(*name.Key)
	if s.numbered = append(s.numbered, numbered{author: a}); len(s.numbered) > len(g.authors.byKey) {
		return nil, errors.New("an author introduced twice")
	}
	if !a.logged {
		s.strangers = append(s.strangers, a)
	}
	// An honest feed gets no credit beyond one share, and has another in flight.
	if most := 2 * s.strangersShare(); len(s.strangers) > most+most/4 && l.drop == nil && g.countStrangers(l) > most {
		g.close(l, errors.New("mentions too many keys that are unknown here"))
	}
	return &s.numbered[len(s.numbered)-1], nil
}

func (s *source) strangersShare() int {
	return int(min(s.widest, 2*limit.OpeningWindow)) + limit.Strangers
}

// countStrangers counts the keys that a feed has mentioned and are still unknown.
func (g *Engine) countStrangers(l *link) int {
	s := &l.source
	s.strangers = slices.DeleteFunc(s.strangers, g.known)
	return len(s.strangers)
}

func (g *Engine) known(a *author) bool { return a.logged || g.ledger.Access(a.key).Member }

func (g *Engine) onHave(l *link, m *message.Have) error {
	s := &l.source
	if s.entries.end+uint64(len(m.Entries)) > s.limit {
		return errors.New("entries beyond the credit given")
	}
	held := 0
	for i, e := range m.Entries {
		if i%warmOps == 0 && !s.caughtUp {
			g.warmEntries(s, m.Entries[i:])
		}
		n, err := g.author(l, e.Author)
		if err != nil {
			return err
		}
		if n.seq++; e.Seq != 0 {
			n.seq = e.Seq
		}
		if !s.running {
			s.entries.push(entry{})
		} else if p := g.lookUpNext(s, n.author, n.seq, e.ID); p != 0 {
			s.entries.push(entry{pos: p})
			held++
		} else {
			live := s.levelled || s.caughtUp && s.behind() < limit.FirstWindow
			c := g.spare.claim(claim{author: n.author, seq: n.seq, live: live, since: g.now, want: g.pool.want(n.author, n.seq, e.ID)})
			if c.want.sought = true; n.author.upstream() == l {
				c.want.overdue = true // it comes with this entry or not at all
			}
			s.entries.push(entry{claim: c})
		}
	}
	if !s.running {
		s.head = s.entries.end
		s.entries.forget(s.head)
		s.trail.restart(s.head)
		return nil
	}
	l.conduct.echoes.spend(g.now, g.rereads(l), float64(held))
	g.acknowledge(l, s.entries.end-uint64(len(m.Entries)))
	s.batches = append(s.batches, batch{s.entries.end, m.Sum})
	return nil
}

// lookUp finds an operation in the log by its id if known, and else by its name.
func (g *Engine) lookUp(a *author, seq uint32, id *op.ID) pos {
	if id != nil {
		if w := g.pool.byID[*id]; w != nil && w.sought && w.pos == 0 {
			return 0
		}
		return g.log.Find(*id) // whatever its name, which may be a lie
	}
	if !a.logged || seq == 0 {
		return 0
	}
	return g.log.At(a.number, seq)
}

// lookUpNext is lookUp for a feed's next entry. A peer that fetches our log announces it
// back in the same order, and a guess then saves a walk down the author's chain.
func (g *Engine) lookUpNext(s *source, a *author, seq uint32, id *op.ID) pos {
	if guess := s.echoed + 1; guess > 1 && id == nil && seq != 0 && a.logged && !g.log.Forked(a.number) {
		if e := g.log.Entry(guess); e.Author == a.number && e.Seq == seq {
			s.echoed = guess
			return guess
		}
	}
	p := g.lookUp(a, seq, id)
	if s.echoed = 0; p != 0 && minus(uint64(g.seen), uint64(p)) > limit.LogRecentOps {
		s.echoed = p
	}
	return p
}

// answered returns the claim that entry n's bytes would satisfy, if any.
func (g *Engine) answered(l *link, n uint64) (*claim, error) {
	s := &l.source
	if n >= s.entries.end {
		return nil, errors.New("an operation that was never announced")
	}
	if s.strike(g.now, n) && g.now.Before(l.conduct.arrearsUntil) {
		l.conduct.arrearsUntil = l.conduct.arrearsUntil.Add(-arrearsPaid)
	}
	if n >= s.head {
		if c := s.entries.at(n).claim; c != nil && c.want.pos == 0 && c.parcel == nil {
			if c.pushed, c.asked = !c.asked, false; c.want.askedOf == l {
				c.want.askedOf = nil
			}
			return c, nil
		}
	}
	g.counters.duplicates++
	return nil, nil
}

// awaits reports whether entry n is announced and not in the log.
func (s *source) awaits(n uint64) bool {
	if n < s.head || n >= s.entries.end {
		return false
	}
	c := s.entries.at(n).claim
	return c != nil && c.want.pos == 0
}

func (g *Engine) onCompact(l *link, m *message.Compact) error {
	s := &l.source
	if m.Entry%warmOps == 0 && !s.caughtUp {
		g.warmAnswers(s, m.Entry)
	}
	far := make([]*author, 0, 8)
	for _, name := range m.Far { // even if the operation is not needed, its introductions are
		n, err := g.author(l, name.Author)
		if err != nil {
			return err
		}
		far = append(far, n.author)
	}
	if len(m.Rest) == 0 && s.awaits(m.Entry) {
		s.promised = g.now
		return nil
	}
	c, err := g.answered(l, m.Entry)
	if c == nil || c.full {
		return err
	}
	if s.lookups.level(g.now, limit.Lookups) < 0 { // see spoil
		c.full = true
		return nil
	}
	size := parcelBytes + len(m.Rest) + nearBytes*(len(m.Near)+len(m.Far)) + wantBytes*len(m.Exact)
	if c.pushed && m.Entry != s.head && !g.roomForPush(l, m.Entry, size) ||
		!g.makeRoom(l, size, m.Entry == s.head || !c.pushed && g.roomForAnswer(l, size)) {
		return nil
	}
	p := &parcel{from: l, claim: c, size: size, compact: true, depth: m.Depth, catalog: m.Catalog, rest: slices.Clone(m.Rest)}
	p.known, p.open = g.spare.parents[:0], g.spare.open
	for _, distance := range m.Near {
		switch n := m.Entry - uint64(distance); {
		case s.trail.positions.holds(n):
			if at := *s.trail.positions.at(n); at != 0 {
				p.known = append(p.known, at)
			} else {
				p.addParent(s.trail.passedOver(n))
			}
		case !s.entries.holds(n):
			return errors.New("a parent from before the feed's start")
		case s.entries.at(n).claim != nil:
			p.addParent(s.entries.at(n).claim.want)
		default:
			p.known = append(p.known, s.entries.at(n).pos)
		}
	}
	for i, name := range m.Far {
		if at := g.lookUp(far[i], name.Seq, nil); at != 0 {
			p.known = append(p.known, at)
		} else {
			p.addParent(g.pool.want(far[i], name.Seq, nil))
			p.size += wantBytes
		}
	}
	for _, id := range m.Exact {
		g.addParentID(p, id)
	}
	g.spare.fit(p)
	g.pool.add(p)
	return nil
}

func (g *Engine) onFull(l *link, m *message.Full) error {
	c, err := g.answered(l, m.Entry)
	if c == nil {
		return err
	}
	o, err := op.Skim(m.Op)
	if err != nil {
		return err
	}
	if o.Author != c.author.key || o.Seq != c.seq || c.want.exact && o.ID != c.want.id {
		return errors.New("an operation other than the one announced")
	}
	if c.spoiled != 0 && c.spoiled != hashRest(o.Rest()) {
		g.charge(l, wasteForgery, reasonSignature, errors.New("sent an operation corrupted"))
	}
	c.spoiled = 0
	if g.makeRoom(l, fullSize(o), m.Entry == l.source.head) {
		g.addFull(l, c, o)
	}
	return nil
}

func (g *Engine) onOffer(l *link, m *message.Offer) error {
	o, err := op.Skim(m.Op)
	if err != nil {
		return err
	}
	s := &l.source
	if !s.lookups.take(g.now, limit.Lookups, 1+float64(len(o.Parents))/16) || g.holds(o) {
		return nil
	}
	// One offer at a time gets in even when the feed has filled the link's quota.
	if g.makeRoom(l, fullSize(o), s.offer == nil || s.offer.gone) {
		p := g.addFull(l, nil, o)
		if p.expires = g.now.Add(limit.OfferLife); s.offer == nil || s.offer.gone {
			s.offer = p
		}
	}
	return nil
}

// holds reports whether o is in the log.
func (g *Engine) holds(o *op.Op) bool {
	a, ok := g.log.AuthorOf(o.Author)
	return ok && o.Seq <= g.log.Top(a) && g.log.Find(o.ID) != 0
}
