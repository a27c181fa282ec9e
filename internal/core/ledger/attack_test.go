package ledger_test

import (
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// Unless a test says otherwise, the coordinator's phone is the one stolen.

func TestThiefBackdatesWrites(t *testing.T) {
	g := newGroup()
	honest := g.add(g.coordinator.Next(shelter("a", "1")))
	g.add(g.lead.Revoke(g.coordinator, honest))
	g.coordinator.Time = 0
	early := g.add(g.coordinator.Next(shelter("a", "2")))
	g.coordinator.Time = limit.Time - 1
	late := g.add(g.coordinator.Next(shelter("a", "3")))
	g.add(g.volunteer.Next(report("a", "1", 1), late)) // merely comes after
	g.cancels(t, early, late)
}

func TestThiefAnswersWithARevocation(t *testing.T) {
	g := newGroup()
	g.add(g.lead.Revoke(g.coordinator, g.last()))
	low := g.enrol(g.coordinator, "lead", "volunteer", "a")
	planted := g.last()
	answer := g.add(g.coordinator.Revoke(low))
	g.add(g.lead.Next(shelter("a", "1"), answer))
	g.cancels(t, planted, answer)
}

func TestPuppetsEnrolPuppets(t *testing.T) {
	g := newGroup()
	before := g.ops[2] // the lead enrols the coordinator, and is then robbed
	start := len(g.ops)
	for _, name := range []string{"p", "q"} {
		puppet := g.enrol(g.lead, name, "coordinator", "a")
		g.add(g.enrol(puppet, name+name, "volunteer", "a").Next(report("a", "1", 500)))
	}
	theirs := slices.Clone(g.ops[start:])
	g.add(g.volunteer.Next(report("a", "1", 1), theirs...))
	g.add(g.founder.Revoke(g.lead, before))
	g.cancels(t, theirs...)
}

func TestThiefRevokesVolunteersAndIsRevoked(t *testing.T) {
	g := newGroup()
	enrolment := g.last()
	work := g.add(g.volunteer.Next(report("a", "1", 1)))
	spite := g.add(g.coordinator.Revoke(g.volunteer))
	g.cancels(t, work)
	rescue := g.add(g.lead.Revoke(g.coordinator, enrolment))
	g.cancels(t, spite)
	g.add(g.founder.Next(withdraw(rescue)))
	g.cancels(t, work)
}

func TestThiefWithdrawsARevocation(t *testing.T) {
	g := newGroup()
	enrolment := g.last()
	pardon := g.add(g.coordinator.Next(withdraw(g.add(g.lead.Revoke(g.volunteer)))))
	work := g.add(g.volunteer.Next(report("a", "1", 1), pardon))
	g.cancels(t)
	g.add(g.lead.Revoke(g.coordinator, enrolment))
	g.cancels(t, pardon, work)
}

func TestThiefForksAtTheStart(t *testing.T) {
	g := newGroup()
	thief := with(g.volunteer)
	var honest, forged []op.Verified
	for i := range int64(3) {
		honest = append(honest, g.add(g.volunteer.Next(report("a", "1", i))))
		// Naming the honest branch as parents does not put a forgery on it.
		forged = append(forged, g.add(thief.Next(report("a", "1", 500), honest...)))
	}
	g.add(g.volunteer.Next(op.Merge{}, forged...))
	g.cancels(t)
	if forks := g.replica(t).View().Forks(); len(forks) != 1 || forks[0].Key != thief.Key() || forks[0].Branches != 2 {
		t.Fatalf("forks: %v", forks)
	}
	g.add(g.lead.Revoke(g.volunteer, g.last()))
	g.cancels(t, forged...)
	// Of two cuts, only what both keep stays.
	g.add(g.founder.Revoke(g.volunteer, honest[0], forged[2]))
	g.cancels(t, append(forged, honest[1], honest[2], g.ops[len(g.ops)-3])...)
}

func TestThiefPlantsGrants(t *testing.T) {
	g := newGroup()
	kept := g.last()
	g.add(g.lead.Next(grant("cook", "volunteer", "a")))
	r := g.replica(t)
	planted := r.Do(g.coordinator.Signer, slices.Concat(grant("cook", "volunteer", "a"), grant("lead", "volunteer", "a"), grant("founder", "volunteer", "a")))
	for _, name := range []string{"cook", "lead", "founder"} {
		r.Do(signer(name), report("a", "1", 1))
	}
	spite := r.Do(g.coordinator.Signer, op.Revocation{Grants: []op.GrantRef{ledgertest.Ref(planted, 0), ledgertest.Ref(planted, 1), ledgertest.Ref(planted, 2)}})
	for _, name := range []string{"cook", "lead", "founder"} {
		r.Do(signer(name), report("a", "1", 1))
	}
	wantCancelled(t, r)
	r.Do(g.lead.Signer, op.Revocation{Grants: g.coordinator.Uses, Cut: ledgertest.IDs(kept)})
	wantCancelled(t, r, planted, spite)
}

// A known limit, which journal/authority.md discusses: citing the earliest grant
// is no help once the thief has revoked it.
func TestThiefSwapsAGrant(t *testing.T) {
	g := newGroup()
	kept := g.last()
	r, thief := g.replica(t), g.coordinator.Signer
	before := r.Do(g.volunteer.Signer, report("a", "1", 1))
	spite := r.Do(thief, op.Revocation{Grants: g.volunteer.Uses, Cut: ledgertest.IDs(before)})
	planted := r.Do(thief, grant("volunteer", "volunteer", "a"))
	meanwhile := r.Do(g.volunteer.Signer, report("a", "1", 1))
	r.Do(g.lead.Signer, op.Revocation{Grants: g.coordinator.Uses, Cut: ledgertest.IDs(kept)})
	r.Do(g.volunteer.Signer, report("a", "1", 1))
	wantCancelled(t, r, spite, planted, meanwhile)
}

func TestThiefKeepsCitingAReplacedPolicy(t *testing.T) {
	g := newGroup()
	seen := g.add(g.volunteer.Next(report("a", "1", 400)))
	unseen := g.add(g.volunteer.Next(report("a", "1", 400)))
	g.add(g.volunteer.Next(report("a", "1", 10)))
	g.add(g.coordinator.Next(report("a", "1", 400)))
	change := g.add(g.founder.Next(op.Schema{Text: tighten(10)}, seen))
	g.add(g.founder.Next(op.Schema{Text: tighten(500)}))
	late := g.add(g.volunteer.Next(report("a", "1", 11)))
	g.cancels(t, unseen, late)

	// Nor does a revocation that comes and goes revive them.
	g.add(g.lead.Next(withdraw(g.add(g.lead.Revoke(g.volunteer)))))
	g.cancels(t, unseen, late)
	r := g.replica(t)
	if e := r.Roster().Explain(r.Pos(late)); e.Live || e.By != change.Op().ID || !strings.Contains(e.Reason, "schema change") {
		t.Fatalf("%+v", e)
	}
}

func TestConcurrentSchemaChanges(t *testing.T) {
	g := newGroup()
	elsewhere := with(g.founder)
	one := g.add(g.founder.Next(op.Schema{Text: "CREATE ROLE cook GRANTED BY lead;"}))
	two := g.add(elsewhere.Next(op.Schema{Text: "CREATE ROLE cook GRANTED BY volunteer ALLOWANCE 1 MB;" + tighten(10)}))
	high := g.add(g.lead.Next(grant("high", "cook", "a"), one))
	g.add(g.volunteer.Next(report("a", "1", 11), high))
	barred := g.last()
	low := g.add(g.coordinator.Next(grant("low", "cook", "a"), two))
	g.cancels(t, barred)

	// Each grant is of the role that its author knew, whatever that is now called.
	r := g.replica(t)
	if a, b := r.Roster().Explain(r.Pos(high)), r.Roster().Explain(r.Pos(low)); !a.Live || !b.Live {
		t.Fatal("a grant was cancelled")
	}
	r.Do(g.volunteer.Signer, op.Revocation{Grants: []op.GrantRef{ledgertest.Ref(low, 0)}})
	if _, err := r.Write(g.coordinator.Signer, 1, op.Revocation{Grants: []op.GrantRef{ledgertest.Ref(high, 0)}}); err == nil {
		t.Fatal("a coordinator revoked a role that only leads grant")
	}
}

// The reads that a commit makes follow the net change, however often the thief reverses itself.
func TestThiefRevokesAndRestoresTheSameWork(t *testing.T) {
	const work = 2000
	g := newGroup()
	for range work {
		g.add(g.volunteer.Next(op.Merge{}))
	}
	l, fs := coldLedger(t, g.replica(t))
	reads, judging := 0, false // Commit judges, and then writes
	fs.SetHook(func(c disktest.Call) error {
		judging = judging && c.Kind == disktest.Read
		if judging {
			reads++
		}
		return nil
	})
	reverse := func(times int, cancelled int) int {
		for range times {
			r := g.coordinator.Revoke(g.volunteer)
			must(l.Submit(r))
			must(l.Submit(g.coordinator.Next(withdraw(r))))
		}
		if cancelled > 0 {
			must(l.Submit(g.coordinator.Revoke(g.volunteer)))
		}
		reads, judging = 0, true
		must(l.Commit(1))
		if l.Cancelled().Len() != cancelled {
			t.Fatalf("%d cancelled, want %d", l.Cancelled().Len(), cancelled)
		}
		return reads
	}
	if n := reverse(100, 0); n > 0 {
		t.Fatalf("%d reads for no net change", n)
	}
	if n := reverse(100, work); n == 0 || n > work {
		t.Fatalf("%d reads to cancel %d operations", n, work)
	}
}

func TestCrashWhileSavingARevocation(t *testing.T) {
	g := newGroup()
	work := g.add(g.volunteer.Next(report("a", "1", 1)))
	revocation := g.lead.Revoke(g.coordinator)
	r := g.replica(t)
	var images []*disktest.FS
	r.FS.SetHook(func(disktest.Call) error {
		images = append(images, r.FS.Crash(nil), r.FS.Kill())
		return nil
	})
	r.Add(revocation)
	r.FS.SetHook(nil)
	outcomes := map[bool]bool{}
	for _, r.FS = range append(images, r.FS) {
		r.Crash()
		saved := r.Pos(revocation) != 0
		outcomes[saved] = true
		if saved {
			wantCancelled(t, r, g.ops[3], work)
		} else {
			wantCancelled(t, r)
		}
	}
	if len(outcomes) != 2 {
		t.Fatal("the crashes all fell on one side of the fsync")
	}
}

// A puppet may read up to its maker's revocation. Revoking it by name must not move that on.
func TestRevokingACancelledKeyShowsItNothingMore(t *testing.T) {
	g := newGroup()
	g.add(g.volunteer.Next(report("a", "gym", 1)))
	first := g.add(g.lead.Revoke(g.coordinator))
	g.add(g.lead.Next(shelter("a", "secret")))
	g.add(g.lead.Revoke(g.volunteer))
	r := g.replica(t)
	if a := r.Access(g.volunteer.Key()); a.Member || a.Until != r.Pos(first) {
		t.Errorf("it has %+v, and may read only up to %d", a, r.Pos(first))
	}
}
