package gossip

import (
	"errors"
	"math"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/gossip/message"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// Pulling costs three crossings of a link where pushing costs one, and pushing
// to everyone costs a copy for each peer. So each replica subscribes to each
// author from one peer, its upstream: the one nearest to that author's device,
// by a distance-vector protocol. Every author's writes then go down a tree of
// shortest paths, which is in place before it first writes.
//
// Routes are hints. A peer can lie about them, and whatever an upstream fails
// to push is pulled from another peer, which in turn costs it its place.

const (
	unreachable = 24 // a distance that means there is no route
	detour      = 6  // the most hops worth adding to avoid an upstream
	// A peer that claims to be next to more devices than this is lying.
	mostNeighbours = limit.InboundLinks + 32
)

// A route is how one author's operations reach us and leave us.
type route struct {
	offers      []offer
	upstream    *link
	number      uint32 // the upstream's number for the author
	since       time.Time
	distance    uint8
	subscribers []*link
	stale       bool // it is in Engine.reroutes
}

type offer struct {
	link     *link
	number   uint32
	distance uint8
	// Two lots, drawn for each author and peer: see through.
	rounding uint8
	turn     uint16 // exponentially distributed, with a mean of meanTurn
}

const meanTurn = 4096

func newOffer(l *link, a *author, number uint32, distance uint8) offer {
	lots := l.source.salt.Hash((*[32]byte)(&a.key))
	turn := -meanTurn * math.Log(float64(uint32(lots))/(1<<32))
	return offer{l, number, distance, uint8(lots >> 56), uint16(min(turn, math.MaxUint16))}
}

// reliance is how far a peer is relied on as an upstream. The zero value is fully.
type reliance struct {
	shunned float64       // hops added to its routes; a fraction adds one to that share of them
	holdoff time.Duration // between steps back towards full reliance
	changed time.Time

	pushed, missed int // in the current stretch
	stretch        time.Time
	lateness       float64 // the share missed in the last
}

func (g *Engine) routeOf(a *author) *route {
	if a.route == nil {
		a.route = &route{distance: unreachable}
		g.routed = append(g.routed, a)
	}
	return a.route
}

func (a *author) upstream() *link {
	if a.route == nil {
		return nil
	}
	return a.route.upstream
}

func (g *Engine) onRoutes(l *link, m *message.Routes) error {
	if !l.source.wantsRoutes {
		return errors.New("got Routes without Subscribe")
	}
	if !l.source.routeChanges.take(g.now, limit.RoutesTaken, float64(len(m.Routes))) {
		g.close(l, errors.New("the peer changes its routes too fast"))
		return nil
	}
	for _, r := range m.Routes {
		n, err := g.author(l, r.Author)
		if err != nil {
			return err
		}
		o := newOffer(l, n.author, r.Author.Number, min(r.Hops, unreachable))
		if o.number == 0 {
			o.number = uint32(len(l.source.numbered))
		}
		if n.author.key != l.peer {
			o.distance = max(o.distance, 1)
		}
		g.setOffer(n.author, o)
	}
	return nil
}

func (g *Engine) setOffer(a *author, o offer) {
	if a.key == g.Signer.Key() || a.route == nil && o.distance == unreachable {
		return
	}
	r := g.routeOf(a)
	if i := slices.IndexFunc(r.offers, func(old offer) bool { return old.link == o.link }); i >= 0 {
		if r.offers[i].distance == 1 {
			o.link.source.neighbours--
		}
		r.offers = slices.Delete(r.offers, i, i+1)
	}
	if o.distance == 1 {
		o.link.source.neighbours++
	}
	if o.distance < unreachable {
		r.offers = append(r.offers, o)
	}
	g.markStale(a)
}

func (g *Engine) markStale(a *author) {
	if !a.route.stale {
		a.route.stale, g.reroutes = true, append(g.reroutes, a)
	}
}

// dropRoutes forgets a closed link's offers and subscriptions.
func (g *Engine) dropRoutes(l *link) {
	for _, a := range g.routed {
		r := a.route
		r.offers = slices.DeleteFunc(r.offers, func(o offer) bool { return o.link == l })
		r.subscribers = slices.DeleteFunc(r.subscribers, func(s *link) bool { return s == l })
		if r.upstream == l {
			r.upstream = nil
			g.markStale(a)
		}
	}
	g.routed = slices.DeleteFunc(g.routed, func(a *author) bool {
		r := a.route
		if len(r.offers)+len(r.subscribers) == 0 && r.distance == unreachable && !r.stale {
			a.route = nil
		}
		return a.route == nil
	})
}

// reroute chooses upstreams anew wherever something has changed.
func (g *Engine) reroute() {
	for l := range g.inTurn {
		s := &l.source
		if s.levelled && s.head >= s.level && !s.wantsRoutes && s.refusal == "" {
			s.wantsRoutes = true // by now the peer's authors are no strangers here
			l.send(&message.Subscribe{})
		}
		reweigh := s.neighbours > s.weighed*5/4 && s.weighed <= mostNeighbours
		if reweigh {
			s.weighed = s.neighbours
		}
		if was := l.conduct.shunned; g.reviewReliance(l) || reweigh {
			g.reconsiderRoutes(l, l.conduct.shunned < was)
		}
	}
	for _, a := range g.reroutes {
		if a.route.stale = false; a.key != g.Signer.Key() {
			g.chooseUpstream(a)
		}
	}
	g.reroutes = g.reroutes[:0]
	for l := range g.inTurn {
		for changes := range slices.Chunk(l.source.subscriptions, limit.HaveEntries) {
			l.send(&message.Subscribe{Changes: changes})
		}
		l.source.subscriptions = nil
	}
}

// reconsiderRoutes marks those that could change now that l is better, or worse, than it was.
// Those without an upstream are marked too, as their authors may have become known.
func (g *Engine) reconsiderRoutes(l *link, better bool) {
	for _, a := range g.routed {
		r := a.route
		rival := func(o offer) bool { return o.distance < r.distance && o.link.conduct == l.conduct }
		if r.upstream == nil || r.upstream.conduct == l.conduct || better && slices.ContainsFunc(r.offers, rival) {
			g.markStale(a)
		}
	}
}

func (g *Engine) chooseUpstream(a *author) {
	r := a.route
	best, least := offer{distance: unreachable}, float64(unreachable)
	offers := r.offers
	if !g.known(a) {
		offers = nil // passing on a made-up key would get us dropped
	}
	for _, o := range offers {
		if o, cost := o.through(a); cost < least {
			best, least = o, cost
		}
	}
	if best.link != r.upstream {
		if r.upstream != nil {
			r.upstream.source.subscribe(r.number, false)
		}
		if r.upstream, r.number, r.since = best.link, best.number, g.now; best.link != nil {
			best.link.source.subscribe(best.number, true)
		}
	}
	if best.distance != r.distance {
		r.distance = best.distance
		for _, l := range g.links {
			l.feed.queueRoute(a)
		}
	}
}

// through returns the offer as seen from here, and a cost that also breaks ties.
//
// One of the offer's lots rounds the hops added for a peer
// that is less relied on. The other spreads authors over equally near
// peers. It favours those with few links: the rest are on so many shortest paths
// that their uplinks would fill first.
func (o offer) through(a *author) (offer, float64) {
	s, r := &o.link.source, &o.link.conduct.reliance
	extra := int(r.shunned + float64(o.rounding)/256)
	links := float64(max(s.weighed, 1)) / 16
	turn := float64(o.turn) * links * links * links
	tie := turn / (turn + meanTurn) / 2
	if s.weighed > mostNeighbours {
		extra = detour
	}
	if o.distance++; extra > 0 && a.key != o.link.peer {
		o.distance, tie = o.distance+uint8(extra), tie+0.5
	}
	return o, float64(o.distance) + tie
}

func (s *source) subscribe(number uint32, on bool) {
	s.subscriptions = append(s.subscriptions, message.Subscription{Author: number, On: on})
}

// noteDelivery scores the author's upstream by how an operation reached us.
func (g *Engine) noteDelivery(c *claim, from *link) {
	up := c.author.upstream()
	if up == nil || !c.live || c.author.forked() || g.now.Sub(c.author.route.since) < g.pace.of(2*lazyEvery) {
		return
	}
	if c.pulled || c.want.late {
		up.conduct.missed++
	} else if from == up {
		up.conduct.pushed++
	}
}

const (
	relianceStretch = time.Second
	shortestHoldoff = 2 * time.Second
	longestHoldoff  = 10 * time.Minute
)

// reviewReliance moves authors away from an upstream that misses clearly more
// than the others, and back by stages. One that alone misses nearly everything
// is withholding or cut off, and is left alone for long. It reports whether
// anything changed.
func (g *Engine) reviewReliance(l *link) bool {
	r := &l.conduct.reliance
	if (r.pushed+r.missed >= 8 || r.pushed == 0 && r.missed >= 4) && g.now.Sub(r.stretch) >= relianceStretch {
		missed := float64(r.missed) / float64(r.pushed+r.missed)
		r.pushed, r.missed, r.stretch, r.lateness = 0, 0, g.now, missed
		if missed > 0.25+g.pace.lateness {
			if r.holdoff = max(r.holdoff, shortestHoldoff); missed > 0.9 && g.pace.lateness < 0.5 {
				missed, r.holdoff = detour, min(8*r.holdoff, longestHoldoff)
			}
			r.shunned, r.changed = min(r.shunned+missed*(1+r.shunned), detour), g.now
			g.counters.shunned++
			return true
		}
	}
	if r.shunned == 0 || !g.reached(r.changed.Add(r.holdoff)) {
		return false
	}
	if r.shunned, r.changed = max(0, 0.75*r.shunned-0.125), g.now; r.shunned == 0 {
		r.holdoff = 0
	}
	g.wakeSoon()
	return true
}

func (g *Engine) onSubscribe(l *link, m *message.Subscribe) error {
	f := &l.feed
	if !f.routing {
		f.routing = true
		for _, a := range g.routed {
			f.queueRoute(a)
		}
	}
	for _, c := range m.Changes {
		if c.Author == 0 || int(c.Author) > len(f.numbered) {
			return errors.New("a subscription to an author that was never introduced")
		}
		r := g.routeOf(f.numbered[c.Author-1])
		if r.subscribers = slices.DeleteFunc(r.subscribers, func(s *link) bool { return s == l }); c.On {
			r.subscribers = append(r.subscribers, l)
		}
	}
	return nil
}

func (f *feed) queueRoute(a *author) {
	if f.routing && !f.queued[a] {
		f.queued[a], f.routes = true, append(f.routes, a)
	}
}

// advertise tells the peer of routes that have changed.
func (g *Engine) advertise(l *link) {
	f := &l.feed
	for len(f.routes) > 0 && f.access.Member {
		n := min(len(f.routes), limit.HaveEntries/4)
		if l.queued > limit.PushQueueBytes || !f.routeChanges.take(g.now, limit.RoutesSent, f.routesCost(n)) {
			g.wakeBy(g.now.Add(lazyEvery))
			return
		}
		var m message.Routes
		for _, a := range f.routes[:n] {
			name, _ := f.name(a)
			m.Routes = append(m.Routes, message.Route{Author: name, Hops: g.routeOf(a).distance})
			delete(f.queued, a)
		}
		if f.routes = f.routes[n:]; len(f.routes) == 0 {
			f.routes, f.queued = nil, map[*author]bool{}
		}
		l.send(&m)
		f.announced = g.now
	}
}

// routesCost is higher for introducing a key that has not written. Its grant may
// be so new that the peer takes it for a stranger, and it allows only so many.
func (f *feed) routesCost(n int) (cost float64) {
	for _, a := range f.routes[:n] {
		if cost++; !a.logged && f.mention(a).number == 0 {
			cost += 2
		}
	}
	return cost
}

// wanted reports whether the peer should get an operation without asking.
// Barriers go to everyone. So do a forked key's operations, within a quota:
// they come from many places, and all that descends from them would wait.
func (g *Engine) wanted(l *link, a *author, e oplog.Entry) bool {
	switch {
	case a.key == l.peer:
		return false
	case e.Kind == op.KindRevocation, e.Kind == op.KindWithdrawal, a.key == g.Signer.Key():
		return true
	case a.route != nil && slices.Contains(a.route.subscribers, l):
		return true
	}
	return a.forked() && l.feed.branches.take(g.now, limit.PushedBranches, 1)
}

// hasten marks the links that must hear of an operation in this step.
func (g *Engine) hasten(a *author, e oplog.Entry) {
	links := g.links
	if e.Kind != op.KindRevocation && e.Kind != op.KindWithdrawal && a.key != g.Signer.Key() && !a.forked() {
		if links = nil; a.route != nil {
			links = a.route.subscribers
		}
	}
	for _, l := range links {
		l.feed.eager = true
	}
}

// tell brings a peer up to date, unless that would take a message of its own
// and can wait: a message costs the same whatever it holds.
func (g *Engine) tell(l *link) {
	f := &l.feed
	if !f.started || l.drop != nil {
		return
	}
	if g.offerVoucher(l); g.hushed(l) {
		return
	}
	if f.levelled && !f.eager && len(l.frames) == 0 {
		if f.cursor >= g.readable(l) && len(f.routes) == 0 || !g.reached(f.announced.Add(g.pace.of(lazyEvery))) {
			return
		}
	}
	g.announce(l)
	g.advertise(l)
	f.eager = f.cursor < g.readable(l)
}
