package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/simnet"
)

// A list may start in the wrong place, since it ends with the sender's heads, and whatever was left out then shows as a missing parent.
// In both cases here, what is left out is the grant of the head's own author. Everybody is honest.
func TestAHeadWhoseGrantWasLeftOutIsTaken(t *testing.T) {
	// A coordinator's device was lost and revoked. The reader keeps its last writes as leftovers, which the sender never had. The key is
	// restored from a backup, gets a new grant, and enrols a volunteer. By its tips, the reader seems to be ahead on that chain.
	byTips := func(t *testing.T, leftovers int) {
		w, reader, sender := readerAndSender()
		coordinator := w.enrol("coordinator", 1)[0]
		kept := coordinator.Next(ledgertest.Shelter(group, "kept"))
		restored := *coordinator
		var lost []op.Verified
		for range leftovers {
			lost = append(lost, coordinator.Next(ledgertest.Report(group, "kept", 1)))
		}
		revocation := w.founder.Revoke(coordinator, kept)
		again, regrant := w.founder.Enrol(coordinator.Signer, "coordinator", group)
		restored.Uses = again.Uses
		volunteer, grant := restored.Enrol(ledgertest.Signer("volunteer"), "volunteer", group)
		write := volunteer.Next(ledgertest.Report(group, "kept", 7))
		reader.start(slices.Concat(w.base, []op.Verified{kept}, lost, []op.Verified{revocation, regrant})...)
		sender.start(append(w.base, kept, revocation, regrant, grant, write)...)
		wantWriteToArrive(t, w, reader, sender, write)
	}
	t.Run("by tips, control", func(t *testing.T) { byTips(t, 0) })
	t.Run("by tips", func(t *testing.T) { byTips(t, 2) })

	// There are too many chains for tips. A coordinator was once restored from a backup, and so has forked. The sender had that
	// coordinator's grant and the volunteer's write from them before it caught up with everybody else.
	byGuess := func(t *testing.T, forks bool) {
		w, reader, sender := readerAndSender()
		coordinator, others := w.enrol("coordinator", 1)[0], w.enrol("volunteer", limit.ExactChains+100)
		if forks {
			backup := *coordinator
			w.base = append(w.base, backup.Next(ledgertest.Shelter(group, "before the restore")))
		}
		volunteer, grant := coordinator.Enrol(ledgertest.Signer("volunteer"), "volunteer", group)
		write := volunteer.Next(ledgertest.Report(group, "s", 7))
		shared := []op.Verified{w.base[len(w.base)-1]}
		for _, a := range others {
			shared = append(shared, a.Next(ledgertest.Report(group, "s", 1), shared[len(shared)-1]))
		}
		reader.start(slices.Concat(w.base, shared)...)
		sender.start(slices.Concat(w.base, []op.Verified{grant, write}, shared)...)
		wantWriteToArrive(t, w, reader, sender, write)
	}
	t.Run("by a guess, control", func(t *testing.T) { byGuess(t, false) })
	t.Run("by a guess", func(t *testing.T) { byGuess(t, true) })
}

// These are the cases of TestAHeadWhoseGrantWasLeftOutIsTaken, with many writes in place of one. Each
// names its grant. That name may mean one of the restored key's lost writes to the reader, or nothing.
func TestManyWritesWhoseGrantWasLeftOutCostNoRoundTripEach(t *testing.T) {
	for _, c := range []leftOutGrant{
		{writes: 600, lost: 5, revoked: true},
		{writes: 10_000, lost: 5, revoked: true},
		{writes: 600, lost: 5},
		{writes: 600, lost: 5, before: 2, revoked: true},
		{writes: 600, lost: 5, before: 2},
		{writes: 600, lost: 1, before: 2},
		{writes: 600, lost: 5, chains: limit.ExactChains + 100, revoked: true},
		{writes: 600, lost: 5, chains: limit.ExactChains + 100},
		{writes: 600, lost: 1, before: 2, chains: limit.ExactChains + 100},
		{writes: 600, chains: limit.ExactChains + 100},
	} {
		t.Run(fmt.Sprintf("%+v", c), c.run)
	}
}

// The sender hears of the fork while it is answering, and from then on names the grants by their ids. To the
// reader those are unknown parents, which each record has behind the one that it waits for.
func TestWritesUnderManyLeftOutGrantsCostNoRoundTripEach(t *testing.T) {
	w := newWorld(1, simnet.Path{Delay: 100 * time.Millisecond, Loss: 0.02}, simnet.PhoneLine)
	defer w.close()
	w.costs = LaptopCosts
	members := w.enrol("coordinator", 3)
	reader, sender, coordinator := w.newNode(members[0]), w.newNode(members[1]), members[2]
	w.base = append(w.base, coordinator.Next(ledgertest.Shelter(group, "kept")))
	restored := *coordinator
	var lost, later []op.Verified
	for range 300 {
		lost = append(lost, coordinator.Next(op.Merge{}))
	}
	var volunteers []*ledgertest.Author
	for i := range 100 {
		volunteer, grant := restored.Enrol(ledgertest.Signer("v", i), "volunteer", group)
		volunteers, later = append(volunteers, volunteer), append(later, grant)
	}
	for i := range 1000 {
		later = append(later, volunteers[i%len(volunteers)].Next(ledgertest.Report(group, "kept", 1), later[len(later)-1]))
	}
	reader.start(slices.Concat(w.base, lost)...)
	sender.start(slices.Concat(w.base, later)...)
	w.join(reader, sender)
	w.Run(convergeWithin)
	if reader.history.Find(later[len(later)-1].Op().ID) == 0 {
		t.Errorf("after %v the reader holds %d operations of %d: %v", convergeWithin, reader.history.Len(), sender.history.Len(), w.err)
	}
}

type leftOutGrant struct {
	writes  int  // the volunteer's
	lost    int  // the coordinator's writes that its backup lacked
	revoked bool // those are cancelled
	before  int  // its writes between the restore and the grant
	chains  int  // of other members, which both replicas hold
}

func (c leftOutGrant) run(t *testing.T) {
	w, reader, sender := readerAndSender()
	defer w.close()
	coordinator, others := w.enrol("coordinator", 1)[0], w.enrol("volunteer", c.chains)
	shared := []op.Verified{w.base[len(w.base)-1]}
	for _, a := range others {
		shared = append(shared, a.Next(ledgertest.Report(group, "s", 1), shared[len(shared)-1]))
	}
	reports := func(a *ledgertest.Author, count int, arrivals int64) (ops []op.Verified) {
		for range count {
			ops = append(ops, a.Next(ledgertest.Report(group, "kept", arrivals)))
		}
		return ops
	}
	kept := coordinator.Next(ledgertest.Shelter(group, "kept"))
	restored := *coordinator
	lost := reports(coordinator, c.lost, 1)
	var regranting []op.Verified
	if c.revoked {
		revocation := w.founder.Revoke(coordinator, kept)
		again, regrant := w.founder.Enrol(coordinator.Signer, "coordinator", group)
		restored.Uses, regranting = again.Uses, []op.Verified{revocation, regrant}
	}
	before := reports(&restored, c.before, 2)
	volunteer, grant := restored.Enrol(ledgertest.Signer("volunteer"), "volunteer", group)
	writes := reports(volunteer, c.writes, 1)
	reader.start(slices.Concat(w.base, []op.Verified{kept}, lost, regranting, shared)...)
	sender.start(slices.Concat(w.base, []op.Verified{kept}, regranting, before, []op.Verified{grant}, writes, shared)...)

	w.join(reader, sender)
	var waited time.Duration
	for ; waited < 10*time.Minute && reader.history.Find(writes[len(writes)-1].Op().ID) == 0; waited += time.Second {
		w.Run(time.Second)
	}
	t.Logf("the writes came after %v", waited)
	if waited > convergeWithin {
		t.Errorf("the reader waited %v for the writes: %v", waited, w.err)
	}
}

func readerAndSender() (w *world, reader, sender *node) {
	w = newWorld(1, simnet.Path{Delay: 50 * time.Millisecond}, simnet.FieldLine)
	w.costs = LaptopCosts
	members := w.enrol("observer", 2)
	return w, w.newNode(members[0]), w.newNode(members[1])
}

func wantWriteToArrive(t *testing.T, w *world, reader, sender *node, write op.Verified) {
	defer w.close()
	w.join(reader, sender)
	w.Run(10 * time.Minute)
	if w.err != nil || !sender.history.Live(sender.history.Find(write.Op().ID)) {
		t.Fatalf("the write should be live at the sender: %v", w.err)
	}
	if reader.history.Find(write.Op().ID) == 0 {
		t.Errorf("after ten minutes the reader lacks a live grant and a live write; it has opened the list %v times, and says that it is caught up (%t) and %d behind",
			reader.metric("sync_reconciliations_total", ""), reader.engine.Peers()[0].CaughtUp, reader.engine.Peers()[0].Behind)
	}
}

// One device was revoked, and has since been given a new grant. The other was enrolled after the revocation,
// by somebody who had not heard of the new grant. Both are honest and live members, and they are linked.
func TestADeviceThatWasGrantedAgainSyncsWithANewcomer(t *testing.T) {
	t.Run("control", func(t *testing.T) { reinstatedMeetsNewcomer(t, false) })
	t.Run("reinstated", func(t *testing.T) { reinstatedMeetsNewcomer(t, true) })
}

func reinstatedMeetsNewcomer(t *testing.T, wasRevoked bool) {
	w := newWorld(1, simnet.Path{Delay: 50 * time.Millisecond}, simnet.FieldLine)
	defer w.close()
	w.costs = LaptopCosts
	coordinators, key := w.enrol("coordinator", 2), ledgertest.Signer("found again")
	north, south := coordinators[0], coordinators[1]
	if wasRevoked {
		lost, grant := north.Enrol(key, "volunteer", group)
		w.base = append(w.base, grant, north.Revoke(lost))
	}
	seen := w.base[len(w.base)-1]
	back, newGrant := north.Enrol(key, "volunteer", group, seen)
	newcomer, firstGrant := south.Enrol(ledgertest.Signer("newcomer"), "volunteer", group, seen)

	a, b := w.newNode(back), w.newNode(newcomer)
	a.start(slices.Concat(w.base, []op.Verified{newGrant})...)
	b.start(slices.Concat(w.base, []op.Verified{firstGrant})...)
	if !a.ledger.Membership(back.Key()).Member || !b.ledger.Membership(newcomer.Key()).Member {
		t.Fatal("each should know itself to be a member")
	}
	w.join(a, b)
	for range 5 { // A new link changes nothing.
		w.Run(2 * time.Minute)
		a.Links()[0].Break(0)
	}
	w.Run(time.Minute)
	if w.err != nil {
		t.Fatal(w.err)
	}
	if a.history.Find(firstGrant.Op().ID) == 0 || b.history.Find(newGrant.Op().ID) == 0 {
		t.Errorf("after ten minutes neither has anything of the other's: one is told %q, and the other %q", a.engine.Peers()[0].Refusal, b.engine.Peers()[0].Refusal)
	}
}

// One device was revoked, and that has since been lifted. The other was enrolled by somebody who had heard only of the
// revocation. The first has no later grant to show, and the second shows nothing to a key that it knows as revoked.
func TestADeviceWhoseRevocationWasLiftedSyncsWithANewcomer(t *testing.T) {
	for _, way := range []string{"withdrawn", "its author is revoked", "its granter's is withdrawn"} {
		t.Run(way, func(t *testing.T) {
			w := newWorld(1, simnet.Path{Delay: 50 * time.Millisecond}, simnet.FieldLine)
			defer w.close()
			coordinators, lead := w.enrol("coordinator", 3), w.enrol("lead", 1)[0]
			north, south, thief := coordinators[0], coordinators[1], coordinators[2]
			found, grant := north.Enrol(ledgertest.Signer("found again"), "volunteer", group)
			var revocation, lifter op.Verified
			switch way {
			case "withdrawn":
				revocation = north.Revoke(found)
				lifter = north.Next(op.Withdrawal{Revocation: revocation.Op().ID})
			case "its author is revoked":
				revocation = thief.Revoke(found)
				lifter = lead.Revoke(thief)
			default:
				revocation = lead.Next(op.Revocation{Grants: north.Uses}, grant)
				lifter = lead.Next(op.Withdrawal{Revocation: revocation.Op().ID})
			}
			w.base = append(w.base, grant, found.Next(op.Merge{}), revocation)
			newcomer, firstGrant := south.Enrol(ledgertest.Signer("newcomer"), "volunteer", group, revocation)

			a, b := w.newNode(found), w.newNode(newcomer)
			a.start(slices.Concat(w.base, []op.Verified{lifter})...)
			b.start(slices.Concat(w.base, []op.Verified{firstGrant})...)
			w.join(a, b)
			w.Run(30 * time.Second)
			if w.err != nil {
				t.Fatal(w.err)
			}
			if a.history.Find(firstGrant.Op().ID) == 0 || b.history.Find(lifter.Op().ID) == 0 {
				t.Errorf("neither has anything of the other's: one is told %q, and the other %q", a.engine.Peers()[0].Refusal, b.engine.Peers()[0].Refusal)
			}
		})
	}
}

// One device was reinstated. The other is still revoked, and must not get even the withdrawal, which is among the first one's credentials.
func TestADeviceThatIsStillRevokedReadsNothingFromAReinstatedOne(t *testing.T) {
	w := newWorld(1, simnet.Path{Delay: 50 * time.Millisecond}, simnet.FieldLine)
	defer w.close()
	coordinator, volunteers := w.enrol("coordinator", 1)[0], w.enrol("volunteer", 2)
	lifted := coordinator.Revoke(volunteers[0])
	w.base = append(w.base, lifted, coordinator.Revoke(volunteers[1]))
	later := []op.Verified{coordinator.Next(op.Withdrawal{Revocation: lifted.Op().ID}), coordinator.Next(ledgertest.Shelter(group, "secret"))}
	a, b := w.newNode(volunteers[0]), w.newNode(volunteers[1])
	a.start(slices.Concat(w.base, later)...)
	b.start(w.base...)
	w.join(a, b)
	w.Run(30 * time.Second)
	if w.err != nil || b.history.Find(later[0].Op().ID) != 0 || b.history.Find(later[1].Op().ID) != 0 {
		t.Errorf("the revoked device holds something from after its revocation: %v", w.err)
	}
	// It is shown the withdrawal, as a caller with a fresh key would be, and nothing else from after its revocation.
	shown, err := engine.DecodeCredentials(a.engine.EncodeCredentials())
	if err != nil {
		t.Fatal(err)
	}
	for _, v := range shown {
		if v.Op().ID == later[1].Op().ID {
			t.Error("the revoked device is shown a row")
		}
	}
}
