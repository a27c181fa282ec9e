package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/simnet"
)

// A hubWorld has observers of every group. The last is the key that proofs accuse.
type hubWorld struct {
	*world
	hubs    []*ledgertest.Author
	accused *ledgertest.Author
	granted op.Verified // the operation that made all their grants
}

func newHubWorld(t *testing.T) hubWorld {
	w := newGroupWorld(1, simnet.Path{Delay: 50 * time.Millisecond}, simnet.FieldLine)
	t.Cleanup(w.close)
	w.costs = LaptopCosts
	authors := w.enrolIn(schema.EveryScope, "observer", 4)
	return hubWorld{w, authors[:3], authors[3], w.base[len(w.base)-1]}
}

func (w hubWorld) startHub(number int, ops ...op.Verified) *node {
	n := w.newNode(w.hubs[number])
	n.scope = schema.EveryScope
	n.start(slices.Concat(w.base, ops)...)
	return n
}

// proofIn is the proof against the accused in a group.
func (w hubWorld) proofIn(t *testing.T, group string) op.Verified {
	var evidence []op.SignedHeader
	for i := range int64(limit.KeyBranches + 1) {
		branch := *w.accused
		branch.Partition, branch.Time = group, i
		evidence = append(evidence, branch.Next(op.Merge{}).Op().SignedHeader())
	}
	unchecked, err := op.NewProof(w.accused.Uses[0], w.granted.Op().Header(), evidence)
	if err != nil {
		t.Fatal(err)
	}
	proof, err := op.Verify(unchecked)
	if err != nil {
		t.Fatal(err)
	}
	return proof
}

func (w hubWorld) proofsInInventedGroups(t *testing.T, count int) (proofs []op.Verified) {
	for i := range count {
		proofs = append(proofs, w.proofIn(t, fmt.Sprint("invented-", i)))
	}
	return proofs
}

// A proof costs no allowance. So none is taken in an invented group, on anybody's word. The sender
// may yet be honest, and so the two must agree, and all else must go on as usual.
func TestProofsInInventedGroupsAreNotStored(t *testing.T) {
	w := newHubWorld(t)
	write := w.founder.Next(op.Merge{})
	sender := w.startHub(0, append(w.proofsInInventedGroups(t, 1000), write)...)
	reader := w.startHub(1)
	w.join(reader, sender)
	w.Run(time.Minute)
	if w.err != nil {
		t.Fatal(w.err)
	}
	if stored := int(reader.history.Len()) - len(w.base) - 1; stored != 0 {
		t.Errorf("%d proofs are stored, outside any allowance", stored)
	}
	if reader.ledger.View().AuthorityHash != sender.ledger.View().AuthorityHash {
		t.Error("the hashes differ")
	}
	if !reader.engine.Peers()[0].CaughtUp || len(sender.engine.AckedBy(sender.history.Find(write.Op().ID))) == 0 {
		t.Error("the reader is not level, or has not acknowledged the write that follows the proofs")
	}
	if openings := reader.metric("sync_reconciliations_total", ""); openings > 2 {
		t.Errorf("the list was opened %v times", openings)
	}
}

// Nor can they be brought in as the parents of operations that are never judged.
func TestProofsInInventedGroupsAreCarriedInOnlyToAQuota(t *testing.T) {
	w := newHubWorld(t)
	reader, proofs := w.startHub(1), w.proofsInInventedGroups(t, limit.ExemptLoans+20)
	liar := new(scriptedLiar)
	liar.onStart = func() {
		if len(liar.listed) == len(proofs) {
			return
		}
		proof, carrier := proofs[len(liar.listed)], *w.hubs[0]
		carrier.Partition = proof.Op().Partition
		var withheld op.Verified
		for withheld.Op() == nil || withheld.Op().ID.Compare(proof.Op().ID) > 0 { // A walk comes to the least id last.
			withheld = w.accused.Next(op.Merge{})
		}
		liar.list(carrier.Next(op.Merge{}, proof, withheld).Op(), true)
		w.After(3*time.Second, func() { liar.send(&wire.Again{}) })
	}
	liar.onMessage = func(m wire.Message) bool {
		_, isWant := m.(*wire.WantAncestors)
		if isWant {
			liar.send(&wire.Ancestors{Ops: [][]byte{proofs[len(liar.listed)-1].Op().Encode()}})
		}
		return isWant
	}
	liar.attach(w.world, reader)
	w.Run(time.Duration(len(proofs)) * 4 * time.Second)
	if stored := int(reader.history.Len()) - len(w.base); stored != limit.ExemptLoans || w.err != nil {
		t.Errorf("%d proofs of %d are stored: %v", stored, len(liar.listed), w.err)
	}
}

// A group's opening grant is cancelled, and one hub has nothing of the group but a proof. Its peer
// passes that over, and must take it after all once a third brings work that the proof cancels.
func TestAProofThatWasStrayIsTakenOnceItsGroupHasWork(t *testing.T) {
	w := newHubWorld(t)
	lead, leadsGrant := w.founder.Enrol(ledgertest.Signer("lead"), "lead", schema.EveryScope)
	_, opening := lead.Enrol(ledgertest.Signer("coordinator"), "coordinator", "north")
	w.base = append(w.base, leadsGrant, w.founder.Revoke(lead))
	writer := *w.accused
	writer.Partition = "north"
	work, proof := writer.Next(op.Merge{}, opening), w.proofIn(t, "north")

	first, middle := w.startHub(0, proof), w.startHub(1)
	w.join(first, middle)
	w.Run(10 * time.Second)
	if middle.history.Find(proof.Op().ID) != 0 {
		t.Error("the proof was taken while it was stray")
	}
	last := w.startHub(2, opening, work)
	w.join(middle, last)
	// The root is never quiet, so no comparison of heads can stand in.
	for range 10 {
		first.change(change{stage: func() { first.submit([]op.Verified{w.founder.Next(op.Merge{})}) }})
		w.Run(500 * time.Millisecond)
	}
	if w.err != nil {
		t.Fatal(w.err)
	}
	for _, n := range []*node{middle, last} {
		if n.history.Live(n.history.Find(work.Op().ID)) {
			t.Errorf("replica %d has not cancelled the suspended key's work", n.index)
		}
	}
}

// The sender's proofs are heads that the reader will never have. That must not be taken for a difference
// each time that the two fall quiet, since the list would be opened again, and all the proofs be sent once more.
func TestStrayProofsAreNotFetchedAgainAfterEachWrite(t *testing.T) {
	w := newHubWorld(t)
	sender, reader := w.startHub(0, w.proofsInInventedGroups(t, 300)...), w.startHub(1)
	w.join(reader, sender)
	w.Run(time.Minute)
	before := sender.BytesOut
	for range 10 {
		sender.change(change{stage: func() { sender.submit([]op.Verified{w.founder.Next(op.Merge{})}) }})
		w.Run(10 * time.Second)
	}
	if sent := sender.BytesOut - before; sent > 100<<10 || w.err != nil {
		t.Errorf("ten small writes cost %d bytes: %v", sent, w.err)
	}
}

// A reader with many chains guesses where its list should start, which is long after the proof.
func TestAProofThatWasStrayIsFoundAgainByAGuess(t *testing.T) {
	w := newHubWorld(t)
	lead, leadsGrant := w.founder.Enrol(ledgertest.Signer("lead"), "lead", schema.EveryScope)
	_, opening := lead.Enrol(ledgertest.Signer("coordinator"), "coordinator", "north")
	w.base = append(w.base, leadsGrant, w.founder.Revoke(lead))
	crowd := w.enrolIn(schema.EveryScope, "lead", limit.ExactChains+1)
	writer := *w.accused
	writer.Partition = "north"
	work, later := writer.Next(op.Merge{}, opening), []op.Verified{w.proofIn(t, "north")}
	for i := range 2 * limit.LeadIn {
		later = append(later, crowd[i%len(crowd)].Next(op.Merge{}, later[max(i, 1):]...))
	}
	first, middle := w.startHub(0, later...), w.startHub(1)
	w.join(first, middle)
	w.Run(20 * time.Second)
	last := w.startHub(2, append(later[1:], opening, work)...)
	w.join(middle, last)
	w.Run(convergeWithin)
	if last.history.Live(last.history.Find(work.Op().ID)) || w.err != nil {
		t.Errorf("the suspended key's work is not cancelled: %v", w.err)
	}
}

// A grant in the root opens the group, so the reader comes to know of it without holding anything there.
func TestAProofThatWasStrayIsTakenOnceItsGroupIsOpened(t *testing.T) {
	w := newHubWorld(t)
	proof := w.proofIn(t, "north")
	sender, reader := w.startHub(0, proof), w.startHub(1)
	w.join(reader, sender)
	w.Run(10 * time.Second)
	if reader.history.Find(proof.Op().ID) != 0 {
		t.Error("the proof was taken while it was stray")
	}
	_, opening := w.founder.Enrol(ledgertest.Signer("coordinator"), "coordinator", "north")
	sender.change(change{stage: func() { sender.submit([]op.Verified{opening}) }})
	w.Run(convergeWithin)
	if reader.history.Find(proof.Op().ID) == 0 || w.err != nil {
		t.Errorf("the reader lacks the proof: %v", w.err)
	}
}
