package sim

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/simnet"
)

// A thief has ground a puppet's key whose tag begins with the same three bytes as a coordinator's. The victim took one
// operation of the puppet's before it was revoked, and keeps it as a leftover, of which its peers never hear. No liar is
// linked any more. The victim then rejoins an honest peer, which has 3,000 writes by that coordinator's volunteers.
func TestALeftoverWithAnothersNameDoesNotSpoilRecords(t *testing.T) {
	t.Run("control", func(t *testing.T) { rejoinWithALeftoverTwin(t, false) })
	t.Run("twin", func(t *testing.T) { rejoinWithALeftoverTwin(t, true) })
}

// twinKeys finds both keys at once, to be quick. To match a given key takes 2^24 tries, which is minutes.
func twinKeys(name string) (a, b *op.Signer) {
	seen := map[wire.Tag]*op.Signer{}
	for i := 0; ; i++ {
		s := ledgertest.Signer(name, i)
		prefix := wire.TagOf(s.Key(), "").Prefix(wire.MinPrefix)
		if seen[prefix] != nil {
			return seen[prefix], s
		}
		seen[prefix] = s
	}
}

func rejoinWithALeftoverTwin(t *testing.T, collides bool) {
	const backlog = 3000
	w := newWorld(1, simnet.Path{Delay: 50 * time.Millisecond}, simnet.FieldLine)
	defer w.close()
	w.costs = LaptopCosts
	coordinatorKey, puppetKey := twinKeys("twin")
	if !collides {
		puppetKey = ledgertest.Signer("an ordinary puppet")
	}
	members := w.enrol("coordinator", 3)
	victim, honest, thief := w.newNode(members[0]), w.newNode(members[1]), members[2]

	coordinator, appointed := w.founder.Enrol(coordinatorKey, "coordinator", group)
	var grants op.Grants
	var volunteers []*ledgertest.Author
	for i := range 10 {
		volunteers = append(volunteers, &ledgertest.Author{Signer: ledgertest.Signer("volunteer", i), DB: coordinator.DB})
		grants = append(grants, op.Grant{Key: volunteers[i].Key(), Role: "volunteer", Scope: group})
	}
	enrolled := coordinator.Next(grants)
	puppet, planted := thief.Enrol(puppetKey, "observer", group)
	leftover := puppet.Next(op.Merge{})
	revocation := w.founder.Revoke(thief)
	w.base = append(w.base, appointed, enrolled, revocation)

	last := revocation
	var writes []op.Verified
	for i := range backlog {
		v := volunteers[i%len(volunteers)]
		v.Uses = []op.GrantRef{ledgertest.Ref(enrolled, i%len(volunteers))}
		last = v.Next(ledgertest.Report(group, "s", 1), last)
		writes = append(writes, last)
	}
	victim.start(slices.Concat(w.base, []op.Verified{planted, leftover})...)
	honest.start(slices.Concat(w.base, writes)...)
	w.Join(victim.Host, honest.Host, 0)

	began := w.Now()
	for victim.history.Find(last.Op().ID) == 0 && w.err == nil && w.Now().Sub(began) < time.Hour {
		w.Run(100 * time.Millisecond)
	}
	if w.err != nil {
		t.Fatal(w.err)
	}
	took := w.Now().Sub(began)
	t.Logf("they converged after %v", took)
	if took > convergeWithin {
		t.Errorf("two honest replicas took %v over %d operations, and %v of the honest peer's records were taken for spoilt",
			took, backlog, victim.metric("sync_spoiled_total", ""))
	}
}

// A thief has two puppets whose tags begin alike, which takes a few thousand tries. Before its revocation arrives, it gives the victim
// one operation of the first, and an honest peer a chain of the second, on which that peer builds. No liar is linked any more.
func TestChildrenOfAnEntryThatIsBoundAfreshAreWoken(t *testing.T) {
	t.Run("control", func(t *testing.T) { fetchATwinsChain(t, false) })
	t.Run("twins", func(t *testing.T) { fetchATwinsChain(t, true) })
}

func fetchATwinsChain(t *testing.T, collides bool) {
	const length = 2000
	w := newWorld(1, simnet.Path{Delay: 50 * time.Millisecond}, simnet.FieldLine)
	defer w.close()
	w.costs = LaptopCosts
	firstKey, secondKey := twinKeys("twin")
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
