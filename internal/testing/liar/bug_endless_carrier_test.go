package liar

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// A volunteer's key has been stolen, and revoked with nothing kept. It signs branch after branch. An
// observer's key signs a chain of merges that each name four of those, and offers only the chain's end.
// The first merge is never sent, so none of them is ever judged, and the lie never shows. But the
// branches have all their parents, and the replica stores each one that it meets on its way down.
//
// The brief names this flood: "One key signs 50,000 conflicting branches, and honest peers drown in storing" them.
func TestBugAChainThatIsNeverJudgedCarriesInBranchesWithoutBound(t *testing.T) {
	knownbug.Expect(t, "branch-flood")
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

// One observer's key does the same alone. Its chain's end is wanted when it comes, since no fork is known yet,
// and the walk goes on after the fifth branch has suspended the key.
func TestBugOneKeyAloneGetsFiftyThousandBranchesStored(t *testing.T) {
	knownbug.Expect(t, "branch-flood")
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
