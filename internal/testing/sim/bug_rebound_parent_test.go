package sim

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/simnet"
)

// A thief has two puppets whose tags begin alike, which takes a few thousand tries. Before its revocation arrives, it gives the victim
// one operation of the first, and an honest peer a chain of the second, on which that peer builds. No liar is linked any more.
func TestBugChildrenOfAnEntryThatIsBoundAfreshAreNeverWoken(t *testing.T) {
	knownbug.Expect(t, "rebound-parent")
	t.Run("control", func(t *testing.T) { reboundParentRun(t, false) })
	t.Run("twins", func(t *testing.T) { reboundParentRun(t, true) })
}

func reboundParentKeys() (a, b *op.Signer) {
	seen := map[wire.Tag]*op.Signer{}
	for i := 0; ; i++ {
		s := ledgertest.Signer("twin", i)
		prefix := wire.TagOf(s.Key(), "").Prefix(wire.MinPrefix)
		if seen[prefix] != nil {
			return seen[prefix], s
		}
		seen[prefix] = s
	}
}

func reboundParentRun(t *testing.T, collides bool) {
	const length = 2000
	w := newWorld(1, simnet.Path{Delay: 50 * time.Millisecond}, simnet.FieldLine)
	defer w.close()
	w.costs = LaptopCosts
	firstKey, secondKey := reboundParentKeys()
	if !collides {
		firstKey = ledgertest.Signer("an ordinary puppet")
	}
	members := w.enrol("coordinator", 3)
	victim, honest, thief := w.newNode(members[0]), w.newNode(members[1]), members[2]
	first, firstGrant := thief.Enrol(firstKey, "volunteer", group)
	second, secondGrant := thief.Enrol(secondKey, "volunteer", group)
	w.base = append(w.base, firstGrant, secondGrant)
	var chain []op.Verified
	for range length {
		chain = append(chain, second.Next(op.Merge{}))
	}
	write := honest.author.Next(ledgertest.Shelter(group, "an honest write"), chain[length-1])
	revocation := w.founder.Revoke(thief)
	victim.start(slices.Concat(w.base, []op.Verified{first.Next(op.Merge{}), revocation})...)
	honest.start(slices.Concat(w.base, chain, []op.Verified{write, revocation})...)
	w.Join(victim.Host, honest.Host, 0)

	began := w.Now()
	for victim.history.Find(write.Op().ID) == 0 && w.err == nil && w.Now().Sub(began) < time.Hour {
		w.Run(100 * time.Millisecond)
	}
	if w.err != nil {
		t.Fatal(w.err)
	}
	took := w.Now().Sub(began)
	t.Logf("they converged after %v", took)
	if took > convergeWithin {
		t.Errorf("two honest replicas took %v over %d small operations", took, length)
	}
}
