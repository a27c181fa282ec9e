package peering

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// newHub makes a hub that so many followers have called.
func newHub(followers int, signed ...op.Key) *leaf {
	h := newLeaf("secret", signed...)
	h.interest = Interest{Partitioned: true, All: true}
	for i := range followers {
		h.links = append(h.links, peer(keyIn(1, i), h.now))
	}
	return h
}

func TestOnlyAHubWithManyLinksJoinsTheMeshAndTheMeshIsBounded(t *testing.T) {
	for _, c := range []struct{ followers, hubs, want int }{
		{followers: 10, hubs: 59, want: Least},
		{followers: 100, hubs: 59, want: 59},
		{followers: 100, hubs: 200, want: limit.MeshLinks},
	} {
		h := newHub(c.followers, independentHubs(c.hubs)...)
		h.run(5 * time.Minute)
		if got := count(h.links, Peer.IsGoodHub); got != c.want {
			t.Errorf("a hub with %d followers has links to %d of %d hubs, and not %d", c.followers, got, c.hubs, c.want)
		}
		if c.want > Least && h.dials != c.want {
			t.Errorf("a hub has made %d calls for %d links", h.dials, c.want)
		}
	}
}

// The thief has minted 200 hubs, which are all that the hub knows of at first.
func TestAStolenStewardCannotKeepHonestHubsOutOfTheMesh(t *testing.T) {
	const thief = 99
	var puppets []op.Key
	for i := range 200 {
		puppets = append(puppets, hubIn(thief, 100+i))
	}
	h, honest := newHub(100, puppets...), independentHubs(50)
	h.run(time.Minute)
	h.hear(slices.Concat(puppets, honest)...)
	h.run(3 * time.Minute)
	linked := count(h.links, func(p Peer) bool { return slices.Contains(honest, p.Key) })
	if all := count(h.links, Peer.IsGoodHub); linked != len(honest) || all > limit.MeshLinks {
		t.Errorf("the hub has links to %d hubs, and to %d of the %d honest ones", all, linked, len(honest))
	}
}

func TestAFullMeshReplacesAUselessHub(t *testing.T) {
	h := newHub(100, independentHubs(90)...)
	h.run(time.Minute)
	h.links[slices.IndexFunc(h.links, Peer.IsGoodHub)].Useless = true
	if h.run(time.Minute); count(h.links, Peer.IsGoodHub) != limit.MeshLinks {
		t.Errorf("the hub has %d good links to hubs", count(h.links, Peer.IsGoodHub))
	}
}
