//go:build unix

package hostile

import (
	"bytes"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

const group = "north"

// A plot is a history in the making. The thief is a coordinator.
type plot struct {
	founder, thief *ledgertest.Author
	shelter        op.Verified
	ops            []op.Verified
	pauses         []int // lengths of ops at which the thief waits until the victim has them all
	puppets        int
}

func newPlot() *plot {
	unlimited := regexp.MustCompile(` ALLOWANCE [^;]*`).ReplaceAllString(examples.Flood, "")
	founder := ledgertest.Signer("founder")
	p := &plot{}
	p.founder = ledgertest.Founder(founder, p.add(ledgertest.Genesis(unlimited, 1, founder)))
	p.shelter = p.add(p.founder.Next(ledgertest.Shelter(group, "gym")))
	thief, grant := p.founder.Enrol(ledgertest.Signer("thief"), "coordinator", group)
	p.thief = thief
	p.add(grant)
	return p
}

func (p *plot) add(v op.Verified) op.Verified {
	p.ops = append(p.ops, v)
	return v
}

func (p *plot) pause() { p.pauses = append(p.pauses, len(p.ops)) }

// stages is the operations between the pauses.
func (p *plot) stages() (stages [][]op.Verified) {
	from := 0
	for _, to := range append(p.pauses, len(p.ops)) {
		stages = append(stages, p.ops[from:to])
		from = to
	}
	return stages
}

// stock has an author put so many rows of supplies in the shelter, and returns its last operation.
func (p *plot) stock(a *ledgertest.Author, rows int) (last op.Verified) {
	const supplies, quantity, note, rowsAtOnce = 1, 4, 5, 1000
	for first := 0; first < rows; first += rowsAtOnce {
		var changes op.Rows
		for i := first; i < min(first+rowsAtOnce, rows); i++ {
			item := fmt.Sprintf("%x", uint32(i)*2654435761) // in no order
			changes = append(changes, op.Change{
				Table: supplies, Verb: op.Insert,
				Key:  []op.Value{op.Text(group), op.Text(group), op.Text("gym"), op.Text(item)},
				Sets: []op.Set{{Column: quantity, Add: true, Value: op.Int(1)}, {Column: note, Value: op.Text("")}},
			})
		}
		last = p.add(a.Next(changes))
	}
	return last
}

// enrol has the thief make a volunteer of each of some keys, in as few operations as it can.
func (p *plot) enrol(signers []*op.Signer) (authors []*ledgertest.Author) {
	for some := range slices.Chunk(signers, limit.Grants) {
		var grants op.Grants
		for _, s := range some {
			grants = append(grants, op.Grant{Key: s.Key(), Role: "volunteer", Scope: group})
		}
		made := p.add(p.thief.Next(grants))
		for i, s := range some {
			authors = append(authors, &ledgertest.Author{Signer: s, DB: p.thief.DB, Uses: []op.GrantRef{ledgertest.Ref(made, i)}})
		}
	}
	return authors
}

func (p *plot) newPuppets(n int) []*ledgertest.Author {
	signers := make([]*op.Signer, n)
	for i := range signers {
		p.puppets++
		signers[i] = ledgertest.Signer("puppet", p.puppets)
	}
	return p.enrol(signers)
}

func (p *plot) report(a *ledgertest.Author, parents ...op.Verified) op.Verified {
	return p.add(a.Next(ledgertest.Report(group, "gym", 1), parents...))
}

func (p *plot) reports(a *ledgertest.Author, n int) (ops []op.Verified) {
	for range n {
		ops = append(ops, p.report(a))
	}
	return ops
}

func (p *plot) withdraw(revocation op.Verified) {
	p.add(p.thief.Next(op.Withdrawal{Revocation: revocation.Op().ID}))
}

func (p *plot) fork(a *ledgertest.Author, branches int) (tips []op.Verified) {
	for i := range branches {
		branch := *a
		branch.Time = int64(i)
		tips = append(tips, p.report(&branch))
	}
	return tips
}

// An attack writes a history whose size is in proportion to n.
type attack struct {
	name         string
	small, large int // n in the test, and in the benchmark
	write        func(p *plot, n int)
}

var attacks = []attack{
	{"grants to itself", 2500, 1_800_000, func(p *plot, n int) {
		p.enrol(slices.Repeat([]*op.Signer{p.thief.Signer}, n))
	}},
	{"grants to itself, each of which it uses", 500, 40_000, func(p *plot, n int) {
		for _, grant := range p.enrol(slices.Repeat([]*op.Signer{p.thief.Signer}, n)) {
			p.thief.Uses = grant.Uses
			p.report(p.thief)
		}
	}},
	{"writes that use as many grants as they may", 200, 20_000, func(p *plot, n int) {
		grants := p.enrol(slices.Repeat([]*op.Signer{p.thief.Signer}, n+limit.Uses))
		for i := range n {
			p.thief.Uses = nil
			for _, grant := range grants[i : i+limit.Uses] {
				p.thief.Uses = append(p.thief.Uses, grant.Uses...)
			}
			p.report(p.thief)
		}
	}},
	{"puppets that each write", 500, 400_000, func(p *plot, n int) {
		for _, puppet := range p.newPuppets(n) {
			p.report(puppet)
		}
	}},
	{"puppets that each write and are revoked", 300, 40_000, func(p *plot, n int) {
		// Each revocation reads the operation that made the grant, so that is as long as it can be.
		for _, puppet := range p.newPuppets(max(n, limit.Grants))[:n] {
			p.report(puppet)
			p.add(p.thief.Revoke(puppet))
		}
	}},
	{"revocations whose cuts keep ever less", 300, 8000, func(p *plot, n int) {
		puppet := p.newPuppets(1)[0]
		for _, kept := range slices.Backward(p.reports(puppet, n)) {
			p.add(p.thief.Revoke(puppet, kept))
		}
	}},
	{"revocations with long cuts", 400, 8000, func(p *plot, n int) {
		const cut = 50
		var all op.Revocation
		for _, puppet := range p.newPuppets(cut) {
			all.Grants = append(all.Grants, puppet.Uses...)
			all.Cut = append(all.Cut, p.reports(puppet, 1+n/cut)[n/cut/2].Op().ID)
		}
		for range n {
			p.add(p.thief.Next(all))
		}
	}},
	{"revocations that are withdrawn one by one", 300, 8000, func(p *plot, n int) {
		puppet := p.newPuppets(1)[0]
		var revocations []op.Verified
		for _, kept := range p.reports(puppet, n) {
			revocations = append(revocations, p.add(p.thief.Revoke(puppet, kept)))
		}
		for _, r := range revocations {
			p.withdraw(r)
		}
	}},
	{"one withdrawal, repeated", 1000, 160_000, func(p *plot, n int) {
		revocation := p.add(p.thief.Revoke(p.newPuppets(1)[0]))
		for range n {
			p.withdraw(revocation)
		}
	}},
	{"one puppet, revoked and restored", 500, 80_000, func(p *plot, n int) {
		puppet := p.newPuppets(1)[0]
		p.report(puppet)
		for range n {
			p.withdraw(p.add(p.thief.Revoke(puppet)))
		}
	}},
	{"revocations that have not seen each other", 300, 20_000, func(p *plot, n int) {
		victim := p.newPuppets(1)[0]
		p.report(victim)
		for i := range n {
			accomplice, grant := p.founder.Enrol(ledgertest.Signer("accomplice", i), "coordinator", group)
			p.add(grant)
			p.add(accomplice.Revoke(victim))
		}
	}},
	{"cancelled writes that a live key carries", 400, 80_000, func(p *plot, n int) {
		puppet := p.newPuppets(1)[0]
		p.add(p.thief.Revoke(puppet))
		for range n {
			p.report(p.thief, p.report(puppet))
		}
	}},
	{"puppets that are each suspended", 100, 8000, func(p *plot, n int) {
		for _, puppet := range p.newPuppets(n) {
			p.fork(puppet, limit.KeyBranches+1)
		}
	}},
	{"branches", 500, 50_000, func(p *plot, n int) { p.fork(p.newPuppets(1)[0], n) }},
	{"writes that each name a suspended key's branch", 500, 80_000, func(p *plot, n int) {
		branch := p.fork(p.newPuppets(1)[0], limit.KeyBranches+1)[0]
		for range n {
			p.report(p.thief, branch)
		}
	}},
	{"long branches that take turns", 500, 80_000, func(p *plot, n int) {
		puppet := p.newPuppets(1)[0]
		branches := slices.Repeat([]ledgertest.Author{*puppet}, limit.KeyBranches)
		for i := range n {
			branches[i%len(branches)].Time = int64(i)
			p.report(&branches[i%len(branches)])
		}
	}},
	{"merges of old parents", 100, 10_000, func(p *plot, n int) {
		old := p.reports(p.thief, limit.Parents-4)
		for range n {
			p.add(p.thief.Next(op.Merge{}, old...))
		}
	}},
	{"long keys and extreme values", 300, 40_000, func(p *plot, n int) {
		for i := range n {
			id := fmt.Sprintf("%0*d", limit.KeyBytes-len(group), i)
			rows := ledgertest.Shelter(group, id)
			rows[0].Sets[0].Value = op.Text(strings.Repeat("\U0010ffff", 120))
			p.add(p.thief.Next(rows))
			p.add(p.thief.Next(ledgertest.Report(group, "gym", []int64{math.MaxInt64, math.MinInt64}[i/3%2])))
		}
	}},
	{"the largest values", 8, 2044, func(p *plot, n int) {
		const files, content = 4, 1
		table := p.add(p.founder.Next(op.Schema{Text: "CREATE TABLE files (id INT PRIMARY KEY, content BLOB); CREATE POLICY any ON files USING (TRUE)"}))
		for i := range n {
			sets := []op.Set{{Column: content, Value: op.Blob(bytes.Repeat([]byte{byte(i)}, limit.ValueBytes))}}
			p.add(p.thief.Next(op.Rows{{Table: files, Verb: op.Insert, Key: []op.Value{op.Int(int64(i / 2))}, Sets: sets}}, table))
		}
	}},
	{"many rows, revoked and restored", 3000, 1_200_000, func(p *plot, n int) {
		volunteer, grant := p.founder.Enrol(ledgertest.Signer("volunteer"), "volunteer", group)
		p.add(grant)
		p.stock(volunteer, n)
		for range 2 {
			p.pause()
			revocation := p.add(p.thief.Revoke(volunteer))
			p.pause()
			p.withdraw(revocation)
		}
	}},
	{"a parent of many rows, deleted and inserted", 3000, 800_000, func(p *plot, n int) {
		stocked := p.stock(p.founder, n)
		for range 2 {
			p.pause()
			shelter := ledgertest.Shelter(group, "gym")
			p.add(p.thief.Next(op.Rows{{Verb: op.Delete, Key: shelter[0].Key}}, stocked))
			p.pause()
			p.add(p.thief.Next(shelter))
		}
	}},
	{"a schema change for every twenty writes", 200, 4000, func(p *plot, n int) {
		for i := range n / 20 {
			p.reports(p.thief, 20)
			p.add(p.founder.Next(op.Schema{Text: fmt.Sprintf("CREATE ROLE role%d GRANTED BY founder", i)}))
		}
	}},
}
