// Package routes has a busy reader learn which of its links bring each author's operations first, and ask only those to push them.
//
// Stripes and the flooding of the first hops (packages fetch and push) need no knowledge of the network, but take four copies of each
// operation. Every copy says how many hops it has come. So a reader watches an author's first few operations, keeps the two
// links whose copies came in the fewest hops as that author's upstreams, and tells its other links to spare it the rest. This
// is the pruning of Plumtree (Leitão and others, 2007), with two trees for each author, so that a lost packet delays nothing.
//
// A route is only a hint, and follows only from copies that have come in time. One operation in sixteen still spreads the
// old way (wire.IsScout), and a link that brings those in fewer hops takes the place of an upstream. If operations have to be
// pulled, or an upstream closes or stops pushing, the author is watched afresh. See journal/routes-by-pruning.md.
package routes

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/missing"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A Table has one reader's routes. The zero Table has no links, and learns nothing.
type Table struct {
	links   []*peer       // those that are told of the routes
	pushers missing.Links // those of them that may be upstreams

	routes []route
	places map[wire.Origin]int // in routes
	hand   int                 // the next route that may make room for another
	clock  uint32              // counts the operations that have been admitted

	// leavers are the links that have been told of routes, and are yet to be told to forget them.
	leavers missing.Links
}

// A peer is a link, with the changes that it has yet to be sent.
type peer struct {
	link    missing.Link
	changes []wire.Route
}

type route struct {
	origin    wire.Origin
	seenAt    uint32 // Table.clock, as of its last operation
	watched   uint8  // the operations that have been admitted since it was begun, up to limit.RouteTrial
	doubt     uint8  // rises by pullDoubt with each operation that was pulled, and falls by one with any
	isTold    bool   // its upstreams are Wanted, and the other links are Spared
	count     uint8  // of upstreams
	upstreams [limit.RouteLinks]upstream
}

type upstream struct {
	link missing.Link
	// cost is the fewest hops in which the link has brought a copy, times hopCost, plus one for each operation since.
	// So a copy that has gone round a lost packet changes nothing, and a link that brings nothing loses its place in the end.
	cost uint8
}

const (
	hopCost = 16
	// guessedCost is that of an upstream which has brought no copy.
	guessedCost = 15 * hopCost
	// pullDoubt is such that a route is given up once two of four operations have been pulled. One may be bad luck.
	pullDoubt = 4
	// staleOps is for how many operations of other authors a route must have had none, to lose its place in a full table.
	staleOps = 1 << 17
)

// SetLinks says which links are to be told of the routes, and which of those push what they are asked for.
// The routes outlast a spell with no links, so that a replica which has stalled need not learn them again.
func (t *Table) SetLinks(links []missing.Link, pushers missing.Links) {
	t.links = slices.DeleteFunc(t.links, func(p *peer) bool {
		if slices.Contains(links, p.link) {
			return false
		}
		t.leavers.Add(p.link)
		return true
	})
	t.pushers = pushers
	for _, link := range links {
		if t.peer(link) == nil {
			t.join(link)
		}
	}
}

// Reset forgets every route.
func (t *Table) Reset() {
	t.SetLinks(nil, missing.Links{})
	*t = Table{leavers: t.leavers}
}

// Remove is for a link that has closed, since another will get its number.
func (t *Table) Remove(link missing.Link) {
	t.links = slices.DeleteFunc(t.links, func(p *peer) bool { return p.link == link })
	t.leavers.Remove(link)
	t.pushers.Remove(link)
	for i := range t.routes {
		if r := &t.routes[i]; r.has(link) {
			t.restart(r)
		}
	}
}

func (t *Table) join(link missing.Link) {
	p := &peer{link: link}
	for i := range t.routes {
		if r := &t.routes[i]; r.isTold {
			p.changes = append(p.changes, r.toldTo(link))
		}
	}
	t.links = append(t.links, p)
}

func (t *Table) peer(link missing.Link) *peer {
	for _, p := range t.links {
		if p.link == link {
			return p
		}
	}
	return nil
}

// Heard notes a pushed copy that has come in time, after so many hops.
func (t *Table) Heard(origin wire.Origin, link missing.Link, hops uint8) {
	r := t.find(origin)
	if r == nil || !t.pushers.Has(link) {
		return
	}
	heard := upstream{link, min(hops, guessedCost/hopCost-1) * hopCost}
	var worst *upstream
	for i := range r.count {
		u := &r.upstreams[i]
		if u.link == link {
			u.cost = min(u.cost, heard.cost)
			return
		}
		if worst == nil || u.cost > worst.cost {
			worst = u
		}
	}
	switch {
	case r.count < limit.RouteLinks:
		r.upstreams[r.count] = heard
		r.count++
	case heard.cost+hopCost/2 < worst.cost:
		if r.isTold {
			t.tell(worst.link, origin, wire.Spared)
		}
		*worst = heard
	default:
		return
	}
	if r.isTold {
		t.tell(link, origin, wire.Wanted)
	}
}

// A State is how far a reader has come with an origin.
type State uint8

const (
	Unknown State = iota // the table has no room for it
	Watched
	Routed
)

// Admitted notes an operation that those links had listed. WasPulled says that this reader or an earlier one has had to pull it.
// It returns the state in which the operation found its origin.
func (t *Table) Admitted(origin wire.Origin, wasPulled bool, listed missing.Links) State {
	r, found := t.findOrAdd(origin), Watched
	if r == nil {
		return Unknown
	}
	if r.isTold {
		found = Routed
	}
	r.doubt -= min(r.doubt, 1)
	if wasPulled {
		r.doubt += pullDoubt
	}
	if r.doubt > pullDoubt || slices.ContainsFunc(r.upstreams[:r.count], func(u upstream) bool { return !t.pushers.Has(u.link) }) {
		t.restart(r)
	}
	for i := range r.count {
		r.upstreams[i].cost = min(r.upstreams[i].cost+1, guessedCost)
	}
	if r.watched < limit.RouteTrial {
		r.watched++
	} else if !r.isTold && r.count > 0 {
		t.settle(r, listed)
	}
	return found
}

// Bypass is Admitted for a reader that is linked to most authors, and so asks for no stripes. An author
// whose operation has had to be pulled gets a route at once, by links that had listed it, until the author itself pushes one.
func (t *Table) Bypass(origin wire.Origin, wasPulled, wasDirect bool, listed missing.Links) {
	r := t.find(origin)
	if wasPulled {
		r = t.findOrAdd(origin)
	}
	if r != nil && (wasPulled || wasDirect) {
		t.restart(r)
	}
	if r != nil && wasPulled {
		t.settle(r, listed)
	}
}

// settle tells the links of a route. Any upstreams that are lacking are guessed, from among the links that have listed its last operation if possible.
func (t *Table) settle(r *route, listed missing.Links) {
	for _, mustHaveListed := range []bool{true, false} {
		for i := range t.links {
			link := t.links[(i+int(r.origin))%len(t.links)].link
			suits := t.pushers.Has(link) && !r.has(link) && (listed.Has(link) || !mustHaveListed)
			if suits && r.count < limit.RouteLinks {
				r.upstreams[r.count] = upstream{link, guessedCost}
				r.count++
			}
		}
	}
	r.isTold = true
	for _, p := range t.links {
		p.changes = append(p.changes, r.toldTo(p.link))
	}
}

func (r *route) toldTo(link missing.Link) wire.Route {
	if r.has(link) {
		return wire.Route{Origin: r.origin, Choice: wire.Wanted}
	}
	return wire.Route{Origin: r.origin, Choice: wire.Spared}
}

func (r *route) has(link missing.Link) bool {
	return slices.ContainsFunc(r.upstreams[:r.count], func(u upstream) bool { return u.link == link })
}

// restart has an origin watched afresh.
func (t *Table) restart(r *route) {
	if r.isTold {
		for _, p := range t.links {
			p.changes = append(p.changes, wire.Route{Origin: r.origin, Choice: wire.Unrouted})
		}
	}
	*r = route{origin: r.origin, seenAt: r.seenAt}
}

func (t *Table) tell(link missing.Link, origin wire.Origin, choice wire.Choice) {
	if p := t.peer(link); p != nil {
		p.changes = append(p.changes, wire.Route{Origin: origin, Choice: choice})
	}
}

func (t *Table) find(origin wire.Origin) *route {
	if place, found := t.places[origin]; found {
		return &t.routes[place]
	}
	return nil
}

// findOrAdd returns the route of an operation that has been admitted, or nil if there is no room for another.
func (t *Table) findOrAdd(origin wire.Origin) *route {
	if len(t.links) == 0 {
		return nil
	}
	t.clock++
	if r := t.find(origin); r != nil {
		r.seenAt = t.clock
		return r
	}
	place := len(t.routes)
	if place < wire.MaxRoutes {
		t.routes = append(t.routes, route{})
	} else {
		place, t.hand = t.hand, (t.hand+1)%len(t.routes)
		old := &t.routes[place]
		if t.clock-old.seenAt < staleOps {
			return nil
		}
		t.restart(old)
		delete(t.places, old.origin)
	}
	if t.places == nil {
		t.places = map[wire.Origin]int{}
	}
	t.places[origin], t.routes[place] = place, route{origin: origin, seenAt: t.clock}
	return &t.routes[place]
}

// Append appends to a frame what a link has yet to be told.
func (t *Table) Append(frame []byte, link missing.Link) []byte {
	if t.leavers.Has(link) {
		t.leavers.Remove(link)
		frame = (&wire.Routes{Clear: true}).Append(frame)
	}
	if p := t.peer(link); p != nil && len(p.changes) > 0 {
		for changes := range slices.Chunk(p.changes, wire.MaxRoutes) {
			frame = (&wire.Routes{Changes: changes}).Append(frame)
		}
		p.changes = nil
	}
	return frame
}
