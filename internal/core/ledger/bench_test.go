package ledger_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

var benchOps = flag.Int("ops", 300_000, "row changes in the benchmarks' history")

// A network is a history on a real disk: 600 groups, 40,000 volunteers who were
// each enrolled by an operation of their own, and 10,000 of them revoked. One
// lead's 500 volunteers have written 50,000 operations, spread evenly.
type network struct {
	*ledger.Ledger
	fs         disk.FS
	rng        *rand.Rand
	founder    *ledgertest.Author
	stolen     *ledgertest.Author
	volunteers []*ledgertest.Author // the stolen lead's first
	scopes     []string
}

func (n *network) open() {
	n.Ledger = must(ledger.Open(must(oplog.Open(n.fs, oplog.Options{})), op.ID{}))
}

// next signs an operation whose parents are the latest so many in the log.
func (n *network) next(a *ledgertest.Author, body op.Body, parents int) op.Verified {
	d := op.Draft{DB: a.DB, Seq: a.Seq + 1, Prev: a.Prev, Uses: a.Uses, Body: body}
	for p := n.Log().Len(); p > 0 && len(d.Parents) < parents; p-- {
		d.Parents = append(d.Parents, n.Log().ID(p))
	}
	v := must(ledgertest.Sign(a.Signer, d))
	a.Seq, a.Prev = d.Seq, v.Op().ID
	return v
}

func (n *network) add(a *ledgertest.Author, body op.Body, parents int) op.Verified {
	v := n.next(a, body, parents)
	if must(n.Submit(v))%1000 == 0 {
		must(n.Commit(1))
	}
	return v
}

func (n *network) enrol(by *ledgertest.Author, name any, role, scope string) *ledgertest.Author {
	s := signer(role, name)
	v := n.add(by, op.Grants{{Key: s.Key(), Role: role, Scope: scope}}, 100)
	return &ledgertest.Author{Signer: s, DB: by.DB, Uses: []op.GrantRef{ledgertest.Ref(v, 0)}}
}

func newNetwork(b *testing.B) *network {
	genesis := ledgertest.Genesis(examples.Flood, 1, signer("founder"))
	n := &network{fs: must(disk.Dir(b.TempDir())), rng: rand.New(rand.NewPCG(1, 1)), founder: ledgertest.Founder(signer("founder"), genesis)}
	n.open()
	b.Cleanup(func() { n.Log().Close() })
	must(n.Submit(genesis))
	steward := n.enrol(n.founder, 0, "steward", "*")
	var coordinators []*ledgertest.Author
	for g := range 600 {
		coordinators = append(coordinators, n.enrol(n.enrol(steward, g, "lead", fmt.Sprint(g)), g, "coordinator", fmt.Sprint(g)))
	}
	n.stolen = n.enrol(steward, "stolen", "lead", "0")
	coordinators[0] = n.stolen // No coordinator's allowance is enough for so many volunteers.
	group := func(i int) int { return min(i/500, 1) * (1 + i%599) }
	for i := range 40_000 {
		n.scopes = append(n.scopes, fmt.Sprint(group(i)))
		n.volunteers = append(n.volunteers, n.enrol(coordinators[group(i)], i, "volunteer", n.scopes[i]))
	}
	for i := range *benchOps {
		v := 500 + n.rng.IntN(len(n.volunteers)-500)
		if every := *benchOps / 50_000; i%every == 0 && i/every < 50_000 {
			v = i / every % 500
		}
		n.add(n.volunteers[v], report(n.scopes[v], "s", 1), 2)
		if last := len(n.volunteers) - 1; i%(*benchOps/10_000) == 0 {
			r := op.Revocation{Grants: n.volunteers[last].Uses}
			if n.volunteers[last].Seq > 0 {
				r.Cut = []op.ID{n.volunteers[last].Prev}
			}
			n.add(coordinators[group(last)], r, 100)
			n.volunteers = n.volunteers[:last]
		}
	}
	must(n.Commit(1))
	return n
}

func BenchmarkNetwork(b *testing.B) {
	n := newNetwork(b)
	b.Run("Check", n.benchCheck)
	b.Run("Grant", n.benchGrant)
	b.Run("Storm", func(b *testing.B) { n.benchRevocation(b, 0) })
	b.Run("After100Reversals", func(b *testing.B) { n.benchRevocation(b, 100) })
	b.Run("Open", n.benchOpen)
	n.add(n.founder, op.Revocation{Grants: n.stolen.Uses}, 1)
	must(n.Commit(1))
	b.Run("OpenWith50000Cancelled", n.benchOpen)
}

// BenchmarkOldPolicyChange saves policy changes that have seen only the genesis, and so
// are concurrent with the whole history. None bars anything.
func BenchmarkOldPolicyChange(b *testing.B) {
	n := newNetwork(b)
	run := func(name string, most func(i int) int) {
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				d := op.Draft{DB: n.DB(), Seq: 1, Time: int64(n.Log().Len()), Uses: n.founder.Uses, Body: op.Schema{Text: tighten(most(i))}}
				must(n.Submit(must(ledgertest.Sign(n.founder.Signer, d))))
				must(n.Commit(1))
			}
		})
	}
	run("Narrower", func(i int) int { return 499 - i%400 })
	run("Restated", func(int) int { return 500 })
	b.Run("Open", n.benchOpen)
}

// benchCheck checks row changes with 400 recent parents, by authors at random.
func (n *network) benchCheck(b *testing.B) {
	ops, parents := make([]op.Verified, 2000), make([][]ledger.Pos, 2000)
	for i := range ops {
		v := n.rng.IntN(len(n.volunteers))
		ops[i] = n.next(with(n.volunteers[v]), report(n.scopes[v], "s", 1), 400)
		parents[i], _ = n.Resolve(ops[i].Op())
	}
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		must(n.Check(ops[i%len(ops)], parents[i%len(ops)]))
	}
}

// benchGrant signs and saves one grant, and finds the difference between the views.
func (n *network) benchGrant(b *testing.B) {
	b.ReportAllocs()
	for b.Loop() {
		before := n.View()
		n.add(n.founder, grant("new", "observer", "a"), 1)
		must(n.Commit(1))
		for range n.View().ChangedGrants(before) {
		}
	}
}

// benchRevocation cancels 50,000 operations and revives them, in two commits.
func (n *network) benchRevocation(b *testing.B, reversals int) {
	body := op.Revocation{Grants: n.stolen.Uses}
	for b.Loop() {
		for range reversals {
			must(n.Submit(n.next(n.founder, withdraw(n.add(n.founder, body, 1)), 1)))
		}
		r := n.add(n.founder, body, 1)
		must(n.Commit(1))
		if n.Cancelled().Len() != 50_500 {
			b.Fatal(n.Cancelled().Len(), "cancelled")
		}
		n.add(n.founder, withdraw(r), 1)
		must(n.Commit(1))
	}
	b.ReportMetric(b.Elapsed().Seconds()*1000/float64(2*b.N), "ms/commit")
}

func (n *network) benchOpen(b *testing.B) {
	heap := func() float64 { return float64(flat.LiveBytes()) / 1e6 }
	var log *oplog.Log
	for b.Loop() {
		b.StopTimer()
		n.Log().Close()
		log = must(oplog.Open(n.fs, oplog.Options{}))
		b.StartTimer()
		n.Ledger = must(ledger.Open(log, op.ID{}))
	}
	before := heap()
	second := must(ledger.Open(log, op.ID{}))
	b.ReportMetric(heap()-before, "MB")
	runtime.KeepAlive(second)
}

// BenchmarkCheckAfterVerdictChanges is the worst case that is known: a thief has revoked
// and restored one grant 10,000 times, and every check is under other barriers
// than the last.
func BenchmarkCheckAfterVerdictChanges(b *testing.B) {
	g := newGroup()
	var ops [2]op.Verified
	for i := range 10_000 {
		g.add(g.coordinator.Next(withdraw(g.add(g.coordinator.Revoke(g.volunteer)))))
		ops[i%2] = with(g.volunteer).Next(op.Merge{}, g.last())
	}
	r := g.replica(b)
	for i := 0; b.Loop(); i++ {
		parents, _ := r.Resolve(ops[i%2].Op())
		must(r.Check(ops[i%2], parents))
	}
}
