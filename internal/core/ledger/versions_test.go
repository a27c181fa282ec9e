package ledger

import (
	"math/rand/v2"
	"testing"
)

func TestVersionSetsAgainstArrays(t *testing.T) {
	const n = 40
	type pair struct {
		set versionSet
		has [n]bool
	}
	rng := rand.New(rand.NewPCG(1, 1))
	var pairs []pair
	spelling := map[[n]bool]versionSet{}
	for i := range 20_000 {
		var p pair
		if i%50 == 0 {
			p.set = versionSet{first: rng.IntN(n)}
			for j := range p.set.first {
				p.has[j] = true
			}
			pairs = append(pairs[:0], p, pair{})
			continue
		}
		p = pairs[rng.IntN(len(pairs))]
		if other := pairs[rng.IntN(len(pairs))]; rng.IntN(2) == 0 {
			p.set = p.set.union(other.set)
			for j := range n {
				p.has[j] = p.has[j] || other.has[j]
			}
		} else {
			j := min(max(p.set.first-2+rng.IntN(12), 0), n-1)
			p.set, p.has[j] = p.set.with(j), true
		}
		pairs = append(pairs, p)

		count := 0
		for j, has := range p.has {
			if p.set.has(j) != has {
				t.Fatalf("%+v is wrong about %d", p.set, j)
			} else if has {
				count++
			}
		}
		if first, whole := p.set.first, !p.set.hasGaps(); whole != (first == count) || first < n && p.has[first] {
			t.Fatalf("%+v has the wrong prefix", p.set)
		}
		if other, ok := spelling[p.has]; ok && other != p.set {
			t.Fatalf("one set is both %+v and %+v", other, p.set)
		}
		spelling[p.has] = p.set
		if versionsFromBits(p.set.bits(0)) != p.set || p.set.with(n).without(n) != p.set {
			t.Fatalf("%+v does not survive encoding", p.set)
		}
	}
}
