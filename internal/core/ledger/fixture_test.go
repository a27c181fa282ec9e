package ledger_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

var (
	signer  = ledgertest.Signer
	shelter = ledgertest.Shelter
	report  = ledgertest.Report
)

// A group is the flood database with one chain of command in the scope "a".
type group struct {
	ops                                   []op.Verified // everything written so far, in causal order
	founder, lead, coordinator, volunteer *ledgertest.Author
}

func newGroup() *group { return newGroupUnder(limit.Rules) }

func newGroupUnder(rules uint32) *group {
	genesis := ledgertest.GenesisUnder(rules, examples.Flood, 1, signer("founder"))
	g := &group{ops: []op.Verified{genesis}, founder: ledgertest.Founder(signer("founder"), genesis)}
	g.lead = g.enrol(g.founder, "lead", "lead", "a")
	g.coordinator = g.enrol(g.lead, "coordinator", "coordinator", "a")
	g.volunteer = g.enrol(g.coordinator, "volunteer", "volunteer", "a")
	return g
}

func (g *group) add(v op.Verified) op.Verified {
	g.ops = append(g.ops, v)
	return v
}

func (g *group) last() op.Verified { return g.ops[len(g.ops)-1] }

func (g *group) enrol(by *ledgertest.Author, name, role, scope string) *ledgertest.Author {
	a, v := by.Enrol(signer(name), role, scope)
	g.add(v)
	return a
}

func (g *group) replica(t testing.TB) *ledgertest.Replica { return ledgertest.New(t, g.ops...) }

// cancels checks that exactly those operations end up cancelled, in many orders
// and batches of arrival, and after a restart.
func (g *group) cancels(t *testing.T, want ...op.Verified) {
	t.Helper()
	rng := rand.New(rand.NewPCG(1, 2))
	for range 20 {
		r := ledgertest.New(t)
		for batch := range slices.Chunk(shuffled(rng, g.ops), 1+rng.IntN(len(g.ops))) {
			r.Add(batch...)
		}
		wantCancelled(t, r, want...)
		r.Crash()
		wantCancelled(t, r, want...)
	}
}

func positions(r *ledgertest.Replica, ops ...op.Verified) (ps []ledger.Pos) {
	for _, v := range ops {
		ps = append(ps, r.Pos(v))
	}
	slices.Sort(ps)
	return ps
}

func wantCancelled(t testing.TB, r *ledgertest.Replica, want ...op.Verified) {
	t.Helper()
	if got := slices.Collect(r.Cancelled().All()); !slices.Equal(got, positions(r, want...)) {
		t.Fatalf("cancelled: %v, want %v", got, positions(r, want...))
	}
}

func wantErr(t testing.TB, err error, kinds ...error) {
	t.Helper()
	for _, kind := range kinds {
		if !errors.Is(err, kind) {
			t.Fatalf("got error %v, want %v", err, kind)
		}
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func grant(name, role, scope string) op.Grants {
	return op.Grants{{Key: signer(name).Key(), Role: role, Scope: scope}}
}

func withdraw(revocation op.Verified) op.Withdrawal {
	return op.Withdrawal{Revocation: revocation.Op().ID}
}

// with is a on a branch of its own, using more grants.
func with(a *ledgertest.Author, uses ...op.GrantRef) *ledgertest.Author {
	b := *a
	b.Uses = slices.Concat(a.Uses, uses)
	return &b
}

// coldLedger opens a copy of r's folder with next to nothing cached.
func coldLedger(t testing.TB, r *ledgertest.Replica) (*ledger.Ledger, *disktest.FS) {
	fs := r.FS.Crash(nil)
	small := oplog.Options{Inline: true, RecentOps: 16, RecentBytes: 1, CachedEntries: 1, CheckpointOps: 16}
	must(oplog.Open(fs, small)).Close() // which indexes it all
	log := must(oplog.Open(fs, small))
	t.Cleanup(func() { log.Close() })
	return must(ledger.Open(log, op.ID{})), fs
}

func tighten(most int) string {
	return fmt.Sprintf(`CREATE OR REPLACE POLICY report ON shelters FOR UPDATE OF occupancy, note
		USING (has_role('volunteer', org)) WITH CHECK (occupancy BETWEEN -%d AND %d);`, most, most)
}
