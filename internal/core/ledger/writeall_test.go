package ledger_test

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// A thief gives another key a grant in each of many groups, so that key's revocation is an operation in each.
// Memory stands for work here. Tests that run meanwhile can only add to it.
func TestEachRevocationOfAPlanCostsTheSameHoweverManyGroupsItHas(t *testing.T) {
	const groups, mostBytesEach = 4000, 64 << 10
	g := newPartitioned()
	planter := g.enrol(g.founder, "planter", "lead", "*")
	var ops []op.Verified
	for i := range groups {
		name := fmt.Sprint("group", i)
		ops = append(ops, in(name, planter).Next(grant("thief", "volunteer", name)))
	}
	r := g.replica(t)
	r.Add(ops...)
	plan := must(r.PlanRevocation(g.founder.Key(), signer("thief").Key(), author.Keep{None: true}))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	must(r.WriteAll(g.founder.Signer, r.Now, bodiesOf(plan), op.Receipt{}))
	r.Heads() // This settles the verdicts.
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / groups; each > mostBytesEach {
		t.Errorf("each of %d revocations allocates %d bytes to be staged", groups, each)
	}
}

func bodiesOf(plan author.Plan) (bodies []op.Body) {
	for _, r := range plan.Revocations {
		bodies = append(bodies, r)
	}
	return bodies
}

// The thief has written in each group under a grant in the root, whose revocation changes the heads there.
func TestWriteAllSignsWhatWriteWould(t *testing.T) {
	g := newPartitioned()
	planter, thief := g.enrol(g.founder, "planter", "lead", "*"), g.enrol(g.founder, "thief", "lead", "*")
	for _, name := range []string{"east", "west", "centre"} {
		local, planted := in(name, planter).Enrol(thief.Signer, "volunteer", name)
		g.add(planted)
		g.add(in(name, thief).Next(op.Merge{}, planted))
		g.add(in(name, local).Next(op.Merge{}))
	}
	apart, together := g.replica(t), g.replica(t)
	bodies := bodiesOf(must(apart.PlanRevocation(g.founder.Key(), thief.Key(), author.Keep{None: true})))
	reversed := slices.Clone(bodies)
	slices.Reverse(reversed)
	bodies = append(bodies, reversed...)

	must(together.WriteAll(g.founder.Signer, together.Now, bodies[1:], op.Receipt{}))
	together.Abort()
	for i, p := range must(together.WriteAll(g.founder.Signer, together.Now, bodies, op.Receipt{})) {
		want := must(apart.Write(g.founder.Signer, apart.Now, bodies[i]))
		if together.Log().ID(p) != apart.Log().ID(want) {
			t.Fatalf("revocation %d of %d differs", i, len(bodies))
		}
	}
}

// A folderMeter counts what is read of every file, the log's indexes included.
type folderMeter struct{ meter }

func (m *folderMeter) Open(name string) (disk.File, error) {
	f, err := m.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return meteredFile{f, &m.meter}, nil
}

// After a long history, a thief writes once in each of some new groups, and is revoked.
func TestCancellingAGroupsHeadReadsNothingFromBeforeTheGroup(t *testing.T) {
	bytesRead := func(groups int) int64 {
		g := newPartitioned()
		thief := g.enrol(g.founder, "thief", "lead", "*")
		for range 10_000 {
			g.add(g.founder.Next(op.Merge{}))
		}
		for i := range groups {
			g.add(in(fmt.Sprint("group", i), thief).Next(op.Merge{}))
		}
		_, fs := coldLedger(t, g.replica(t))
		m := &folderMeter{meter{FS: fs.Crash(nil)}}
		log := must(oplog.Open(m, oplog.Options{Inline: true, RecentOps: 16, RecentBytes: 1, CachedEntries: 1}))
		defer log.Close()
		l := must(ledger.Open(log, op.ID{}))
		m.bytes = 0
		must(author.New(l.Desk()).Write(g.founder.Signer, 0, op.Revocation{Grants: thief.Uses}))
		must(l.Commit(0))
		if cancelled := l.View().Leftover.Len(); cancelled != groups {
			t.Fatalf("%d of the thief's %d operations are leftovers", cancelled, groups)
		}
		return m.bytes
	}
	if few, many := bytesRead(1), bytesRead(50); many > 2*few {
		t.Errorf("the revocation reads %d bytes with one group, and %d with 50", few, many)
	}
}
