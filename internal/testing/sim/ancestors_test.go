package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/simnet"
)

// A live observer signs an operation whose ancestors are a thousand branches of a revoked key, and one
// parent that is never sent. The victim can never judge the operation, and must not store the branches meanwhile.
func TestAWithheldParentBringsInFewCancelledOperations(t *testing.T) {
	const rounds, branches = 8, 1000
	w := newWorld(1, simnet.Path{Delay: 50 * time.Millisecond}, simnet.FieldLine)
	defer w.close()
	w.costs = LaptopCosts
	victim := w.newNode(w.enrol("coordinator", 1)[0])
	thief, observer := w.enrol("volunteer", 1)[0], w.enrol("observer", 1)[0]
	victim.start(append(w.base, w.founder.Revoke(thief))...)
	before := victim.log.Saved()

	sent := map[op.ID]*op.Op{}
	fork := func(a *ledgertest.Author, body op.Body, parents ...op.Verified) op.Verified {
		a.Time++
		branch := *a
		v := branch.Next(body, parents...)
		sent[v.Op().ID] = v.Op()
		return v
	}
	// Each step of the ladder names four branches and the step below. Only the top is the observer's.
	ladder := func() op.Verified {
		step := fork(thief, op.Merge{})
		delete(sent, step.Op().ID)
		for range branches / limit.KeyBranches {
			parents := []op.Verified{step}
			for range limit.KeyBranches {
				parents = append(parents, fork(thief, ledgertest.Report(group, fmt.Sprint(len(sent)), 1)))
			}
			step = fork(thief, op.Merge{}, parents...)
		}
		return fork(observer, op.Merge{}, step)
	}

	liar := new(scriptedLiar)
	liar.onStart = func() {
		if len(liar.listed) < rounds {
			liar.list(ladder().Op(), true)
			w.After(5*time.Second, func() { liar.send(&wire.Again{}) })
		}
	}
	liar.onMessage = func(m wire.Message) bool {
		want, isWant := m.(*wire.WantAncestors)
		if !isWant {
			return false
		}
		var answer wire.Ancestors
		for next := append([]op.ID{}, want.IDs...); len(next) > 0 && len(answer.Ops) < 500; next = next[1:] {
			if o := sent[next[0]]; o != nil {
				answer.Ops, next = append(answer.Ops, o.Encode()), append(next, o.Parents...)
			}
		}
		liar.send(&answer)
		return true
	}
	liar.attach(w, victim)
	w.Run(time.Minute)
	if w.err != nil {
		t.Fatal(w.err)
	}
	if stored := int(victim.log.Saved() - before); stored > 2*branches {
		t.Errorf("in %d rounds on %d link, the victim saved %d operations, of which %d are the revoked key's and cancelled; it dropped %v peers",
			rounds, liar.links, stored, victim.ledger.Cancelled().Len(), victim.metric("sync_dropped_peers_total", ""))
	}
}

// An honest peer holds a revoked key's chain as leftovers, and a live observer then builds on each of those in turn. The
// victim has to fetch them backwards. A liar has offered it one operation that names them all, and never answers
// the request for them. That must not hold up the honest link.
func TestALiarsStalledWalkHoldsUpNoHonestWalk(t *testing.T) {
	t.Run("control", func(t *testing.T) { stallAWalk(t, false) })
	t.Run("attack", func(t *testing.T) { stallAWalk(t, true) })
}

func stallAWalk(t *testing.T, lies bool) {
	const pieces = 500
	w := newWorld(1, simnet.Path{Delay: 50 * time.Millisecond}, simnet.FieldLine)
	defer w.close()
	w.costs = LaptopCosts
	members := w.enrol("coordinator", 2)
	victim, honest := w.newNode(members[0]), w.newNode(members[1])
	thief, observer := w.enrol("volunteer", 1)[0], w.enrol("observer", 1)[0]
	var stolen, carriers []op.Verified
	for range pieces {
		stolen = append(stolen, thief.Next(op.Merge{}))
	}
	bait := (&ledgertest.Author{Signer: observer.Signer, DB: observer.DB, Uses: observer.Uses}).Next(op.Merge{}, stolen...)
	for _, v := range stolen {
		carriers = append(carriers, observer.Next(op.Merge{}, v))
	}
	w.base = append(w.base, w.founder.Revoke(thief))
	victim.start(w.base...)
	honest.start(append(w.base, stolen...)...)
	w.join(victim, honest)

	liar := new(scriptedLiar) // It ignores WantAncestors.
	liar.onStart = func() {
		if lies && len(liar.listed) == 0 {
			liar.list(bait.Op(), true)
		}
	}
	liar.attach(w, victim)
	w.Run(5 * time.Second)

	honest.importOps(carriers)
	w.Run(time.Second)
	honest.write(honest.author.Signer, ledgertest.Shelter(group, "an honest write"), nil)
	w.Run(time.Second)
	stopped, last := w.Now(), honest.history.ID(honest.history.Len())
	for victim.history.Find(last) == 0 && w.err == nil && w.Now().Sub(stopped) < time.Hour {
		w.Run(100 * time.Millisecond)
	}
	if w.err != nil {
		t.Fatal(w.err)
	}
	took := w.Now().Sub(stopped)
	t.Logf("the honest write came after %v", took)
	if took > convergeWithin {
		t.Errorf("the two honest replicas converged %v after writes stopped; %v peers were dropped", took, victim.metric("sync_dropped_peers_total", ""))
	}
}
