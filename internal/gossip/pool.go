package gossip

import (
	"maps"
	"math"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// A want is an operation that a peer has mentioned and the log lacks. Links
// share wants, so an operation is fetched once however many announce it.
type want struct {
	exact   bool  // it is named by id. Otherwise any branch of a fork satisfies it
	sought  bool  // the log has been searched for it, which need not be done for each peer
	late    bool  // a peer that does not boast had it so long ago that we pulled it
	overdue bool  // its push has failed, so there is no point in waiting for it
	id      op.ID // if exact
	pos     pos   // set once it is in the log

	// Each link's copy is kept apart, so that a liar's cannot shut out the truth.
	parcels []*parcel
	one     [1]*parcel // the usual room for those

	// passed is the last copy that verified and had no standing, and passedAt
	// is when. Its id outlives its bytes, so descendants can still be read.
	passed   *want
	passedAt time.Time

	askedOf *link
	askedAt time.Time

	swept uint64
}

type name struct {
	author *author
	seq    uint64 // without padding, the whole is hashed at once
}

// A parcel is an operation received and not yet admitted. It goes from
// compact, to assembled (op is set), to verified.
type parcel struct {
	from    *link
	claim   *claim    // nil if it came outside the feed
	expires time.Time // for an offer
	size    int

	compact bool
	depth   uint32
	catalog [32]byte // as in message.Compact
	rest    []byte
	known   []pos   // its parents in the log
	open    []*want // and the others; all exact once it is assembled
	located int     // of a full form's parents, how many are in known or open

	op       *op.Op
	self     *want // for op.ID; while it is being assembled, that may not be filled in
	verified op.Verified
	lot      *lot             // the one that it is in, until that is finished
	foreseen *oplog.Foresight // for that step only

	sponsor *sponsor // set on the top of a rescued segment

	gone      bool
	refused   bool // for want of standing
	overdrawn bool // refused for what it would bring in
	// Each of these is the last step in which it was so.
	tried, considered, blocked uint64
	collected                  uint64 // the last walk to reach it
}

// Rough sizes in memory.
const (
	parcelBytes = 600
	nearBytes   = 12
	wantBytes   = 200
)

type pool struct {
	byName map[name]*want
	byID   map[op.ID]*want
	bytes  int
	count  int
	fresh  int    // parcels added since the last step
	live   int    // wants that survived the last sweep
	walks  uint64 // counts walks and sweeps

	ids     parentIDs // scratch
	parents []*want   // likewise, for plan
}

func newPool() pool { return pool{byName: map[name]*want{}, byID: map[op.ID]*want{}} }

func (pl *pool) want(a *author, seq uint32, id *op.ID) *want {
	if id != nil {
		return pl.wantID(*id)
	}
	w := pl.byName[name{a, uint64(seq)}]
	if w == nil {
		w = new(want)
		pl.byName[name{a, uint64(seq)}] = w
	}
	return w
}

func (pl *pool) wantID(id op.ID) *want {
	w := pl.byID[id]
	if w == nil {
		w = &want{exact: true, id: id}
		pl.byID[id] = w
	}
	return w
}

// settle records that an operation is in the log.
func (pl *pool) settle(a *author, seq uint32, id op.ID, p pos) {
	if w := pl.byName[name{a, uint64(seq)}]; w != nil {
		w.pos = p
		delete(pl.byName, name{a, uint64(seq)})
	}
	if w := pl.byID[id]; w != nil {
		w.pos = p
		delete(pl.byID, id)
	}
}

func (p *parcel) addParent(w *want) {
	if w.pos != 0 {
		p.known = append(p.known, w.pos)
	} else {
		p.open = append(p.open, w)
	}
}

// addParentID reports whether the parent is in the log or verified in the pool.
func (g *Engine) addParentID(p *parcel, id op.ID) bool {
	w := g.pool.byID[id]
	if w == nil {
		if at := g.log.Find(id); at != 0 {
			p.known = append(p.known, at)
			return true
		}
		w = g.pool.wantID(id)
	}
	p.addParent(w)
	return w.pos != 0 || w.verified() != nil
}

func (w *want) attach(p *parcel) {
	if w.parcels == nil {
		w.parcels = w.one[:0]
	}
	if w.parcels = append(w.parcels, p); len(w.parcels) > 1 {
		w.one[0] = nil
	}
}

// verified returns a copy whose signatures are good, if there is one.
func (w *want) verified() *parcel {
	for _, p := range w.parcels {
		if p.verified.Op() != nil {
			return p
		}
	}
	return nil
}

// settled reports whether the log has the parcel's operation, or another of its name.
func (p *parcel) settled() bool {
	if p.self != nil {
		return p.self.pos != 0
	}
	return p.claim.want.pos != 0
}

// rescued reports whether p came in answer to a rescue that has not ended.
func (p *parcel) rescued() bool { return p.claim == nil && p.expires.IsZero() }

// whole is an assembled parcel's operation, with the parents that a compact one leaves out.
func (g *Engine) whole(p *parcel) *op.Op {
	if !p.compact {
		return p.op
	}
	ids := parentIDs{ids: g.log.AppendIDs(nil, p.known)}
	return p.op.WithParents(ids.sortWith(p.open))
}

func fullSize(o *op.Op) int { return parcelBytes + 2*o.Size() }

func (g *Engine) addFull(l *link, c *claim, o *op.Op) *parcel {
	p := &parcel{from: l, claim: c, size: fullSize(o)}
	g.pool.add(p)
	g.pool.identify(p, o)
	return p
}

func (pl *pool) add(p *parcel) {
	s := &p.from.source
	s.parcels = append(s.parcels, p)
	s.bytes, s.typical = s.bytes+p.size, s.typical+(p.size-s.typical)/16
	pl.bytes, pl.count, pl.fresh = pl.bytes+p.size, pl.count+1, pl.fresh+1
	if p.claim != nil {
		p.claim.parcel = p
		p.claim.want.attach(p)
	}
}

// identify records what operation a parcel turned out to hold.
func (pl *pool) identify(p *parcel, o *op.Op) {
	p.op, p.self = o, pl.wantID(o.ID)
	if p.claim == nil || p.claim.want != p.self {
		p.self.attach(p)
	}
}

// grow accounts for memory that a parcel has come to hold.
func (pl *pool) grow(p *parcel, n int) {
	p.size, p.from.source.bytes, pl.bytes = p.size+n, p.from.source.bytes+n, pl.bytes+n
}

// discard forgets a parcel. Its claim, if it has one, may be pulled again.
func (pl *pool) discard(p *parcel) {
	if p.gone {
		return
	}
	pl.grow(p, -p.size)
	pl.count--
	isIt := func(other *parcel) bool { return other == p }
	if p.claim != nil {
		p.claim.parcel = nil
		p.claim.want.parcels = slices.DeleteFunc(p.claim.want.parcels, isIt)
	}
	if p.self != nil {
		p.self.parcels = slices.DeleteFunc(p.self.parcels, isIt)
	}
	*p = parcel{gone: true}
}

func (g *Engine) fits(l *link, size int) bool {
	s := &l.source
	return s.bytes+size <= limit.PoolBytesPerLink ||
		s.bytes+size <= limit.PoolBytesPerLink+s.earned && g.pool.bytes+size <= limit.PoolBytesShared
}

// roomForPush keeps half of the pool for what we ask for. A replica that falls
// behind is still pushed the newest operations, which it cannot use yet. If they
// could fill the pool, the older ones that they wait for would find no room.
func (g *Engine) roomForPush(l *link, entry uint64, size int) bool {
	s := &l.source
	if s.bytes+size <= limit.PoolBytesPerLink/2 || entry < s.head+2*limit.FirstWindow &&
		s.bytes+size <= (limit.PoolBytesPerLink+s.earned)/2 && g.pool.bytes+size <= limit.PoolBytesShared/2 {
		return true
	}
	g.counters.overflowed++
	return false
}

// roomForAnswer lets what we asked for overdraw the shared pool. A batch swells
// to several times its size while it is verified, and answers that were dropped
// meanwhile would only be asked for again. pullRoom stops asking instead.
func (g *Engine) roomForAnswer(l *link, size int) bool {
	s := &l.source
	return s.bytes+size <= limit.PoolBytesPerLink+g.askable(l) && g.pool.bytes+size <= 3*limit.PoolBytesShared
}

// makeRoom reports whether a link may add a parcel. An essential one, such as
// that at its head, always may, so a full pool slows a feed and never stops it.
func (g *Engine) makeRoom(l *link, size int, essential bool) bool {
	s := &l.source
	if !g.fits(l, size) && s.evicted != g.step {
		s.evicted = g.step
		for _, p := range s.parcels {
			if p.refused && (s.rescue == nil || !p.rescued()) {
				g.pool.discard(p)
				g.counters.evicted++
			}
		}
	}
	if essential || g.fits(l, size) {
		return true
	}
	g.counters.overflowed++
	return false
}

// A liar can earn most of the shared pool, and fill it with operations that wait for
// one which it never sends. Every other link would be left with its own small part.
const (
	// A link squats if what it holds would take this long to admit at its present rate,
	// while another's operations pass through squatRatio times as fast.
	squatSeconds = 4
	squatRatio   = 8
	// squatFor is longer than honest links wait for one that has stalled.
	squatFor = 2 * bulkPatience
)

// residence is about how many seconds a link's parcels stay in the pool.
func (s *source) residence(now time.Time) float64 {
	return float64(len(s.parcels)) / max(s.rate(now), 1)
}

// evictSquatters takes the shared pool back for links that make use of it.
func (g *Engine) evictSquatters() {
	briskest := math.Inf(1)
	if g.pool.bytes > limit.PoolBytesShared/2 {
		for _, l := range g.links {
			if s := &l.source; s.behind() > limit.PullsLeast && s.rate(g.now) >= leastRate {
				briskest = min(briskest, s.residence(g.now))
			}
		}
	}
	for _, l := range g.links {
		switch s := &l.source; {
		case s.bytes <= limit.PoolBytesPerLink || s.residence(g.now) < max(squatSeconds, squatRatio*briskest):
			s.squatting = time.Time{}
		case s.squatting.IsZero():
			s.squatting = g.now
		case g.now.Sub(s.squatting) > squatFor:
			g.evict(s)
		}
	}
}

// evict leaves a feed the oldest parcels that fit its own part, and no claim on more.
func (g *Engine) evict(s *source) {
	s.earned, s.squatting = 0, time.Time{}
	for _, p := range slices.Backward(s.parcels) {
		if s.bytes > limit.PoolBytesPerLink && p.claim != nil && (s.rescue == nil || p != s.rescue.voucher) {
			g.pool.discard(p)
			g.counters.evicted++
		}
	}
}

// sweep forgets the wants that nothing refers to any more.
func (g *Engine) sweep() {
	pl := &g.pool
	if len(pl.byName)+len(pl.byID) < 2*pl.live+1024 {
		return
	}
	pl.walks++
	mark := func(w *want) {
		for ; w != nil && w.swept != pl.walks; w = w.passed {
			w.swept = pl.walks
		}
	}
	for _, l := range g.links {
		s := &l.source
		for n := s.entries.first; n < s.entries.end; n++ {
			if c := s.entries.at(n).claim; c != nil {
				mark(c.want)
			}
		}
		for _, e := range slices.Concat(s.passed, s.trail.passed) {
			mark(e.want)
		}
		for _, p := range s.parcels {
			mark(p.self)
			for _, w := range p.open {
				mark(w)
			}
		}
	}
	maps.DeleteFunc(pl.byName, func(_ name, w *want) bool { return w.swept != pl.walks })
	maps.DeleteFunc(pl.byID, func(_ op.ID, w *want) bool { return w.swept != pl.walks })
	pl.live = len(pl.byName) + len(pl.byID)
}
