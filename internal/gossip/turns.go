package gossip

import (
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/limit"
)

// When more is asked for than the uplink can carry, readers take turns. With equal
// shares they would all be sent the same operations at the same time, and none would
// have anything to give the others. One that is served alone gets ahead and passes
// on what it gets, so a backlog leaves a slow uplink about once.
//
// Turns go round, so a reader that passes nothing on gets only its share. As many are
// served at once as it takes to fill the uplink, so one that reads slowly slows nobody.

const (
	// A round of turns takes about roundTime, so a small request is not kept long.
	roundTime    = 10 * time.Second
	shortestTurn = 500 * time.Millisecond
	longestTurn  = 4 * time.Second
	// suspectWait is how much longer a forked or revoked key waits for its turn.
	suspectWait = 15 * time.Second
	// slotBytes is the queue with which a link takes up a whole slot. A shorter one takes a part.
	slotBytes = 16 << 10
)

// A turn is a key's place in the line, across its links.
type turn struct {
	since  time.Time     // it began to wait, or its last turn ended
	wanted time.Time     // when it last had something to be sent
	used   time.Duration // of the present turn
	fed    time.Time     // when it last got elsewhere what it had asked of us
}

// A line is the links that have much to be sent.
type line struct {
	links  []*link // in order; kept for its memory
	served time.Time
	holder []*link // those that had a turn then
	kept   int     // and how many were left waiting
	gauge  gauge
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
	return behind > 0 && f.cursor < f.backlogEnd || behind > 2*limit.FirstWindow ||
		behind > slotBytes/64 && len(g.forks.keys) > 0 && g.log.Forked(g.log.Entry(f.cursor+slotBytes/128).Author)
}

// serve answers requests and announces backlogs, to as many links as the uplink has room
// for. It runs between steps too, so that a fast link is refilled as it drains.
func (g *Engine) serve(stepping bool) {
	ln := &g.line
	g.reviewTurns()
	g.lineUp()
	ln.holder, ln.kept = ln.holder[:0], 0
	free := ln.gauge.slots() * slotBytes
	for _, l := range ln.links {
		l.waiting = free <= 0
		before := l.queued
		if stepping && g.farBehind(l) {
			g.tell(l)
		}
		g.serveLink(l, len(ln.links))
		if !l.waiting && l.queued > 0 && !g.stuck(l) {
			ln.holder, free = append(ln.holder, l), free-min(l.queued, slotBytes)
		} else if l.waiting {
			l.outOfTurn.spend(g.now, limit.OutOfTurn, float64(min(l.queued-before, int(limit.OutOfTurn.Burst))))
			if g.wantsMuch(l) {
				ln.kept++
			}
		}
		l.waiting = false
	}
	clear(ln.links)
}

// stuck reports whether the peer has stopped reading, so that its queue says nothing of the uplink.
func (g *Engine) stuck(l *link) bool {
	u := &g.line.gauge
	return g.now.Sub(l.drain.moved) > u.patience()+time.Duration(u.slots())*u.gap
}

func (g *Engine) lineUp() {
	ln := &g.line
	ln.links = ln.links[:0]
	for _, l := range g.links {
		if l.drop != nil || !g.wantsMuch(l) && l.unsent < lumpBytes {
			continue
		}
		t := &l.conduct.turn
		if g.now.Sub(t.wanted) > time.Second {
			t.since, t.used = g.now, 0
		}
		if t.wanted, l.due = g.now, t.since; g.suspect(l) {
			l.due = l.due.Add(suspectWait)
		} else if t.used > 0 {
			l.due = time.Time{} // a turn that has begun is finished first
		}
		ln.links = append(ln.links, l)
	}
	slices.SortStableFunc(ln.links, func(a, b *link) int { return a.due.Compare(b.due) })
}

func (g *Engine) suspect(l *link) bool {
	return !l.feed.access.Member || g.branchesOf(l.peer) > 1 || l.conduct.slowed(g.now)
}

// reviewTurns accounts for the time since links were last served.
func (g *Engine) reviewTurns() {
	ln := &g.line
	passed := min(g.now.Sub(ln.served), longestTick)
	ln.served = g.now
	fed := 0
	for _, l := range g.links {
		if ln.gauge.count(g.now, &l.drain); g.now.Sub(l.conduct.turn.fed) < 2*time.Second {
			fed++
		}
	}
	dry := !slices.ContainsFunc(ln.holder, func(l *link) bool { return l.unsent > 0 || l.drain.stood > longestTick })
	ln.gauge.review(g.now, min(len(ln.holder), ln.gauge.slots()), ln.kept, dry)
	if ln.kept == 0 {
		return
	}
	length := min(max(roundTime*time.Duration(ln.gauge.slots())/time.Duration(ln.kept), shortestTurn), longestTurn)
	if 2*fed >= ln.kept { // those who wait are being fed, so a change would only cost
		length = longestTurn
	}
	for _, l := range ln.holder {
		t := &l.conduct.turn
		if t.used += passed; t.used >= length && l.drain.left > 0 { // or turns could fill queues faster than they empty
			t.since, t.used = g.now, 0
		}
	}
}

// room is how many more bytes that can wait may be queued on the link now.
func (g *Engine) room(l *link) int {
	room := l.drain.allowance() - l.queued
	if l.waiting {
		return min(room, int(l.outOfTurn.level(g.now, limit.OutOfTurn))-(l.queued-l.unsent))
	}
	return room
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

// overdue reports whether the reader must hear from us, or it would soon give us up.
func (g *Engine) overdue(l *link) bool {
	return g.now.Sub(l.feed.answered) > limit.Unanswered/3 && l.queued < slotBytes
}
