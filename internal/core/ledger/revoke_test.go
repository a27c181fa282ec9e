package ledger_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// newPartitioned is the flood database with groups, and a lead of the north.
// It is under rules 1, where an honest grant of a volunteer is a write in its group.
func newPartitioned() *group {
	genesis := ledgertest.GenesisUnder(1, examples.FloodGroups, 1, signer("founder"))
	g := &group{ops: []op.Verified{genesis}, founder: ledgertest.Founder(signer("founder"), genesis)}
	g.lead = g.enrol(g.founder, "lead", "lead", "north")
	return g
}

// in is a at the start of its chain in a group.
func in(partition string, a *ledgertest.Author) *ledgertest.Author {
	b := *a
	b.Partition, b.Seq, b.Prev = partition, 0, op.ID{}
	return &b
}

// branches has a sign that many empty operations, each on a branch of its own.
func branches(a *ledgertest.Author, count int) (ops []op.Verified) {
	for i := range count {
		branch := *a
		branch.Time = int64(i)
		ops = append(ops, branch.Next(op.Merge{}))
	}
	return ops
}

// revokeThrough keeps a key's work through one operation. It sets CancelUnordered only if the
// plan is to be refused without that, and checks that it is.
func revokeThrough(t *testing.T, r *ledgertest.Replica, by, target *ledgertest.Author, last op.Verified, isRefused bool) {
	t.Helper()
	keep := author.Keep{Through: positions(r, last)}
	if isRefused {
		_, err := r.PlanRevocation(by.Key(), target.Key(), keep)
		wantErr(t, err, schema.ErrConstraint)
		keep.CancelUnordered = true
	}
	revoke(t, r, by.Signer, target.Key(), keep)
}

// The thief revokes the key's older grant itself, and has only a spare one suspended.
func TestASuspendedGrantSparesNoOtherAndCancelsNoOthersWork(t *testing.T) {
	g := newGroup()
	asCoordinator := g.enrol(g.lead, "thief", "coordinator", "a")
	thief := g.enrol(g.founder, "thief", "lead", "a")
	g.add(thief.Next(shelter("a", "honest")))
	g.add(thief.Revoke(asCoordinator))
	spare := g.enrol(thief, "thief", "observer", "a")
	made := g.last()
	spare.Seq, spare.Prev = thief.Seq, thief.Prev
	forks := branches(spare, 5)
	var evidence []op.SignedHeader
	for _, v := range forks {
		evidence = append(evidence, v.Op().SignedHeader())
	}
	g.add(forks[0])
	g.add(must(op.Verify(must(op.NewProof(spare.Uses[0], made.Op().Header(), evidence)))))

	r := g.replica(t)
	revoke(t, r, g.founder.Signer, thief.Key(), author.Keep{})
	if r.Access(thief.Key()).Member {
		t.Error("the key is still a member")
	}
	bogus := asCoordinator.Next(shelter("a", "bogus"))
	r.Add(bogus)
	wantCancelled(t, r, forks[0], bogus)
}

// The thief hides a cancelled grant behind thousands of others. The cut would revive it.
func TestARevocationEndsAGrantThatItRevives(t *testing.T) {
	g := newGroup()
	g.add(g.coordinator.Next(grant("lead", "volunteer", "a")))
	spite := g.add(g.lead.Revoke(g.coordinator))
	decoy := g.enrol(g.founder, "decoy", "lead", "a")
	g.add(decoy.Next(slices.Repeat(grant("lead", "observer", "a"), limit.Grants)))
	g.add(g.founder.Revoke(decoy))
	r := g.replica(t)
	revoke(t, r, g.founder.Signer, g.lead.Key(), author.Keep{Through: positions(r, g.ops[2])})
	if !r.Cancelled().Has(r.Pos(spite)) || r.Access(g.lead.Key()).Member {
		t.Fatalf("the revocation has left %+v", r.Access(g.lead.Key()))
	}
}

// One of a key's grants is cancelled, and lies behind thousands of others. It comes
// back to life after the key's revocation, when the revocation that had cancelled it is withdrawn.
func TestARevocationEndsACancelledGrantHoweverManyFollowIt(t *testing.T) {
	g := newGroup()
	thief := g.enrol(g.founder, "thief", "lead", "a")
	g.add(g.coordinator.Next(grant("thief", "volunteer", "a")))
	mistake := g.add(g.founder.Revoke(g.coordinator))
	decoy := g.enrol(g.founder, "decoy", "lead", "a")
	g.add(decoy.Next(slices.Repeat(grant("thief", "observer", "a"), limit.Grants)))
	g.add(g.founder.Revoke(decoy))
	r := g.replica(t)
	revoke(t, r, g.founder.Signer, thief.Key(), author.Keep{None: true})
	r.Do(g.founder.Signer, withdraw(mistake))
	if r.Access(thief.Key()).Member {
		t.Error("the revoked key is a member again")
	}
}

// A proposal is only the first revocation of a plan.
func TestRevocationsThatAreWrittenOneAtATimeReachEveryCancelledGrant(t *testing.T) {
	g := newGroup()
	decoy := g.enrol(g.founder, "decoy", "lead", "a")
	for range 2 {
		g.add(decoy.Next(slices.Repeat(grant("volunteer", "observer", "a"), limit.Grants)))
	}
	mistake := g.add(g.founder.Revoke(decoy))
	r := g.replica(t)
	for _, want := range []int{limit.Grants + 1, 1, 0} {
		plan := must(r.PlanFoundersRevocation(g.volunteer.Key(), author.Keep{}))
		if plan.Remaining != want {
			t.Fatalf("the first revocation leaves %d grants, want %d", plan.Remaining, want)
		}
		r.Do(g.founder.Signer, plan.Revocations[0])
	}
	r.Do(g.founder.Signer, withdraw(mistake))
	if r.Access(g.volunteer.Key()).Member {
		t.Error("the revoked key is a member again")
	}
}

// No operation may descend from more than four branches of a key.
func TestAKeyCanBeRevokedWhoseGrantsLieOnManyBranches(t *testing.T) {
	g := newGroup()
	for i := range 2 * limit.KeyBranches {
		branch := *g.coordinator
		branch.Time += int64(i)
		g.add(branch.Next(grant("accomplice", "volunteer", "a")))
	}
	accomplice := g.enrol(g.lead, "accomplice", "volunteer", "a")
	r := g.replica(t)
	revoke(t, r, g.lead.Signer, accomplice.Key(), author.Keep{})
	if r.Access(accomplice.Key()).Member {
		t.Error("the revoked key is still a member")
	}
}

func TestKeepingThroughOneOperationKeepsWhatCameBeforeInEveryPartition(t *testing.T) {
	for _, lastIn := range []string{"", "north", "south"} {
		t.Run("the last is in "+lastIn, func(t *testing.T) {
			g := newPartitioned()
			g.enrol(g.founder, "other", "lead", "south")
			steward := g.enrol(g.founder, "steward", "steward", "*")
			r := g.replica(t)
			writeIn := func(partition string) op.Verified {
				if partition == "" {
					return r.Do(steward.Signer, op.Merge{})
				}
				return r.Do(steward.Signer, grant("newcomer", "volunteer", partition))
			}
			writeEverywhere := func() []op.Verified { return []op.Verified{writeIn(""), writeIn("north"), writeIn("south")} }
			writeEverywhere()
			last := writeIn(lastIn)
			stolen := writeEverywhere()
			revoke(t, r, g.founder.Signer, steward.Key(), author.Keep{Through: positions(r, last)})
			wantCancelled(t, r, stolen...)
		})
	}
}

// A steward writes in the north, in the south, and then in the root. A thief then writes in both
// groups, and claims an earlier time.
func TestKeepingThroughAnOperationGoesByTheOrderOfWritingAndNotOfArrival(t *testing.T) {
	g := newPartitioned()
	g.enrol(g.founder, "other", "lead", "south")
	steward := g.enrol(g.founder, "steward", "steward", "*")
	device := g.replica(t)
	north := device.Do(steward.Signer, grant("newcomer", "volunteer", "north"))
	south := device.Do(steward.Signer, grant("newcomer", "volunteer", "south"))
	device.Now += 60_000
	last := device.Do(steward.Signer, op.Merge{})
	backdated := func(prev op.Verified) op.Verified {
		ledgertest.Know(prev.Op())
		thief := in(prev.Op().Partition, steward)
		thief.Seq, thief.Prev = prev.Op().Seq, prev.Op().ID
		return thief.Next(op.Merge{})
	}
	stolen := []op.Verified{backdated(north), backdated(south)}

	for name, c := range map[string]struct {
		arrivals, cancelled []op.Verified
		warning             string
	}{
		"the earlier work arrives later":    {[]op.Verified{last, south, north}, nil, ""},
		"the thief holds the last one back": {[]op.Verified{north, south, stolen[0], stolen[1], last}, stolen, "claim to be earlier"},
		"a link has not arrived":            {[]op.Verified{north, last}, []op.Verified{north}, "has not reached this replica"},
	} {
		t.Run(name, func(t *testing.T) {
			r := ledgertest.New(t, slices.Concat(g.ops, c.arrivals)...)
			keep := author.Keep{Through: positions(r, last), CancelUnordered: c.warning != ""}
			warning := must(r.PlanRevocation(g.founder.Key(), steward.Key(), keep)).Warning
			revoke(t, r, g.founder.Signer, steward.Key(), keep)
			wantCancelled(t, r, c.cancelled...)
			if !strings.Contains(warning, c.warning) || c.warning == "" && warning != "" {
				t.Errorf("it warns %q", warning)
			}
		})
	}

	t.Run("the device is restored, and fetches its own work in another order", func(t *testing.T) {
		r := ledgertest.New(t, slices.Concat(g.ops, []op.Verified{last, south, north})...)
		r.Now = device.Now + 1
		next := r.Do(steward.Signer, grant("latecomer", "volunteer", "north"))
		revoke(t, r, g.founder.Signer, steward.Key(), author.Keep{Through: positions(r, next)})
		wantCancelled(t, r)
	})
}

func TestKeepingThroughAGroupsOperationKeepsOnlyItsAncestorsInTheRoot(t *testing.T) {
	g := newPartitioned()
	last := in("north", g.lead).Next(op.Merge{}, g.add(g.lead.Next(op.Merge{})))
	stolen := g.add(g.lead.Next(op.Merge{})) // The thief sends this ahead.
	g.add(last)
	r := g.replica(t)
	revokeThrough(t, r, g.founder, g.lead, last, true)
	wantCancelled(t, r, stolen)
}

// Reading an operation allocates, whether or not it is cached, so allocations count the reads.
func TestARevocationByTimeReadsEachOperationOnce(t *testing.T) {
	allocations := func(count int) float64 {
		g := newGroup()
		for range 2000 {
			g.add(g.volunteer.Next(op.Merge{}))
		}
		g.ops = append(g.ops, branches(g.volunteer, count)...)
		l, _ := coldLedger(t, g.replica(t))
		return testing.AllocsPerRun(1, func() {
			must(author.New(l.Desk()).PlanRevocation(g.lead.Key(), g.volunteer.Key(), author.Keep{SinceMs: new(int64)}))
		})
	}
	if few, many := allocations(5), allocations(100); many > 3*few {
		t.Fatalf("a plan takes %v allocations with 5 branches, and %v with 100", few, many)
	}
}

func TestAThiefCannotMakeItsRevocationTooLarge(t *testing.T) {
	for name, c := range map[string]struct{ groups, nameBytes int }{"too many": {2049, 5}, "too long": {1400, limit.NameBytes}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := newPartitioned()
			thief := g.enrol(g.founder, "thief", "steward", "*")
			honest := g.add(in("north", thief).Next(op.Merge{}))
			var grants op.Grants
			for i := range c.groups {
				grants = append(grants, grant("puppet", "observer", fmt.Sprintf("%0*d", c.nameBytes, i))...)
			}
			g.add(thief.Next(grants))
			for _, opened := range grants {
				g.ops = append(g.ops, branches(in(opened.Scope, thief), 4)...)
			}
			r := g.replica(t)
			for _, keep := range []author.Keep{{}, {SinceMs: new(r.Now)}} {
				plan := must(r.PlanRevocation(g.founder.Key(), thief.Key(), keep))
				for _, body := range plan.Revocations {
					must(r.Write(g.founder.Signer, r.Now, body))
				}
				if r.Foresee().Has(r.Pos(honest)) || r.Access(thief.Key()).Member || !strings.Contains(plan.Warning, "more groups") {
					t.Errorf("the plan, which warns %q, cancels the first group's work or leaves the key a member", plan.Warning)
				}
				r.Abort()
			}
		})
	}
}

// A thief has a copy of a steward's key, and writes in the north while the steward's device goes on elsewhere.
func TestAThiefCannotRedirectTheTraceOfADeviceThatGoesOnWriting(t *testing.T) {
	for name, c := range map[string]struct{ followsOwner, restarts bool }{
		"it follows the owner's last write":           {followsOwner: true},
		"it leaves that out":                          {},
		"it leaves that out, and the device restarts": {restarts: true},
	} {
		t.Run(name, func(t *testing.T) {
			g := newPartitioned()
			g.enrol(g.founder, "other", "lead", "south")
			steward := g.enrol(g.founder, "steward", "steward", "*")
			device, thief := g.replica(t), g.replica(t)
			south := device.Do(steward.Signer, grant("newcomer", "volunteer", "south"))
			if c.followsOwner {
				thief.Add(south)
			}
			thief.Now = device.Now + 60_000
			stolen := thief.Do(steward.Signer, grant("puppet", "volunteer", "north"))
			device.Add(stolen)
			if c.restarts {
				device.Restart()
			}
			last := device.Do(steward.Signer, op.Merge{})

			r := ledgertest.New(t, device.Ops()...)
			revokeThrough(t, r, g.founder, steward, last, true)
			wantCancelled(t, r, stolen)
		})
	}
}

// The thief extends the device's branch, so that its tip is not the device's own, and signs a longer branch beside it.
func TestAThiefCannotLureADeviceOffItsOwnBranch(t *testing.T) {
	for name, c := range map[string]struct {
		body      op.Body
		isRefused bool
	}{
		"it writes in the same group": {grant("next", "volunteer", "north"), true}, // It adopts what is on top.
		"it writes in the root":       {op.Merge{}, true},
	} {
		t.Run(name, func(t *testing.T) {
			g := newPartitioned()
			steward := g.enrol(g.founder, "steward", "steward", "*")
			device, onTop, beside := g.replica(t), g.replica(t), g.replica(t)
			onTop.Add(device.Do(steward.Signer, grant("newcomer", "volunteer", "north")))
			device.Add(onTop.Do(steward.Signer, grant("puppet", "observer", "north")))
			var longer []op.Verified
			for range 3 {
				longer = append(longer, beside.Do(steward.Signer, grant("puppet", "volunteer", "north")))
			}
			device.Add(longer...)
			last := device.Do(steward.Signer, c.body)

			r := ledgertest.New(t, device.Ops()...)
			revokeThrough(t, r, g.founder, steward, last, c.isRefused)
			for _, stolen := range longer {
				if !r.Cancelled().Has(r.Pos(stolen)) {
					t.Error("an operation on the thief's branch is kept")
				}
			}
			if !r.Access(signer("newcomer").Key()).Member {
				t.Error("the owner's first write is cancelled")
			}
		})
	}
}

func TestADeviceThatIsRestoredFromAnOldCopyTracesItsLaterWork(t *testing.T) {
	g := newPartitioned()
	g.enrol(g.founder, "other", "lead", "south")
	steward := g.enrol(g.founder, "steward", "steward", "*")
	restored := g.replica(t)
	restored.Do(steward.Signer, grant("newcomer", "volunteer", "south"))
	lost := ledgertest.New(t, restored.Ops()...)
	lost.Now = restored.Now + 60_000
	north := lost.Do(steward.Signer, grant("newcomer", "volunteer", "north"))
	restored.Restart()
	restored.Add(north)
	last := restored.Do(steward.Signer, op.Merge{})
	revoke(t, restored, g.founder.Signer, steward.Key(), author.Keep{Through: positions(restored, last)})
	wantCancelled(t, restored)
}

// newBuried has a volunteer to whom a thief, since revoked, has made more grants than its coordinator can pay to revoke.
func newBuried() (g *group, thiefsRevocation op.Verified) {
	g = newPartitioned()
	g.coordinator = g.enrol(g.lead, "coordinator", "coordinator", "north")
	g.volunteer = g.enrol(g.lead, "volunteer", "volunteer", "north")
	thief := g.enrol(g.founder, "thief", "lead", "north")
	for range 2 {
		g.add(thief.Next(slices.Repeat(grant("volunteer", "observer", "north"), limit.Grants)))
	}
	return g, g.add(g.founder.Revoke(thief))
}

func TestCancelledGrantsDoNotKeepASuperiorFromEndingTheLiveOnes(t *testing.T) {
	g, _ := newBuried()
	r := g.replica(t)
	warning := must(r.PlanRevocation(g.coordinator.Key(), g.volunteer.Key(), author.Keep{Partial: true})).Warning
	revoke(t, r, g.coordinator.Signer, g.volunteer.Key(), author.Keep{Partial: true})
	if r.Access(g.volunteer.Key()).Member || !strings.Contains(warning, "cancelled grants") {
		t.Errorf("the plan, which warns %q, leaves %+v", warning, r.Access(g.volunteer.Key()))
	}
}

// The coordinator is refused, whatever the cut. The lead, to whom it is sent, ends the key for good.
func TestARevocationThatCannotPayForEveryCancelledGrantIsRefused(t *testing.T) {
	g, thiefsRevocation := newBuried()
	r := g.replica(t)
	for _, keep := range []author.Keep{{}, {None: true}} {
		_, err := r.PlanRevocation(g.coordinator.Key(), g.volunteer.Key(), keep)
		wantErr(t, err, schema.ErrForbidden)
	}
	revoke(t, r, g.lead.Signer, g.volunteer.Key(), author.Keep{})
	r.Do(g.founder.Signer, withdraw(thiefsRevocation))
	if r.Access(g.volunteer.Key()).Member {
		t.Error("the revoked key is a member again")
	}
}

// A steward writes in the north and then in the root, by a clock that is set back in between.
func TestKeepingThroughAnOperationNeverCancelsEarlierWorkWithoutAWarning(t *testing.T) {
	g := newPartitioned()
	steward := g.enrol(g.founder, "steward", "steward", "*")
	device, restored := g.replica(t), g.replica(t)
	device.Now += 60_000
	north := device.Do(steward.Signer, grant("newcomer", "volunteer", "north"))
	traced, untraced := device.Do(steward.Signer, op.Merge{}), restored.Do(steward.Signer, op.Merge{})
	later := device.Do(steward.Signer, grant("puppet", "volunteer", "north"))

	for name, c := range map[string]struct {
		last    op.Verified
		others  []op.Verified
		warning string
	}{
		"nothing of the north has arrived":     {traced, nil, "has not reached this replica"},
		"the device had lost its write":        {untraced, []op.Verified{north}, "do not follow"},
		"all that is cancelled is shown later": {traced, []op.Verified{north, later}, ""},
	} {
		r := ledgertest.New(t, slices.Concat(g.ops, []op.Verified{c.last}, c.others)...)
		keep := author.Keep{Through: positions(r, c.last), CancelUnordered: c.warning != ""}
		warning := must(r.PlanRevocation(g.founder.Key(), steward.Key(), keep)).Warning
		if !strings.Contains(warning, c.warning) || c.warning == "" && warning != "" {
			t.Errorf("%s: it warns %q", name, warning)
		}
	}
}

// A steward's earlier work cannot be traced from the operation that is named. The revoker then does as the refusal says.
func TestKeepingThroughAnOperationIsRefusedWhereItMayCancelEarlierWork(t *testing.T) {
	g := newPartitioned()
	g.enrol(g.founder, "other", "lead", "south")
	steward := g.enrol(g.founder, "steward", "steward", "*")
	device := g.replica(t)
	north := device.Do(steward.Signer, grant("newcomer", "volunteer", "north"))
	south := device.Do(steward.Signer, grant("newcomer", "volunteer", "south"))
	last := device.Do(steward.Signer, op.Merge{})
	root := g.replica(t).Do(steward.Signer, op.Merge{})

	type ops = []op.Verified
	for name, c := range map[string]struct {
		earlier, fetched, alsoNamed ops
		last                        op.Verified
		advice                      string
	}{
		"the revoker lacks a write that lies between": {earlier: ops{north}, last: last, fetched: ops{south}, advice: "Sync first"},
		"the revoker lacks all the earlier work":      {last: last, fetched: ops{north, south}, advice: "Sync first"},
		"the device was restored without the north":   {earlier: ops{north}, last: root, alsoNamed: ops{north}, advice: north.Op().ID.Short()},
		"the device was restored without the root":    {earlier: ops{root}, last: north, alsoNamed: ops{root}, advice: root.Op().ID.Short()},
	} {
		t.Run(name, func(t *testing.T) {
			r := ledgertest.New(t, slices.Concat(g.ops, c.earlier, ops{c.last})...)
			_, err := r.PlanRevocation(g.founder.Key(), steward.Key(), author.Keep{Through: positions(r, c.last)})
			wantErr(t, err, schema.ErrConstraint)
			if !strings.Contains(err.Error(), c.advice) {
				t.Errorf("the refusal does not say %q: %v", c.advice, err)
			}
			r.Add(c.fetched...)
			revoke(t, r, g.founder.Signer, steward.Key(), author.Keep{Through: positions(r, append(c.alsoNamed, c.last)...)})
			wantCancelled(t, r)
		})
	}
}

// The thief writes in a group where the owner never has, and traces nothing, so that there is nothing honest to name there.
func TestAThiefWhoBreaksTheTraceCanBeRevokedWithEveryCut(t *testing.T) {
	g := newPartitioned()
	steward := g.enrol(g.founder, "steward", "steward", "*")
	honest := g.add(steward.Next(op.Merge{}))
	stolen := in("north", steward).Next(op.Merge{})
	for name, c := range map[string]struct {
		keep      func(r *ledgertest.Replica) author.Keep
		cancelled []op.Verified
	}{
		"through": {func(r *ledgertest.Replica) author.Keep {
			return author.Keep{Through: positions(r, honest), CancelUnordered: true}
		}, []op.Verified{stolen}},
		"since": {func(r *ledgertest.Replica) author.Keep { return author.Keep{SinceMs: new(r.Now - 30_000)} }, []op.Verified{stolen}},
		"none":  {func(*ledgertest.Replica) author.Keep { return author.Keep{None: true} }, []op.Verified{honest, stolen}},
	} {
		t.Run(name, func(t *testing.T) {
			r := g.replica(t)
			r.Now += 60_000
			r.Add(stolen)
			revoke(t, r, g.founder.Signer, steward.Key(), c.keep(r))
			wantCancelled(t, r, c.cancelled...)
			if r.Access(steward.Key()).Member {
				t.Error("the key is still a member")
			}
		})
	}
}

// A coordinator who has not seen a volunteer's reports revokes it, which makes them leftovers at the founder.
// The founder revokes the volunteer anew, and then undoes the first revocation.
func TestTheDefaultCutNeitherCarriesNorDropsWorkThatAnotherRevocationHasCancelled(t *testing.T) {
	for _, c := range []struct{ isWithdrawn, keeps bool }{{true, true}, {false, true}, {true, false}, {false, false}} {
		g := newGroup()
		live := g.add(g.volunteer.Next(op.Merge{}))
		tight := g.add(g.coordinator.Revoke(g.volunteer, live))
		reports := []op.Verified{g.add(g.volunteer.Next(report("a", "1", 1))), g.add(g.volunteer.Next(report("a", "1", 2)))}
		r := g.replica(t)
		_, err := r.PlanRevocation(g.founder.Key(), g.volunteer.Key(), author.Keep{})
		wantErr(t, err, schema.ErrConstraint)

		keep, lost := author.Keep{Live: true}, reports
		if c.keeps {
			keep, lost = author.Keep{SinceMs: new(author.EndOfTime)}, nil
		}
		warning := must(r.PlanRevocation(g.founder.Key(), g.volunteer.Key(), keep)).Warning
		revoke(t, r, g.founder.Signer, g.volunteer.Key(), keep)
		wantCancelled(t, r, reports...)
		if isOffered := !r.IsLeftover(r.Pos(reports[0])); isOffered != c.keeps || (warning == "") != c.keeps {
			t.Errorf("%+v: the cancelled work is offered to peers: %v, and the plan warns %q", c, isOffered, warning)
		}
		later := g.volunteer.Next(report("a", "1", 3))
		r.Add(later)
		if c.isWithdrawn {
			r.Do(g.founder.Signer, withdraw(tight))
			wantCancelled(t, r, append(lost, later)...)
		} else {
			revoke(t, r, g.founder.Signer, g.coordinator.Key(), author.Keep{Through: positions(r, g.ops[3])})
			wantCancelled(t, r, append(lost, tight, later)...)
		}
	}
}

func TestACutThatLeavesOutABarredWriteTakesItOffTheList(t *testing.T) {
	g := newGroup()
	r := g.replica(t)
	r.Do(g.founder.Signer, op.Schema{Text: tighten(5)})
	barred := g.volunteer.Next(report("a", "1", 9))
	r.Add(barred)
	wantOnlyBarred(t, r, barred)
	revoke(t, r, g.founder.Signer, g.volunteer.Key(), author.Keep{None: true})
	wantCancelled(t, r, barred)
	if r.View().Barred().Len() > 0 {
		t.Error("the write is still only barred")
	}
}

// A coordinator of three groups is revoked in the south, while a write of hers there has not been sent. No peer ever takes it.
func TestAMissingWriteThatIsCancelledDoesNotHoldUpACutThatNamesEveryOtherGroup(t *testing.T) {
	g := newPartitioned()
	target := g.enrol(g.founder, "target", "coordinator", "east")
	g.enrol(g.founder, "target", "coordinator", "north")
	inSouth := g.enrol(g.founder, "target", "coordinator", "south")
	device := g.replica(t)
	writeIn := func(group string) op.Verified {
		return device.Do(target.Signer, grant("newcomer", "observer", group))
	}
	east, _, north, stolen := writeIn("east"), writeIn("south"), writeIn("north"), writeIn("north")

	r := ledgertest.New(t, append(g.ops, east, north, stolen)...)
	keep := author.Keep{Through: positions(r, east, north)}
	_, err := r.PlanRevocation(g.founder.Key(), target.Key(), keep)
	wantErr(t, err, schema.ErrConstraint) // The write may yet come.
	r.Add(g.founder.Revoke(inSouth))
	if warning := must(r.PlanRevocation(g.founder.Key(), target.Key(), keep)).Warning; !strings.Contains(warning, "has not reached") {
		t.Errorf("it warns %q", warning)
	}
	revoke(t, r, g.founder.Signer, target.Key(), keep)
	wantCancelled(t, r, stolen)
}

// A replica receives the owner's second write before the thief's fork. It drops both, and gets the fork back first.
func TestARevocationByTimeGoesByFirstReceiptOnEachBranch(t *testing.T) {
	g := newGroup()
	g.add(g.volunteer.Next(report("a", "1", 1)))
	stolen, honest := with(g.volunteer).Next(report("a", "1", 2)), g.volunteer.Next(report("a", "1", 3))
	r := g.replica(t)
	kept := r.Ops()
	r.Add(honest)
	theft := r.Now + 1
	r.Replace(kept...)
	r.Now = theft + 60_000
	r.Add(stolen, honest)
	revoke(t, r, g.founder.Signer, g.volunteer.Key(), author.Keep{SinceMs: &theft})
	wantCancelled(t, r, stolen)
}

// The volunteer has a grant in the north, and may have one in the south.
func TestARevokerWhoCannotSeeSomeGrantsMustAcceptAPartialRevocation(t *testing.T) {
	for name, c := range map[string]struct {
		scope             string
		follow, unfetched []string
		isWarned          bool
	}{
		"it follows all":                {scope: "*"},
		"it is narrowed":                {scope: "*", follow: []string{"north"}, isWarned: true},
		"it has not refetched":          {scope: "*", unfetched: []string{"south"}, isWarned: true},
		"it is narrowed to every group": {scope: "*", follow: []string{"north", "south"}},
		"it manages only the north":     {scope: "north", follow: []string{"north"}},
	} {
		g := newPartitioned()
		g.enrol(g.founder, "southerner", "coordinator", "south")
		revoker := g.enrol(g.founder, "revoker", "lead", c.scope)
		volunteer := g.enrol(in("north", g.lead), "volunteer", "volunteer", "north")
		r := g.replica(t)
		r.SetFollower(revoker.Key(), c.follow)
		r.SetFloor(unsettled(c.unfetched))
		_, err := r.PlanRevocation(revoker.Key(), volunteer.Key(), author.Keep{None: true})
		if errors.Is(err, schema.ErrForbidden) != c.isWarned {
			t.Errorf("%s: a whole revocation gives %v", name, err)
		}
		plan := must(r.PlanRevocation(revoker.Key(), volunteer.Key(), author.Keep{None: true, Partial: true}))
		if strings.Contains(plan.Warning, `"south"`) != c.isWarned || len(plan.Revocations) != 1 {
			t.Errorf("%s: the plan has %d revocations, and warns %q", name, len(plan.Revocations), plan.Warning)
		}
	}
}

// The revoker still holds the south, from before it was narrowed.
func TestAPartialRevocationPassesOverTheGrantsInGroupsThatAreLeftOut(t *testing.T) {
	g := newPartitioned()
	southerner := g.enrol(g.founder, "southerner", "coordinator", "south")
	revoker := g.enrol(g.founder, "revoker", "lead", "*")
	g.enrol(in("south", southerner), "volunteer", "volunteer", "south")
	r := g.replica(t)
	_, northern := in("north", g.lead).Enrol(signer("volunteer"), "volunteer", "north")
	r.SetFollower(revoker.Key(), []string{"north"})
	target, partial := signer("volunteer").Key(), author.Keep{None: true, Partial: true}
	_, err := r.PlanRevocation(revoker.Key(), target, partial)
	wantErr(t, err, schema.ErrForbidden)

	r.Add(northern)
	_, err = r.PlanRevocation(revoker.Key(), target, author.Keep{None: true})
	wantErr(t, err, schema.ErrForbidden)
	if plan := must(r.PlanRevocation(revoker.Key(), target, partial)); !strings.Contains(plan.Warning, `"south"`) {
		t.Errorf("the plan warns %q", plan.Warning)
	}
	revoke(t, r, revoker.Signer, target, partial)
	if groups := r.Membership(target).Groups; !slices.Equal(groups, []string{"south"}) {
		t.Errorf("the key may read %q", groups)
	}
}

func TestAHeldGroupIsTakenOnlyByADeviceThatWasGrantedIt(t *testing.T) {
	g := newPartitioned()
	stranger := g.enrol(g.founder, "stranger", "coordinator", "south")
	mover := g.enrol(g.founder, "mover", "coordinator", "south")
	coordinator := g.enrol(g.lead, "coordinator", "coordinator", "north")
	_, moversGrant := in("north", coordinator).Enrol(mover.Signer, "volunteer", "north")
	_, next := in("north", coordinator).Enrol(signer("next"), "volunteer", "north")
	for device, takes := range map[*ledgertest.Author]bool{stranger: false, mover: true} {
		r := g.replica(t)
		r.SetFollower(device.Key(), nil)
		r.Add(moversGrant)
		plan := must(r.PlanRevocation(g.founder.Key(), coordinator.Key(), author.Keep{None: true}))
		must(r.Write(g.founder.Signer, 1, plan.Revocations[0]))
		must(r.Commit(1))
		if r.Takes(next.Op()) != takes {
			t.Errorf("whether the device takes more of the north is not %v", takes)
		}
	}
}
