package routes

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/missing"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A reader is a Table, with what each of its senders has been told.
type reader struct {
	Table
	t       *testing.T
	senders [6]Choices
}

func (r *reader) use(links ...missing.Link) {
	var pushers missing.Links
	for _, link := range links {
		pushers.Add(link)
	}
	r.SetLinks(links, pushers)
}

func (r *reader) flush() {
	for link := range r.senders {
		for m, err := range new(wire.Decoder).Messages(r.Append(nil, missing.Link(link))) {
			if err == nil {
				err = r.senders[link].Apply(m.(*wire.Routes))
			}
			if err != nil {
				r.t.Fatal(err)
			}
		}
	}
}

// admit has so many operations come, each link pushing its copy after that many hops, unless that is zero.
func (r *reader) admit(origin wire.Origin, count int, hops ...uint8) {
	for range count {
		for link, h := range hops {
			if h != 0 {
				r.Heard(origin, missing.Link(link), h)
			}
		}
		r.Admitted(origin, len(hops) == 0, missing.Links{})
	}
}

func (r *reader) wants(origin wire.Origin, want ...int) {
	r.t.Helper()
	r.flush()
	var got []int
	for link := range r.senders {
		if r.senders[link].Of(origin) == wire.Wanted {
			got = append(got, link)
		}
	}
	if !slices.Equal(got, want) {
		r.t.Fatalf("the links %v are to push, want %v", got, want)
	}
}

func TestARouteFollowsTheFewestHops(t *testing.T) {
	r := &reader{t: t}
	r.use(0, 1, 2, 3)
	r.admit(1, limit.RouteTrial, 4, 3, 4, 2)
	r.wants(1)
	r.admit(1, 1, 4, 3, 4, 2)
	r.wants(1, 1, 3)
	r.admit(1, 4, 4, 0, 0, 2) // A lost packet holds up the second link.
	r.wants(1, 1, 3)
	r.admit(1, 2*hopCost, 4, 0, 0, 2)
	r.wants(1, 0, 3)
	r.admit(1, 1, 4, 0, 3, 2)
	r.wants(1, 2, 3)

	r.admit(1, 1)
	r.wants(1, 2, 3)
	r.admit(1, 1)
	r.wants(1)
}

func TestRoutesOutlastAStallButNotTheirLinks(t *testing.T) {
	r := &reader{t: t}
	r.use(0, 1, 2)
	r.admit(1, 5, 2, 3, 4)
	r.use()
	r.wants(1)
	r.use(0, 1, 2)
	r.wants(1, 0, 1)
	r.Remove(0)
	r.senders[0] = Choices{}
	r.use(0, 1, 2)
	r.wants(1)
}

func TestSendersAlwaysHaveTheTablesChoicesAndNeverTooMany(t *testing.T) {
	r, random := &reader{t: t}, rand.New(rand.NewPCG(1, 2))
	var links []missing.Link
	for n := range 3 * staleOps {
		if n%5000 == 0 {
			links = links[:0]
			for _, link := range random.Perm(len(r.senders))[:4] {
				links = append(links, missing.Link(link))
			}
			r.use(links...)
		}
		origin := wire.Origin(n/staleOps*wire.MaxRoutes + random.IntN(2*wire.MaxRoutes))
		r.Heard(origin, links[random.IntN(len(links))], uint8(2+random.IntN(3)))
		r.Admitted(origin, random.IntN(20) == 0, missing.Links{})
		if n%100 != 0 {
			continue
		}
		r.flush()
		for link := range missing.Link(len(r.senders)) {
			want := wire.Unrouted
			if route := r.find(origin); route != nil && route.isTold && slices.Contains(links, link) {
				want = route.toldTo(link).Choice
			}
			if got := r.senders[link].Of(origin); got != want {
				t.Fatalf("after %d operations, link %d has the choice %d, want %d", n, link, got, want)
			}
		}
	}
	if !slices.ContainsFunc(r.routes, func(r route) bool { return r.origin >= 3*wire.MaxRoutes }) {
		t.Error("no stale route has made room for a new author")
	}
}

func TestAReaderThatSendsTooManyRoutesIsAtFault(t *testing.T) {
	var c Choices
	for origin := range wire.Origin(wire.MaxRoutes + 1) {
		err := c.Apply(&wire.Routes{Changes: []wire.Route{{Origin: origin, Choice: wire.Spared}}})
		if (err != nil) != (origin == wire.MaxRoutes) {
			t.Fatalf("route %d: %v", origin, err)
		}
	}
}
