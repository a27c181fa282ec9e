package access_test

import (
	"runtime"
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

var signer = ledgertest.Signer

// A group is a history with one chain of command.
type group struct {
	ops                                   []op.Verified // everything written so far, in causal order
	founder, lead, coordinator, volunteer *ledgertest.Author
}

// newGroup has no partitions, and all its grants have the scope "a".
func newGroup() *group {
	g := found(ledgertest.Genesis(examples.Flood, 1, signer("founder")), "a")
	g.coordinator = g.enrol(g.lead, "coordinator", "coordinator", "a")
	g.volunteer = g.enrol(g.coordinator, "volunteer", "volunteer", "a")
	return g
}

// newPartitioned has only a lead, of the north.
func newPartitioned(rules uint32) *group {
	return found(ledgertest.GenesisUnder(rules, examples.FloodGroups, 1, signer("founder")), "north")
}

func found(genesis op.Verified, scope string) *group {
	g := &group{ops: []op.Verified{genesis}, founder: ledgertest.Founder(signer("founder"), genesis)}
	g.lead = g.enrol(g.founder, "lead", "lead", scope)
	return g
}

func (g *group) add(v op.Verified) op.Verified {
	g.ops = append(g.ops, v)
	return g.last()
}

func (g *group) last() op.Verified { return g.ops[len(g.ops)-1] }

func (g *group) enrol(by *ledgertest.Author, name, role, scope string) *ledgertest.Author {
	member, made := by.Enrol(signer(name), role, scope)
	g.add(made)
	return member
}

func (g *group) replica(t testing.TB) *ledgertest.Replica { return ledgertest.New(t, g.ops...) }

func grant(name, role, scope string) op.Grants {
	return op.Grants{{Key: signer(name).Key(), Role: role, Scope: scope}}
}

func withdraw(revocation op.Verified) op.Withdrawal {
	return op.Withdrawal{Revocation: revocation.Op().ID}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func allocatedBy(work func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}
