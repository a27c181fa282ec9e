package transport

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/transport/peering"
)

// A lobby bounds the incoming connections that are not yet links. It has no
// limit for one address, since many honest peers may share it.
//
// When it is full, up to half of its guests are safe: those who have proved the most. Of the
// rest, the address that holds the most places gives one up, or else one that has had more turns
// than the newcomer's. Failing that, one of the youngest is chosen at random. So no caller can
// keep the door shut on its neighbours, and a crowd cannot keep evicting all of itself.
type lobby struct {
	mu     sync.Mutex
	guests []*guest // oldest first
	visits peering.Visits
}

type guest struct {
	from    netip.Prefix
	arrived time.Time
	proved  proof
	evict   context.CancelFunc
}

// A proof is how much a guest has shown of who it is.
type proof int

const (
	provedNothing proof = iota
	provedInsider       // it has knocked, and so has read the database
	provedMember        // it holds the key of a known member
)

// guestGrace is how long one of the older handshakes is safe from newcomers of an address that holds as many places.
const guestGrace = 2 * time.Second

// guestKey is the key under which a handshake's context has its guest.
type guestKey struct{}

// enter returns a context for the handshake, or nil if there is no room.
func (l *lobby) enter(ctx context.Context, ip netip.Addr) (_ context.Context, leave func()) {
	from := peering.NetworkOf(ip)
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.guests) >= limit.Handshakes {
		evicted := l.chooseFor(from)
		if evicted == nil {
			return nil, nil
		}
		evicted.evict()
		l.remove(evicted)
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTime)
	g := &guest{from: from, arrived: time.Now(), evict: cancel}
	l.guests = append(l.guests, g)
	l.visits.Add(from)
	return context.WithValue(ctx, guestKey{}, g), func() {
		cancel()
		l.mu.Lock()
		defer l.mu.Unlock()
		l.remove(g)
	}
}

func (l *lobby) remove(g *guest) {
	l.guests = slices.DeleteFunc(l.guests, func(other *guest) bool { return other == g })
}

// release frees the place of the guest with that context, which goes on elsewhere.
func (l *lobby) release(ctx context.Context) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.remove(ctx.Value(guestKey{}).(*guest))
}

// note records what the guest with that context has proved.
func (l *lobby) note(ctx context.Context, proved proof) {
	g := ctx.Value(guestKey{}).(*guest)
	l.mu.Lock()
	defer l.mu.Unlock()
	g.proved = max(g.proved, proved)
}

// exposed is the guests who are not safe, oldest first.
func (l *lobby) exposed() []*guest {
	ranked := slices.Clone(l.guests)
	slices.SortStableFunc(ranked, func(a, b *guest) int { return cmp.Compare(b.proved, a.proved) })
	safe := map[*guest]bool{}
	for _, g := range ranked[:limit.Handshakes/2] {
		safe[g] = g.proved != provedNothing
	}
	return slices.DeleteFunc(slices.Clone(l.guests), func(g *guest) bool { return safe[g] })
}

// chooseFor is the guest who must make room for a newcomer, or nil.
func (l *lobby) chooseFor(newcomer netip.Prefix) *guest {
	exposed := l.exposed()
	places, most := map[netip.Prefix]int{}, 0
	for _, g := range exposed {
		places[g.from]++
		most = max(most, places[g.from])
	}
	crowded := exposed[slices.IndexFunc(exposed, func(g *guest) bool { return places[g.from] == most })]
	if most >= places[newcomer]+2 || time.Since(crowded.arrived) >= guestGrace {
		return crowded
	}
	turns := l.visits.Count(newcomer)
	if i := slices.IndexFunc(exposed, func(g *guest) bool { return l.visits.Count(g.from) >= turns+2 }); i >= 0 {
		return exposed[i]
	}
	youngest := exposed[len(exposed)-limit.Handshakes/2:]
	equals := slices.DeleteFunc(youngest, func(g *guest) bool { return l.visits.Count(g.from) < turns })
	if len(equals) == 0 {
		return nil
	}
	return equals[rand.IntN(len(equals))]
}
