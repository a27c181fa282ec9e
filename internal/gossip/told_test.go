package gossip

import (
	"math/rand/v2"
	"testing"

	"tidewatch.example/tidewatch/internal/core/limit"
)

func TestAToldListIsAPlainList(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	var list toldList
	var plain []told
	entryOf := map[pos]uint64{}
	for p := pos(1); p < 3*limit.ReferenceDepth; p++ {
		if backlog := p/2000%2 == 0; backlog && rng.IntN(3) == 0 {
			continue
		}
		v, n := told{p, rng.IntN(500) == 0}, list.end
		list.push(v)
		plain, entryOf[p] = append(plain, v), n
		if rng.IntN(3000) == 0 {
			list.forget(minus(n, rng.Uint64N(2*limit.ReferenceDepth)))
		}
		if i := list.first + rng.Uint64N(list.end-list.first); list.at(i) != plain[i] {
			t.Fatalf("entry %d is %v, want %v", i, list.at(i), plain[i])
		}
		parent := pos(rng.UintN(uint(p)))
		want, ok := entryOf[parent]
		ok = ok && want >= list.first && n-want <= limit.ReferenceDepth
		if got, found := list.find(parent, n); found != ok || ok && got != want {
			t.Fatalf("from entry %d, position %d is entry %d (%v), want %d (%v)", n, parent, got, found, want, ok)
		}
	}
}

func TestATrailReachesAsFarAsAParentMay(t *testing.T) {
	var tr trail
	tr.restart(7)
	passed := new(want)
	tr.push(entry{claim: &claim{want: passed}})
	for range limit.ReferenceDepth - 1 {
		tr.push(entry{pos: 1})
	}
	if !tr.positions.holds(7) || tr.passedOver(7) != passed {
		t.Error("it forgot an entry that the head may name")
	}
	if tr.push(entry{pos: 1}); tr.positions.holds(7) || len(tr.passed) > 0 {
		t.Error("it keeps an entry that nothing may name")
	}
}
