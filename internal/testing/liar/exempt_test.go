package liar

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// In these tests nobody lies on a link. One replica holds a valid operation, behind which are more
// exempt branches of one key than a link's quota, and its only peer must get that within 30 s.

const manyBranches = limit.ExemptLoans + 64

// enrol adds a member whom both replicas know.
func (w *world) enrol(role string, name ...any) *ledgertest.Author {
	author, grant := w.founder.Enrol(ledgertest.Signer(name...), role, "g")
	w.base = append(w.base, grant)
	return author
}

// forkOf returns a copy of an author, which signs another branch.
func forkOf(a *ledgertest.Author) *ledgertest.Author {
	fork := *a
	a.Time += 1 << 10
	return &fork
}

// wantToCross links a replica that has only the base to one that has some more operations too.
func (w *world) wantToCross(more []op.Verified) {
	w.t.Helper()
	reader := w.honest(0)
	w.base = append(w.base, more...)
	w.honest(1)
	link, last := w.link(0, 1), more[len(more)-1]
	for end := w.now.Add(30 * time.Second); reader.Pos(last) == 0 && w.now.Before(end); {
		w.run(StepEvery)
	}
	if reader.Pos(last) == 0 {
		w.t.Errorf("after 30 s the reader holds %d operations of %d; the link was closed for: %v", reader.Log().Len(), len(w.base), w.closed[link])
	}
}

func TestARevocationOfGrantsOnManyBranchesArrives(t *testing.T) {
	w := newWorld(t, 2)
	lead, thief := w.enrol("lead", "lead"), w.enrol("coordinator", "thief")
	w.base = append(w.base, w.founder.Revoke(thief))
	var more []op.Verified
	var puppets []op.GrantRef
	for i := range manyBranches {
		_, grant := forkOf(thief).Enrol(ledgertest.Signer("puppet", i), "observer", "g")
		more, puppets = append(more, grant), append(puppets, ledgertest.Ref(grant, 0))
	}
	slices.SortFunc(puppets, op.GrantRef.Compare)
	w.wantToCross(append(more, lead.Next(op.Revocation{Grants: puppets})))
}

// Each revocation is cancelled, and keeps four branches, and another key's write that descends from the revocation before.
func TestCutsWithinCutsArrive(t *testing.T) {
	w := newWorld(t, 2)
	carrier, forker := w.enrol("observer", "carrier"), w.enrol("volunteer", "forker")
	w.base = append(w.base, w.founder.Revoke(forker))
	var more, before []op.Verified
	for i := range manyBranches {
		revoker, rung := w.enrol("coordinator", "revoker", i), w.enrol("volunteer", "rung", i)
		w.base = append(w.base, w.founder.Revoke(revoker), w.founder.Revoke(rung))
		cut := []op.Verified{rung.Next(op.Merge{}, before...)}
		for range limit.KeyBranches {
			cut = append(cut, forkOf(forker).Next(op.Merge{}))
		}
		before = []op.Verified{revoker.Next(op.Revocation{Grants: slices.Concat(forker.Uses, rung.Uses), Cut: ledgertest.IDs(cut...)})}
		more = slices.Concat(more, cut, before)
	}
	w.wantToCross(append(more, carrier.Next(op.Merge{}, before...)))
}

// markedWorld has groups. Its marker signs revocations that mark many branches of a revoked key.
func markedWorld(t *testing.T) (w *world, carrier, marker *ledgertest.Author, branches, revocations []op.Verified) {
	w = newWorldOf(t, examples.FloodGroups, 2)
	carrier, marker = w.enrol("observer", "carrier"), w.enrol("lead", "marker")
	forker := w.enrol("volunteer", "forker")
	carrier.Partition, forker.Partition = "g", "g"
	w.base = append(w.base, w.founder.Revoke(forker))
	for range manyBranches / limit.KeyBranches {
		var marks []op.Mark
		for range limit.KeyBranches {
			branch := forkOf(forker).Next(op.Merge{})
			branches, marks = append(branches, branch), append(marks, branch.Op().Mark())
		}
		slices.SortFunc(marks, op.Mark.Compare)
		revocations = append(revocations, marker.Next(op.Revocation{Grants: forker.Uses, Marks: marks}))
	}
	return w, carrier, marker, branches, revocations
}

func TestBranchesThatWithdrawnRevocationsMarkArrive(t *testing.T) {
	w, carrier, marker, branches, revocations := markedWorld(t)
	w.base = append(w.base, revocations...)
	for _, r := range revocations {
		w.base = append(w.base, marker.Next(op.Withdrawal{Revocation: r.Op().ID}))
	}
	w.wantToCross(append(branches, carrier.Next(op.Merge{}, append(slices.Clone(branches), w.base[len(w.base)-1])...)))
}

// The revocations that mark the branches are cancelled, so the reader holds none of them. They lie
// behind the parent with the least id, which it would take last if it went by ids alone.
func TestBranchesThatCancelledRevocationsMarkArrive(t *testing.T) {
	w, carrier, marker, branches, revocations := markedWorld(t)
	w.base = append(w.base, w.founder.Revoke(marker))
	tip := forkOf(marker).Next(op.Merge{})
	for tip.Op().ID[0] != 0 {
		tip = forkOf(marker).Next(op.Merge{})
	}
	parents := append(branches, tip)
	w.wantToCross(slices.Concat(revocations, parents, []op.Verified{carrier.Next(op.Merge{}, parents...)}))
}

// The same lies at the depth where the reader's path is full, and is thinned just as it meets the first branch.
func TestMarkedBranchesArriveWhereThePathIsThinned(t *testing.T) {
	w, carrier, marker, branches, revocations := markedWorld(t)
	relay := w.enrol("lead", "relay")
	relay.Partition = "g"
	w.base = append(w.base, w.founder.Revoke(marker), w.founder.Revoke(relay))
	tip := forkOf(marker).Next(op.Merge{})
	for tip.Op().ID[0] != 0 {
		tip = forkOf(marker).Next(op.Merge{})
	}
	parents := append(branches, tip)
	more := slices.Concat(revocations, parents, []op.Verified{relay.Next(op.Merge{}, parents...)})
	for range limit.BackfillIDs - 2 {
		more = append(more, relay.Next(op.Merge{}))
	}
	w.wantToCross(append(more, carrier.Next(op.Merge{}, more[len(more)-1])))
}

// Each branch of a revoked coordinator's key enrols a puppet, and descends from the last puppet's
// write. One live write names the last, in order to carry them all in.
func TestPuppetsCarryInFewBranchesOfTheirGranter(t *testing.T) {
	const branches, fewBranches = 3000, 1000 // the second is the bar of bench equivocate with colluders
	w := newWorld(t, 2)
	carrier, thief := w.enrol("observer", "carrier"), w.enrol("coordinator", "thief")
	w.base = append(w.base, w.founder.Revoke(thief))
	victim := w.honest(0)
	held := victim.Log().Len()
	store := Store{}
	for _, v := range w.base {
		store.Add(v.Op())
	}
	var before []op.Verified
	for i := range branches {
		puppet, grant := forkOf(thief).Enrol(ledgertest.Signer("puppet", i), "observer", "g", before...)
		before = []op.Verified{puppet.Next(op.Merge{})}
		store.Add(grant.Op(), before[0].Op())
	}
	dealer := NewDealer(store, 0)
	dealer.Deal(carrier.Next(op.Merge{}, before...).Op())
	w.actors, w.keys = append(w.actors, dealer), append(w.keys, carrier.Key())
	w.link(0, 1)
	w.run(30 * time.Second)
	if stored := victim.Log().Len() - held; stored > 2*fewBranches {
		t.Errorf("the replica stores %d operations, half of them branches of one revoked key", stored)
	}
}

// The reader holds five branches of the recruiter's key before it meets the recruit's writes.
func TestTheWritesOfARecruitWithinACutArrive(t *testing.T) {
	w := newWorld(t, 2)
	thief := w.enrol("coordinator", "thief")
	recruit, grant := thief.Enrol(ledgertest.Signer("recruit"), "volunteer", "g")
	w.base = append(w.base, grant)
	var carried []op.Verified
	for i := range limit.KeyBranches + 1 {
		branch := forkOf(thief).Next(op.Merge{})
		carried = append(carried, w.enrol("observer", "carrier", i).Next(op.Merge{}, branch))
		w.base = append(w.base, branch, carried[i])
	}
	colleague, keeper := w.enrol("volunteer", "colleague"), w.founder.Revoke(thief, grant)
	more := []op.Verified{keeper, colleague.Next(op.Merge{}, carried...)}
	for range 500 {
		more = append(more, recruit.Next(op.Merge{}, more[len(more)-1], keeper))
		more = append(more, colleague.Next(op.Merge{}, more[len(more)-1], keeper))
	}
	w.wantToCross(more)
}

// The carrier's operation is never judged. It claims to be a revocation, which an observer cannot make.
func TestAForgedCutExcusesNothing(t *testing.T) {
	w := newWorld(t, 1)
	carrier, forker := w.enrol("observer", "carrier"), w.enrol("volunteer", "forker")
	store := Store{}
	store.Add(w.base[len(w.base)-2].Op(), w.base[len(w.base)-1].Op())
	w.base = append(w.base, w.founder.Revoke(forker))
	var cut []op.Verified
	for range 3 * limit.ExemptLoans {
		cut = append(cut, forkOf(forker).Next(op.Merge{}))
		store.Add(cut[len(cut)-1].Op())
	}
	dealer := NewDealer(store, 0)
	dealer.Deal(carrier.Revoke(forker, cut...).Op())
	victim := w.honest(0)
	held := victim.Log().Len()
	w.actors, w.keys = append(w.actors, dealer), append(w.keys, carrier.Key())
	w.link(0, 1)
	w.run(30 * time.Second)
	if stored := victim.Log().Len() - held; stored < limit.ExemptLoans || stored > limit.ExemptLoans+2 {
		t.Errorf("the replica stores %d operations", stored)
	}
}
