package gossip

import (
	"cmp"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// When more is asked for than the uplink can carry, readers take turns. With equal
// shares they would all be sent the same operations at the same time, and none would
// have anything to give the others. One that is served alone gets ahead and passes
// on what it gets, so a backlog leaves a slow uplink about once.
//
// Readers are ranked by how likely they are to pass things on, and none ever waits for one of
// a worse rank. Within a rank turns go round, so a liar that seems good gets only its share.
// More are served at once only if the uplink is known to be fast, or nobody feeds those who wait.

const (
	// A round of turns takes about roundTime, so a small request is not kept long.
	roundTime    = 10 * time.Second
	shortestTurn = 500 * time.Millisecond
	longestTurn  = 8 * time.Second
	// fedFor is about how long a reader takes to pass on what it gets, and we to hear of it.
	fedFor = 3 * time.Second
	// promptIDs is how many ids a feed may spell out at once without waiting for its turn.
	promptIDs = 64
	// slotBytes is the queue with which a link takes up a whole slot. A shorter one takes a part.
	slotBytes = 16 << 10
)

// A rank counts what speaks against a reader. It waits for better ranks, but if
// nobody feeds it, for no more than rankWait for each. Then it is served beside them.
type rank int

const (
	uselessRank rank = 5
	ranks            = uselessRank + 3 // it may be slow as well
	rankWait         = 5 * time.Second
)

// A turn is a key's place in the line, across its links.
type turn struct {
	since  time.Time     // it began to wait, or its last turn ended
	wanted time.Time     // when it last had something to be sent
	used   time.Duration // of the present turn
	tried  time.Time     // when it was first sent an operation, and so had something to announce
	relays bool          // it has announced something, so it may pass on what it gets
	fed    time.Time     // when it last got elsewhere what we had yet to send it
}

// mute reports whether the reader has had time to announce what it was sent, and has not.
func (t *turn) mute(now time.Time) bool {
	return !t.relays && !t.tried.IsZero() && now.Sub(t.tried) > fedFor
}

// starved reports whether the reader has waited long enough for better ranks, and got nothing elsewhere.
func (t *turn) starved(now time.Time, r rank) bool {
	return min(now.Sub(t.since), now.Sub(t.fed)) >= time.Duration(r)*rankWait
}

// A line is the links that have much to be sent.
type line struct {
	links     []*link // in order; kept for its memory
	served    time.Time
	holder    []*link    // those that had a turn then
	kept      int        // and how many were left waiting
	owed      int        // bytes that turns had yet to deliver
	stuck     int        // and those that are no longer waited for
	formed    time.Time  // when nobody was last left waiting
	sated     time.Time  // when one reader at a time last seemed enough
	wide      bool       // more are being served, since it did not
	serving   bool       // Engine.serve is running
	crowded   bool       // more than one link is in line, or has a queue
	pace      limit.Rate // see Engine.pacedRoom
	delivered uint64     // bytes that links in line have delivered so far
	gauge     gauge
}

// wantsMuch reports whether the link has work that takes turns.
func (g *Engine) wantsMuch(l *link) bool {
	return len(l.feed.pulls) > 0 || l.feed.ancestors != nil || g.farBehind(l)
}

// farBehind reports whether a feed has so much to announce that it takes turns for that
// too. One that follows the log never does, unless it has a run of ids to spell out.
func (g *Engine) farBehind(l *link) bool {
	f := &l.feed
	if !f.started || f.told.end >= f.limit || f.hush != speaking {
		return false
	}
	behind := minus(uint64(g.readable(l)), uint64(f.cursor))
	return behind > 0 && (f.cursor < f.backlogEnd || f.spelt >= promptIDs) || behind > 2*limit.FirstWindow
}

// mustQueue reports whether the rest of what a feed has to announce waits for Engine.serve.
func (g *Engine) mustQueue(f *feed) bool { return f.spelt >= promptIDs && !g.line.serving }

// serve answers requests and announces backlogs, to as many links as the uplink has room
// for. It runs between steps too, so that a fast link is refilled as it drains.
func (g *Engine) serve(stepping bool) {
	ln := &g.line
	g.reviewTurns()
	taken := g.lineUp()
	var kept [ranks]bool
	ln.serving, ln.holder, ln.kept = true, ln.holder[:0], 0
	for _, l := range ln.links {
		own := &taken[l.rank]
		own.add(l, -1)
		l.waiting = ln.kept > 0 || ln.gauge.full(total(taken[:l.rank+1]), ln.wide && l.rank < uselessRank)
		if l.waiting && l.conduct.turn.starved(g.now, l.rank) {
			l.waiting = kept[l.rank] || ln.gauge.full(*own, false)
		}
		before := l.queued
		g.serveLink(l, stepping)
		switch {
		case l.waiting:
			l.outOfTurn.spend(g.now, limit.OutOfTurn, min(float64(l.queued-before), limit.OutOfTurn.Burst))
			if l.waiting = false; g.wantsMuch(l) {
				l.kept, kept[l.rank] = g.now, true
				ln.kept++
			}
		case l.queued >= before+lumpBytes || l.queued > before && (l.load.owed > 0 || g.wantsMuch(l)):
			// A short answer takes no turn, or live traffic that is merely in flight would count as one.
			l.load.owed = l.undelivered()
			fallthrough
		case l.load.owed > 0:
			ln.holder, l.load.served = append(ln.holder, l), g.now
		}
		own.add(l, 1)
	}
	clear(ln.links)
	ln.owed = total(taken[:]).bytes
	ln.serving = false
}

// A share is how much of the uplink is taken by turns, and by what is left of earlier ones.
type share struct{ bytes, slotted int }

func (s *share) add(l *link, sign int) {
	s.bytes, s.slotted = s.bytes+sign*l.load.owed, s.slotted+sign*min(l.load.owed, slotBytes)
}

func total(shares []share) (sum share) {
	for _, s := range shares {
		sum = share{sum.bytes + s.bytes, sum.slotted + s.slotted}
	}
	return sum
}

// lineUp puts the links in order. One that is stuck stays out until its load is delivered.
func (g *Engine) lineUp() (taken [ranks]share) {
	ln, busy, stuck, unproven := &g.line, 0, 0, 0
	ln.links = ln.links[:0]
	for _, l := range g.links {
		if l.drop != nil {
			continue
		}
		if l.load.owed == 0 && !g.wantsMuch(l) {
			if l.undelivered() >= slotBytes {
				busy++
			}
			continue
		}
		t := &l.conduct.turn
		if g.stuck(l) {
			t.since, t.used, stuck = g.now, 0, stuck+l.load.owed
			g.wakeSoon()
			continue
		}
		if g.now.Sub(t.wanted) > time.Second {
			t.since, t.used = g.now, 0
		}
		t.wanted, l.rank = g.now, g.rank(l)
		taken[l.rank].add(l, 1)
		if ln.links = append(ln.links, l); !t.relays {
			unproven++
		}
	}
	slices.SortStableFunc(ln.links, func(a, b *link) int {
		return cmp.Or(cmp.Compare(a.rank, b.rank), a.conduct.turn.since.Compare(b.conduct.turn.since))
	})
	ln.crowded, ln.stuck = len(ln.links)+busy > 1, stuck
	ln.pace = ln.gauge.pace(unproven, unproven < len(ln.links)+busy)
	return taken
}

// rank judges a reader. A restored device has a branch or two, and a stolen key tends to have more.
// One that is sent operations and announces none will pass none on. Being slow is only a
// matter of rank, so it does no harm if the uplink is to blame, and all are found to be.
func (g *Engine) rank(l *link) rank {
	t, r := &l.conduct.turn, rank(g.branchesOf(l.peer)-1)
	if !t.relays {
		r++
	}
	if r > uselessRank || t.mute(g.now) || !l.feed.access.Member || !l.source.running || l.conduct.slowed(g.now) {
		r = uselessRank
	}
	if l.load.slow {
		r += 2
	}
	return r
}

// reviewTurns accounts for the time since links were last served.
func (g *Engine) reviewTurns() {
	ln := &g.line
	passed, fed, hungry := min(g.now.Sub(ln.served), longestTick), 0, 0
	for _, l := range g.links {
		g.timeLink(l)
		ln.gauge.bytes += l.load.left
		if t := &l.conduct.turn; g.now.Sub(t.fed) < fedFor {
			fed++
		} else if t.relays && l.kept.Equal(ln.served) {
			hungry++
		}
	}
	// While those who wait are being fed, a change of turns or more slots would only cost.
	spreading := fed > 0 && fed >= hungry
	ln.served = g.now
	ln.gauge.review(g.now, ln.owed)
	if spreading || ln.gauge.fast() || hungry == 0 && len(ln.holder) <= 1 {
		ln.sated = g.now
	}
	// Readers that are served together cannot feed each other, so now and then they are given the chance.
	ln.wide = g.now.Sub(ln.sated)%(fedFor+longestTurn) > fedFor
	if ln.kept == 0 {
		ln.formed = g.now
		return
	}
	length := min(max(roundTime*time.Duration(ln.gauge.slots(ln.wide))/time.Duration(ln.kept), shortestTurn), fedFor)
	if spreading {
		length = longestTurn
	} else if g.now.Sub(ln.formed) < fedFor { // it is too soon to tell
		length = fedFor
	}
	for _, l := range ln.holder {
		t := &l.conduct.turn
		if t.used += passed; t.used >= length {
			t.since, t.used = g.now, 0
		}
	}
}

// room is how many more bytes that can wait may be queued on the link now.
func (g *Engine) room(l *link) int {
	room := l.drain.allowance() - l.queued
	if ln := &g.line; ln.crowded {
		room = min(room, ln.gauge.depth(ln.wide)-l.undelivered(), g.pacedRoom(l))
	}
	if l.waiting {
		return min(room, int(l.outOfTurn.level(g.now, limit.OutOfTurn))-(l.queued-l.unsent))
	}
	return room
}

// pacedRoom limits a reader that has announced nothing by the clock, and not by its queue.
// A proxy on the way may swallow seconds of the uplink at once, and nothing can overtake
// those afterwards. That is a risk worth taking only for a peer that may pass them on.
func (g *Engine) pacedRoom(l *link) int {
	if l.conduct.turn.relays || g.line.gauge.fast() {
		return limit.QueueBytes
	}
	return int(l.paced.level(g.now, g.line.pace)) - (l.queued - l.unsent)
}

// mayAnswer reports whether the operation at p may be sent now.
func (g *Engine) mayAnswer(l *link, p pos) bool {
	f := &l.feed
	if !l.waiting {
		return g.room(l) > 0
	}
	if f.next.pos != p {
		r, _ := g.log.Read(p) // the log remembers an error, and fails its next Sync
		f.next.pos, f.next.size = p, len(r.Rest)
	}
	return f.next.size <= g.room(l)
}

// mayPush reports whether operations may go unasked. If the link is not keeping
// up, or is waiting for its turn, the reader does better to pull from another.
func (g *Engine) mayPush(l *link, opening bool) bool {
	if may := !l.waiting && g.room(l) > 0; !may || opening {
		return may
	}
	if l.unsent > limit.PushQueueBytes || l.kept.Equal(g.line.served) || g.pacedRoom(l) <= 0 {
		return false
	}
	// A burst pushed to every link would take a slow uplink many seconds.
	u := &g.line.gauge
	return u.fast() || l.undelivered() < slotBytes/2 || g.undelivered() < 2*slotBytes+u.depth(false)
}

// overdue reports whether the reader must hear from us, or it would soon give us up.
func (g *Engine) overdue(l *link) bool {
	return g.now.Sub(l.feed.answered) > limit.Unanswered/3 && l.queued < slotBytes
}
