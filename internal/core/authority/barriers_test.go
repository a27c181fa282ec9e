package authority

import (
	"math/rand/v2"
	"testing"

	"tidewatch.example/tidewatch/internal/core/codec"
)

// The rest of the package is tested through package ledger, against an oracle.

func TestBarriersAgainstArrays(t *testing.T) {
	const n = 40
	type pair struct {
		set Barriers
		has [n]bool
	}
	rng := rand.New(rand.NewPCG(1, 1))
	var pairs []pair
	spelling := map[[n]bool]Barriers{}
	for i := range 20_000 {
		var p pair
		if i%50 == 0 {
			p.set = First(rng.IntN(n))
			for j := range p.set.first {
				p.has[j] = true
			}
			pairs = append(pairs[:0], p, pair{})
			continue
		}
		p = pairs[rng.IntN(len(pairs))]
		if other := pairs[rng.IntN(len(pairs))]; rng.IntN(2) == 0 {
			p.set = p.set.Union(other.set)
			for j := range n {
				p.has[j] = p.has[j] || other.has[j]
			}
		} else {
			j := min(max(p.set.first-2+rng.IntN(12), 0), n-1)
			p.set, p.has[j] = p.set.With(&Act{number: j}), true
		}
		pairs = append(pairs, p)

		count := 0
		for j, has := range p.has {
			if p.set.Has(&Act{number: j}) != has {
				t.Fatalf("%+v is wrong about %d", p.set, j)
			} else if has {
				count++
			}
		}
		if first, whole := p.set.Prefix(); whole != (first == count) || first < n && p.has[first] {
			t.Fatalf("%+v has the wrong prefix", p.set)
		}
		if other, ok := spelling[p.has]; ok && other != p.set {
			t.Fatalf("one set is both %+v and %+v", other, p.set)
		}
		spelling[p.has] = p.set
		if r := codec.NewReader(p.set.Append(nil)); ReadBarriers(&r) != p.set || r.Finish() != nil {
			t.Fatalf("%+v does not survive encoding", p.set)
		}
	}
}

func FuzzReadBarriers(f *testing.F) {
	f.Add([]byte{3, 3, 0xff, 0x15, 0})
	f.Fuzz(func(t *testing.T, b []byte) {
		r := codec.NewReader(b)
		set := ReadBarriers(&r)
		if r = codec.NewReader(set.Append(nil)); ReadBarriers(&r) != set && r.Err() == nil {
			t.Fatalf("%+v does not survive encoding", set)
		}
	})
}
