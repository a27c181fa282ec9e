//go:build unix

package hostile

import (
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
	{"grants to itself", 2500, 320_000, func(p *plot, n int) {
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
	{"a schema change for every twenty writes", 200, 4000, func(p *plot, n int) {
		for i := range n / 20 {
			p.reports(p.thief, 20)
			p.add(p.founder.Next(op.Schema{Text: fmt.Sprintf("CREATE ROLE role%d GRANTED BY founder", i)}))
		}
	}},
}
