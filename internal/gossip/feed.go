package gossip

import (
	"errors"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/gossip/message"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/sync/sketch"
)

// A feed is the half of a link on which we tell the peer of our log.
type feed struct {
	access      ledger.Access
	credentials []op.Verified
	shown       bool // the peer has used its one Credentials
	prepaid     bool // it has been allowed the bytes of one list of tips
	syncs       bucket
	listed      bucket
	below       *message.SyncBelow // waiting for our own cut

	// Set by each reconciliation.
	salt       sketch.Salt
	listing    bool                  // part-way through a list of tips
	started    bool                  // reconciled, and so announcing
	assumed    map[oplog.Author]bool // the reader's tip is beyond ours, so we skip the author's backlog
	disputed   map[oplog.Author]bool // the reader has a tip that we lack, where we have one too
	lags       map[oplog.Author]lag  // while listing: the chains on which the reader is behind
	opening    int                   // entries of the backlog that are yet to be pushed unasked
	cursor     pos                   // the log has been gone through up to here
	backlogEnd pos                   // up to here, what the reader holds is skipped
	hush       hush
	levelled   bool // Level has been sent

	told        toldList
	head, limit uint64    // from the reader's Credit
	slot        int       // its place in each author's mentions
	numbered    []*author // by number, less 1

	announced    time.Time
	spelt        int  // ids announced since it was last up to date
	eager        bool // something new is to be pushed
	branches     bucket
	routing      bool             // the reader has asked for routes
	routes       []*author        // whose routes it has yet to be told,
	queued       map[*author]bool // and the same as a set
	routeChanges bucket

	pulls     []pull    // to be served, in order
	blanks    bucket    // empty answers to them
	answered  time.Time // the last answer, or else the request that has had none
	next      sized     // what was last kept from going out of turn
	ancestors *message.WantAncestors
	served    bucket // of ancestors
	shunned   pos    // the reader has found no standing in this
	offered   pos    // what was last sent ahead to vouch for it
	plea      plea
}

type sized struct {
	pos  pos
	size int
}

// A mention is an author's number on a link, and the seq of its last entry.
type mention struct{ number, seq uint32 }

type pull struct {
	message.Range
	full bool
}

// reset ends the feed, ready for a reconciliation. Authors keep their numbers
// and entries go on counting, so messages still in flight keep their meaning.
func (f *feed) reset(h *holdings) {
	f.started, f.levelled, f.pulls = false, false, nil
	f.assumed, f.disputed = map[oplog.Author]bool{}, map[oplog.Author]bool{}
	f.lags = map[oplog.Author]lag{}
	f.told.forget(f.told.end)
	f.head, f.limit = f.told.end, max(f.limit, f.told.end+limit.FirstWindow)
	*h = holdings{}
}

func (f *feed) onCredit(m *message.Credit) error {
	if m.Head > f.told.end {
		return errors.New("a Credit for entries never announced")
	}
	f.head, f.limit = max(f.head, m.Head), max(f.limit, m.Limit)
	f.told.forget(minus(f.head, limit.ReferenceDepth))
	return nil
}

// mention is kept with the author, so that announcing an operation on every link
// looks in one place.
func (f *feed) mention(a *author) *mention {
	if f.slot >= len(a.mentions) {
		a.mentions = append(a.mentions, make([]mention, f.slot+1-len(a.mentions))...)
	}
	return &a.mentions[f.slot]
}

// name returns the link's name for a, numbering it if this is its first mention.
func (f *feed) name(a *author) (message.Author, *mention) {
	m := f.mention(a)
	if m.number != 0 {
		return message.Author{Number: m.number}, m
	}
	f.numbered = append(f.numbered, a)
	m.number = uint32(len(f.numbered))
	return message.Author{Key: &a.key}, m
}

// announce tells the peer of the next part of the log, and pushes what it wants.
func (g *Engine) announce(l *link) {
	f := &l.feed
	last, stop := g.readable(l), f.cursor+limit.StepScanned
	for f.cursor < last && f.told.end < f.limit {
		if g.room(l) <= 0 || g.mustQueue(f) {
			g.wakeSoon()
			return
		}
		if f.cursor >= stop {
			g.wakeNow()
			return
		}
		if f.cursor < f.backlogEnd {
			g.announceUpTo(l, min(last, stop, f.backlogEnd))
			continue
		}
		f.level(l)
		g.announceUpTo(l, min(last, stop))
	}
	if f.cursor >= last {
		f.spelt = 0
	}
	if f.cursor >= min(last, f.backlogEnd) {
		f.level(l)
	}
}

func (f *feed) level(l *link) {
	if !f.levelled {
		f.levelled = true
		l.send(&message.Level{})
	}
}

// announceUpTo sends one Have, and then the operations that go with it.
func (g *Engine) announceUpTo(l *link, last pos) {
	f := &l.feed
	have, pushes := &g.spare.have, g.spare.pushes[:0]
	*have = message.Have{Entries: have.Entries[:0]}
	most, opening := min(limit.HaveEntries, max(g.room(l), 4<<10)/len(op.ID{})), f.opening > 0 && f.cursor < f.backlogEnd
	if opening {
		// The first few fit one packet, so that they seldom wait for a lost one.
		most = min(f.opening, max(limit.OpeningOps/8, 8*(limit.OpeningOps-f.opening)))
	}
	for f.cursor < last && f.told.end < f.limit && len(have.Entries) < most && !g.mustQueue(f) {
		f.cursor++
		e := g.log.Entry(f.cursor)
		live, held := f.cursor > f.backlogEnd, l.holds.has(g.log, e.Author, f.cursor)
		if !live && (held && !g.unacknowledged(l, e, f.cursor) || !held && f.assumed[e.Author] && !f.disputed[e.Author]) {
			continue
		}
		a := g.authors.of(e.Author)
		if live && !held && g.wanted(l, a, e) || opening && !held && !a.forked() {
			pushes = append(pushes, f.told.end)
		}
		exact := a.forked() || len(f.disputed) > 0 && f.disputed[e.Author]
		if exact {
			f.spelt++
		}
		have.Entries = append(have.Entries, f.entry(a, e, exact))
		have.Sum += f.salt.Hash((*[32]byte)(&e.ID))
		f.told.push(told{f.cursor, exact})
	}
	if g.spare.pushes = pushes; len(have.Entries) == 0 || g.log.Err() != nil {
		return
	}
	l.send(have)
	f.announced = g.now
	before := l.queued
	for _, n := range pushes {
		if !g.mayPush(l, opening) || opening && l.queued > before+limit.OpeningBytes*most/limit.OpeningOps {
			break
		}
		g.sendOp(l, n, false)
		g.counters.pushed++
	}
	if opening {
		f.opening -= len(have.Entries)
		l.sealed = true // so that these do not wait for the long Haves that follow
	}
}

// unacknowledged reports whether e, at p, is a tip that was saved after we described our
// log to the peer. It is announced though the peer has it, or nothing would tell the peer
// that we have it too.
func (g *Engine) unacknowledged(l *link, e oplog.Entry, p pos) bool {
	if p <= l.source.described {
		return false
	}
	_, isTip := slices.BinarySearch(g.log.Tips(e.Author), p)
	return isTip
}

func (f *feed) entry(a *author, e oplog.Entry, exact bool) (entry message.Entry) {
	var last *mention
	if entry.Author, last = f.name(a); e.Seq != last.seq+1 {
		entry.Seq = e.Seq
	}
	last.seq = e.Seq
	if exact {
		id := e.ID
		entry.ID = &id
	}
	return entry
}

// sendOp sends the operation that is entry n.
func (g *Engine) sendOp(l *link, n uint64, full bool) {
	f := &l.feed
	p := f.told.at(n).pos
	if t := &l.conduct.turn; t.tried.IsZero() {
		t.tried = g.now
	}
	if full {
		for _, b := range g.encodeAll([]pos{p}, 0) {
			l.send(&message.Full{Entry: n, Op: b})
		}
		return
	}
	r, err := g.log.Peek(g.spare.parents, p)
	if err != nil {
		return // the log remembers, and fails its next Sync
	}
	g.spare.parents = r.Parents
	m := &g.spare.compact
	*m = message.Compact{Entry: n, Near: m.Near[:0], Far: m.Far[:0], Depth: r.Depth, Rest: r.Rest}
	if catalog := g.log.Header(r).Catalog; catalog != g.firstCatalog() {
		m.Catalog = catalog
	}
	anyForks, prev := len(g.forks.keys) > 0, g.log.Entry(p).Prev
	unbroken := p - pos(n-max(f.told.around(n).from, f.told.reach(n))) // from here on, entries and positions keep step
	for i := len(r.Parents) - 1; i >= 0; i-- {
		parent := r.Parents[i]
		at, ok := n-uint64(p-parent), true
		if parent < unbroken {
			at, ok = f.told.find(parent, n)
		}
		if ok && (!anyForks || !g.authors.of(g.log.Entry(parent).Author).forked() || f.told.at(at).exact) {
			m.Near = append(m.Near, uint32(n-at))
			continue
		}
		e := oplog.Entry{Author: r.Author, Seq: r.Seq - 1} // the prev is seldom in a cache
		if parent != prev || anyForks || len(f.disputed) > 0 {
			e = g.log.Entry(parent)
		}
		if a := g.authors.of(e.Author); a.forked() || f.disputed[e.Author] {
			m.Exact = append(m.Exact, e.ID)
		} else {
			name, _ := f.name(a)
			m.Far = append(m.Far, message.Name{Author: name, Seq: e.Seq})
		}
	}
	l.send(m)
}

// firstCatalog is the hash of the catalog that has only the genesis.
func (g *Engine) firstCatalog() [32]byte { return schema.HashOfVersions(g.ledger.DB()) }

// asked is called before a request is queued.
func (f *feed) asked(now time.Time) {
	if len(f.pulls) == 0 && f.ancestors == nil {
		f.answered = now
	}
}

func (g *Engine) onPull(l *link, m *message.Pull) error {
	f := &l.feed
	if len(f.pulls)+len(m.Ranges) > limit.LargestWindow/2 {
		return errors.New("too many pulls outstanding")
	}
	f.asked(g.now)
	for _, r := range m.Ranges {
		if r.From+r.Count > f.told.end {
			return errors.New("a Pull for entries never announced")
		}
		f.pulls = append(f.pulls, pull{r, m.Full})
	}
	return nil
}

// serveLink does the work that takes turns, from a budget that the link shares with the rest of the line.
func (g *Engine) serveLink(l *link, stepping bool) {
	f := &l.feed
	if stepping && g.farBehind(l) {
		g.tell(l)
	}
	if f.ancestors != nil && (g.room(l) > 0 || g.overdue(l)) {
		g.serveAncestors(l)
	}
	share := limit.StepOpsPerLink
	if !l.conduct.slowed(g.now) {
		share = max(share, limit.StepServed/len(g.line.links))
	}
	if g.servePulls(l, share); len(f.pulls) > 0 && share > limit.StepOpsPerLink && !l.waiting && g.room(l) > 0 && g.mayRead(l) {
		g.wakeNow()
	} else if g.wantsMuch(l) {
		g.wakeSoon()
	}
}

func (g *Engine) mayRead(l *link) bool { return l.conduct.reads.level(g.now, g.rereads(l)) >= 1 }

// fullReads is what a pull in full form counts as: it takes a read for each
// parent, and several times the bytes.
const fullReads = 8

func (g *Engine) servePulls(l *link, share int) {
	f := &l.feed
	for len(f.pulls) > 0 && share > 0 {
		next := &f.pulls[0]
		if skipped := minus(f.told.first, next.From); skipped > 0 { // from before a reset
			next.From, next.Count = f.told.first, minus(next.Count, skipped)
		}
		if next.Count == 0 {
			f.pulls = f.pulls[1:]
			continue
		}
		if !g.servePull(l, next.From, next.full) {
			break
		}
		next.From, next.Count, share = next.From+1, next.Count-1, share-1
	}
	if len(f.pulls) == 0 {
		f.pulls = nil
	}
}

// servePull answers for entry n if it may. A reader that has got the operation
// elsewhere meanwhile is still owed an answer, and gets an empty one.
func (g *Engine) servePull(l *link, n uint64, full bool) bool {
	f := &l.feed
	p := f.told.at(n).pos
	if !l.congested() && l.holds.has(g.log, g.log.Entry(p).Author, p) && f.blanks.take(g.now, limit.Blanks, 1) {
		l.send(&message.Compact{Entry: n})
		l.conduct.turn.fed, f.answered = g.now, g.now
		return true
	}
	if !g.mayRead(l) || !g.mayAnswer(l, p) {
		if g.overdue(l) { // the same message then means that the answer is yet to come
			l.send(&message.Compact{Entry: n})
			f.answered = g.now
		}
		return false
	}
	g.sendOp(l, n, full)
	// With a turn's queue in one frame, the uplink would be idle by the time that we heard it had left.
	if last := len(l.frames) - 1; g.line.crowded && !g.line.gauge.fast() && last >= 0 && len(l.frames[last]) >= slotBytes/2 {
		l.sealed = true
	}
	f.answered = g.now
	g.counters.served++
	if l.conduct.reads.spend(g.now, g.rereads(l), 1); full {
		l.conduct.reads.spend(g.now, g.rereads(l), fullReads-1)
	}
	return true
}

// expedite sends a barrier ahead of whatever a feed still has to get through.
// The peer can use it if it does not descend from that.
func (g *Engine) expedite(p pos, e oplog.Entry) {
	var encoded [][]byte
	for _, l := range g.links {
		f := &l.feed
		if !f.started || !f.access.Member || l.congested() || l.holds.has(g.log, e.Author, p) ||
			f.told.end+minus(uint64(p), uint64(f.cursor)) <= f.head+limit.FirstWindow/2 {
			continue
		}
		if encoded == nil {
			encoded = g.encodeAll([]pos{p}, 0)
		}
		for _, b := range encoded {
			l.send(&message.Offer{Op: b})
		}
	}
}
