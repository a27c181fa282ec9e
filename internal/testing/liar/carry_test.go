package liar

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// A volunteer's key has been stolen, and revoked with nothing kept. It signs branch after branch. An
// observer's key signs a chain of merges that each name four of those, and offers only the chain's end.
// The first merge is never sent, so none of them is ever judged, and the lie never shows. But the
// branches have all their parents, so the replica could store each one that it meets on its way down.
func TestAChainThatIsNeverJudgedCarriesInFewBranches(t *testing.T) {
	const rounds, branchesEach, fewBranches = 3, 8000, 1000 // the last is the bar of bench equivocate with colluders
	w := newWorld(t, 1)
	forkerKey, carrierKey := ledgertest.Signer("forker"), ledgertest.Signer("carrier")
	stolen, grant := w.founder.Enrol(forkerKey, "volunteer", "g")
	_, carrierGrant := w.founder.Enrol(carrierKey, "observer", "g")
	w.base = append(w.base, grant, carrierGrant)
	before := ledgertest.New(t, w.base...)
	forker, _ := NewPen(forkerKey, before.Ledger)
	carrier, _ := NewPen(carrierKey, before.Ledger)
	w.base = append(w.base, w.founder.Revoke(stolen))

	victim := w.honest(0)
	held, used := victim.Log().Len(), victim.FS.Used()
	for round := range rounds {
		store := Store{}
		store.Add(forker.Past...)
		store.Add(carrier.Past...)
		forker.Time += branchesEach
		branches := store.Add(Branches(forker, branchesEach, ledgertest.Report("g", "gym", 1))...)
		chain := carrier
		chain.Time += int64(round) << 20
		end := chain.Next(op.Merge{}) // withheld
		for ; len(branches) > 0; branches = branches[safeBranches:] {
			end = store.Add(chain.Next(op.Merge{}, Parents(branches[:safeBranches]...)...))[0]
		}
		dealer := NewDealer(store, 0)
		dealer.Deal(end)
		w.actors, w.keys = append(w.actors, dealer), append(w.keys, carrierKey.Key())
		link := w.link(0, len(w.actors)-1)
		w.run(30 * time.Second)
		t.Logf("after round %d it stores %d more operations, in %d more bytes; it closed the link for: %v",
			round+1, victim.Log().Len()-held, victim.FS.Used()-used, w.closed[link])
		if w.closed[link] == nil { // The liar hangs up, and comes back with another chain.
			w.closed[link] = errHangUp
			victim.Disconnect(w.now, link)
		}
	}
	if stored := victim.Log().Len() - held; stored > fewBranches {
		t.Errorf("the replica stores %d branches of a revoked key, from which nothing live descends", stored)
	}
}

// One observer's key does the same alone. Its chain's end is wanted when it comes, since no fork is known yet.
func TestOneKeyAloneGetsFewBranchesStoredBehindItsOwnChain(t *testing.T) {
	const branchCount, fewBranches = 51_000, 500 // the second is the bar of bench equivocate
	w := newWorld(t, 1)
	key := ledgertest.Signer("forker")
	_, grant := w.founder.Enrol(key, "observer", "g")
	w.base = append(w.base, grant)
	pen, _ := NewPen(key, ledgertest.New(t, w.base...).Ledger)

	store := Store{}
	store.Add(pen.Past...)
	branches := store.Add(Branches(pen, branchCount, op.Merge{})...)
	pen.Time += branchCount
	end := pen.Next(op.Merge{}) // withheld
	for ; len(branches) > 0; branches = branches[safeBranches-1:] {
		end = store.Add(pen.Next(op.Merge{}, Parents(branches[:safeBranches-1]...)...))[0]
	}
	dealer := NewDealer(store, 0)
	dealer.Deal(end)

	victim := w.honest(0)
	held, used := victim.Log().Len(), victim.FS.Used()
	w.actors, w.keys = append(w.actors, dealer), append(w.keys, key.Key())
	link := w.link(0, 1)
	w.run(time.Minute)
	if stored := victim.Log().Len() - held; stored > fewBranches {
		t.Errorf("the replica stores %d operations of one key, in %d bytes; it closed the link for: %v", stored, victim.FS.Used()-used, w.closed[link])
	}
}

// A stepwise works in a node's order: a step admits and flushes, and the save that follows admits what must go straight to the log.
type stepwise struct{ honest }

func (h stepwise) Step(now time.Time, queued func(engine.LinkID) int) ([]engine.Output, error) {
	h.Admit(now)
	out := h.Flush(now, queued)
	if h.history.Deferred() {
		h.history.Appending(func() { h.Admit(now) })
	}
	return out, save(now, h.history)
}

// An observer offers an invalid grant that descends from a revoked key's operations. A grant is judged in a save, and
// the verdict is acted on in the next step. If the link has ended by then, the key must lose its trust all the same.
func TestALiarWhoHangsUpBeforeTheVerdictIsBlamed(t *testing.T) {
	const rounds, each = 4, 200
	for _, hangsUp := range []bool{false, true} {
		t.Run(fmt.Sprint("hangs up=", hangsUp), func(t *testing.T) {
			w := newWorld(t, 1)
			stolenKey, carrierKey := ledgertest.Signer("stolen"), ledgertest.Signer("carrier")
			stolen, grant := w.founder.Enrol(stolenKey, "volunteer", "g")
			_, carrierGrant := w.founder.Enrol(carrierKey, "observer", "g")
			w.base = append(w.base, grant, carrierGrant)
			before := ledgertest.New(t, w.base...)
			revoked, _ := NewPen(stolenKey, before.Ledger)
			carrier, _ := NewPen(carrierKey, before.Ledger)
			w.base = append(w.base, w.founder.Revoke(stolen))
			victim := w.honest(0)
			w.actors[0] = stepwise{victim}
			held := victim.Log().Len()

			store := Store{}
			store.Add(revoked.Past...)
			store.Add(carrier.Past...)
			for range rounds {
				var last *op.Op
				for range each {
					last = store.Add(revoked.Next(ledgertest.Report("g", "gym", 1)))[0]
				}
				pen := carrier
				dealer := NewDealer(store, 0)
				dealer.Deal(pen.Next(op.Grants{{Key: carrierKey.Key(), Role: "steward", Scope: "*"}}, Parents(last)...))
				w.actors, w.keys = append(w.actors, dealer), append(w.keys, carrierKey.Key())
				link := w.link(0, len(w.actors)-1)
				for end := w.now.Add(5 * time.Second); w.closed[link] == nil; w.run(StepEvery) {
					if hangsUp && victim.Log().Find(last.ID) != 0 || w.now.After(end) {
						w.closed[link] = errHangUp
						victim.Disconnect(w.now, link)
					}
				}
				t.Logf("it stores %d more operations, and the link ended for: %v", victim.Log().Len()-held, w.closed[link])
			}
			if stored := victim.Log().Len() - held; stored > each {
				t.Errorf("one key has had %d cancelled operations stored, behind %d invalid ones", stored, rounds)
			}
		})
	}
}

// Each operation of the carrier's names four new branches, which is lawful, and one parent that is
// never sent. The liar then hangs up, and comes back with another, under its own key or a fresh one.
func TestWalksThatAreAbandonedLeaveFewBranches(t *testing.T) {
	for _, freshKeys := range []bool{false, true} {
		w := newWorld(t, 1)
		forkerKey, carrierKey := ledgertest.Signer("forker"), ledgertest.Signer("carrier")
		stolen, grant := w.founder.Enrol(forkerKey, "volunteer", "g")
		_, carrierGrant := w.founder.Enrol(carrierKey, "observer", "g")
		w.base = append(w.base, grant, carrierGrant)
		before := ledgertest.New(t, w.base...)
		forker, _ := NewPen(forkerKey, before.Ledger)
		carrier, _ := NewPen(carrierKey, before.Ledger)
		w.base = append(w.base, w.founder.Revoke(stolen))
		victim := w.honest(0)
		held := victim.Log().Len()

		for round := range 4 * limit.Loans {
			store := Store{}
			store.Add(slices.Concat(forker.Past, carrier.Past)...)
			forker.Time += safeBranches + 1
			branches := Branches(forker, safeBranches+1, op.Merge{})
			store.Add(branches[1:]...)
			dealer := NewDealer(store, 0)
			dealer.Deal(Branches(carrier, 1, op.Merge{}, Parents(branches...)...)...)
			key := carrierKey.Key()
			if freshKeys {
				key = ledgertest.Signer("stranger", round).Key()
			}
			w.actors, w.keys = append(w.actors, dealer), append(w.keys, key)
			link := w.link(0, len(w.actors)-1)
			w.run(time.Second)
			if w.closed[link] == nil {
				w.closed[link] = errHangUp
				victim.Disconnect(w.now, link)
			}
		}
		// The first branch is no fork yet, and the fifth brings a proof.
		if stored := victim.Log().Len() - held; stored < limit.Loans || stored > limit.Loans+2 {
			t.Errorf("with fresh keys (%t), the replica stores %d operations", freshKeys, stored)
		}
	}
}

// A member is cut off in the middle of some walks, and then loses their operations, as an honest one may.
// Its quota is full of loans that nobody will repay. Its next valid operation must arrive all the same.
func TestAQuotaThatAbandonedWalksHaveFilledRefusesNothingForEver(t *testing.T) {
	w := newWorld(t, 1)
	forker, carrier := w.enrol("volunteer", "forker"), w.enrol("observer", "carrier")
	w.base = append(w.base, w.founder.Revoke(forker))
	victim := w.honest(0)
	offer := func(isCutOff bool, length time.Duration) op.Verified {
		store := Store{}
		var branches []op.Verified
		for range limit.KeyBranches {
			branches = append(branches, forkOf(forker).Next(op.Merge{}))
		}
		for _, v := range slices.Concat(w.base, branches) {
			store.Add(v.Op())
		}
		if isCutOff { // A walk comes to the least id last.
			delete(store, slices.MinFunc(ledgertest.IDs(branches...), op.ID.Compare))
		}
		wanted, dealer := forkOf(carrier).Next(op.Merge{}, branches...), NewDealer(store, 0)
		dealer.Deal(wanted.Op())
		w.actors, w.keys = append(w.actors, dealer), append(w.keys, carrier.Key())
		link := w.link(0, len(w.actors)-1)
		w.run(length)
		w.closed[link] = errHangUp
		victim.Disconnect(w.now, link)
		return wanted
	}
	for range limit.Loans {
		offer(true, time.Second)
	}
	if victim.Pos(offer(false, limit.LoanPatience+10*time.Second)) == 0 {
		t.Error("a valid operation is refused for good")
	}
}
