package ledger_test

import (
	"errors"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

func TestValidity(t *testing.T) {
	const valid = ""
	for _, c := range []struct {
		name   string
		reason string
		build  func(*group) op.Verified
	}{
		{"rows that a policy allows", valid, func(g *group) op.Verified { return g.volunteer.Next(report("a", "s", 500)) }},
		{"rows beyond the policy", "forbidden", func(g *group) op.Verified { return g.volunteer.Next(report("a", "s", 501)) }},
		{"an insert over another group's row", "forbidden", func(g *group) op.Verified { return g.coordinator.Next(shelter("b", "s")) }},
		{"one forbidden row among good ones", "forbidden", func(g *group) op.Verified {
			return g.volunteer.Next(append(report("a", "s", 1), report("b", "s", 1)...))
		}},
		{"a table that does not exist", "constraint", func(g *group) op.Verified {
			rows := report("a", "s", 1)
			rows[0].Table = 99
			return g.founder.Next(rows)
		}},
		{"a grant that is held and not used", "forbidden", func(g *group) op.Verified {
			return g.volunteer.Next(shelter("a", "s"), g.add(g.lead.Next(grant("volunteer", "coordinator", "a"))))
		}},
		{"another database", "belongs to database", func(g *group) op.Verified {
			g.volunteer.DB[0]++
			return g.volunteer.Next(op.Merge{})
		}},
		{"another genesis", "founds database", func(g *group) op.Verified { return ledgertest.Genesis(examples.Flood, 1, signer("other")) }},
		{"a prev by another author", "its prev", func(g *group) op.Verified {
			g.volunteer.Seq, g.volunteer.Prev = g.lead.Seq, g.lead.Prev
			return g.volunteer.Next(op.Merge{})
		}},
		{"a gap in seq", "its prev", func(g *group) op.Verified {
			g.lead.Seq++
			return g.lead.Next(op.Merge{})
		}},
		{"too great a depth", "claims depth", func(g *group) op.Verified { return misplaced(g.lead, func(d *op.Draft) { d.Depth++ }) }},
		{"too small a depth", "claims depth", func(g *group) op.Verified { return misplaced(g.lead, func(d *op.Draft) { d.Depth-- }) }},
		{"another catalog", "another catalog", func(g *group) op.Verified { return misplaced(g.lead, func(d *op.Draft) { d.Catalog[0]++ }) }},
		{"a group, where there are none", "no groups", func(g *group) op.Verified {
			return misplaced(g.volunteer, func(d *op.Draft) { d.Partition = "a" })
		}},
		{"a fork", valid, func(g *group) op.Verified {
			g.lead.Seq = 0
			return g.lead.Next(op.Merge{})
		}},
		{"another's grant", "belongs to key", func(g *group) op.Verified { return with(g.volunteer, g.lead.Uses...).Next(op.Merge{}) }},
		{"a place beyond the grants made", "made no grant", func(g *group) op.Verified {
			g.volunteer.Uses[0].Index = 1
			return g.volunteer.Next(op.Merge{})
		}},
		{"a grant in a merge", "made no grant", func(g *group) op.Verified {
			return with(g.volunteer, ledgertest.Ref(g.add(g.lead.Next(op.Merge{})), 0)).Next(op.Merge{})
		}},
		{"the founders' grant, by another", "founders' signatures", func(g *group) op.Verified { return with(g.lead, g.founder.Uses...).Next(op.Merge{}) }},
		{"a grant revoked in its past", valid, func(g *group) op.Verified {
			return g.volunteer.Next(op.Merge{}, g.add(g.lead.Revoke(g.volunteer)))
		}},
		{"a grant revoked far back in its past", valid, func(g *group) op.Verified {
			g.add(g.lead.Revoke(g.volunteer))
			return g.volunteer.Next(op.Merge{}, g.add(g.founder.Next(op.Merge{}, g.add(g.lead.Next(op.Merge{})))))
		}},
		{"a grant cancelled in its past", valid, func(g *group) op.Verified {
			return g.volunteer.Next(op.Merge{}, g.add(g.founder.Revoke(g.lead)))
		}},
		{"a grant revoked concurrently", valid, func(g *group) op.Verified {
			g.add(g.lead.Revoke(g.volunteer))
			return g.volunteer.Next(op.Merge{}, g.add(g.founder.Revoke(g.enrol(g.founder, "other", "lead", "b"))))
		}},
		{"a revocation withdrawn in its past", valid, func(g *group) op.Verified {
			return g.volunteer.Next(op.Merge{}, g.add(g.coordinator.Next(withdraw(g.add(g.lead.Revoke(g.volunteer))))))
		}},
		{"a revocation withdrawn concurrently", valid, func(g *group) op.Verified {
			r := g.add(g.lead.Revoke(g.volunteer))
			g.add(g.lead.Next(withdraw(r)))
			return g.volunteer.Next(op.Merge{}, r)
		}},
		{"granting an equal role", "not above", func(g *group) op.Verified { return g.lead.Next(grant("x", "lead", "a")) }},
		{"granting founder", "not above", func(g *group) op.Verified { return g.founder.Next(grant("x", "founder", "*")) }},
		{"granting a sibling role", "not above", func(g *group) op.Verified { return g.volunteer.Next(grant("x", "observer", "a")) }},
		{"granting in another scope", "in scope", func(g *group) op.Verified { return g.lead.Next(grant("x", "volunteer", "b")) }},
		{"granting every scope", "in scope", func(g *group) op.Verified { return g.lead.Next(grant("x", "volunteer", "*")) }},
		{"granting an unknown role", "no role", func(g *group) op.Verified { return g.lead.Next(grant("x", "cook", "a")) }},
		{"granting a role made concurrently", "no role", func(g *group) op.Verified {
			g.add(g.founder.Next(op.Schema{Text: "CREATE ROLE cook GRANTED BY lead;"}))
			return g.lead.Next(grant("x", "cook", "a"))
		}},
		{"granting to a key of small order", "Ed25519", func(g *group) op.Verified {
			return g.lead.Next(op.Grants{{Key: op.Key{1}, Role: "volunteer", Scope: "a"}})
		}},
		{"revoking a superior", "not above", func(g *group) op.Verified { return g.coordinator.Revoke(g.lead) }},
		{"revoking its own grant", "not above", func(g *group) op.Verified { return g.lead.Revoke(g.lead) }},
		{"revoking the founders", "not above", func(g *group) op.Verified { return g.founder.Revoke(g.founder) }},
		{"revoking in another scope", "in scope", func(g *group) op.Verified { return g.lead.Revoke(g.enrol(g.founder, "x", "volunteer", "b")) }},
		{"a revocation that would cancel itself", "not above", func(g *group) op.Verified {
			low := g.enrol(g.lead, "coordinator", "volunteer", "a")
			return with(g.coordinator, low.Uses...).Revoke(low)
		}},
		{"rank from one grant and scope from another", "not above", func(g *group) op.Verified {
			wide := g.enrol(g.founder, "lead", "volunteer", "*")
			return with(g.lead, wide.Uses...).Next(grant("x", "coordinator", "b"))
		}},
		{"a cut by another key", "another key", func(g *group) op.Verified { return g.lead.Revoke(g.volunteer, g.last()) }},
		{"withdrawing what is no revocation", "not a revocation", func(g *group) op.Verified { return g.founder.Next(withdraw(g.last())) }},
		{"withdrawing an equal's revocation", "not above", func(g *group) op.Verified {
			return g.coordinator.Next(withdraw(g.add(g.lead.Revoke(g.enrol(g.lead, "x", "coordinator", "a")))))
		}},
		{"a schema change by a lead", "founders' grant", func(g *group) op.Verified { return g.lead.Next(op.Schema{Text: tighten(1)}) }},
		{"a schema change that could be cancelled", "and no other", func(g *group) op.Verified {
			return with(g.founder, g.enrol(g.lead, "founder", "volunteer", "a").Uses...).Next(op.Schema{Text: tighten(1)})
		}},
		{"a schema that does not compile", "line 1", func(g *group) op.Verified { return g.founder.Next(op.Schema{Text: "DROP TABLE tasks;"}) }},
		{"a policy replaced in its past", "forbidden", func(g *group) op.Verified {
			return g.volunteer.Next(report("a", "s", 11), g.add(g.founder.Next(op.Schema{Text: tighten(10)})))
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			g := newGroup()
			v := c.build(g)
			_, err := g.replica(t).Submit(v)
			if c.reason == valid && err != nil || c.reason != valid && !(errors.Is(err, ledger.ErrInvalid) && strings.Contains(err.Error(), c.reason)) {
				t.Fatalf("got %v, want %q", err, c.reason)
			}
		})
	}
}

func TestGenesis(t *testing.T) {
	founder := signer("founder")
	genesis := ledgertest.Genesis(examples.Flood, 1, founder)
	for name, v := range map[string]op.Verified{
		"bad schema":  ledgertest.Genesis("CREATE", 1, founder),
		"bad founder": must(founder.Sign(op.Draft{Seq: 1, Body: op.Genesis{Founders: []op.Key{{1}}, Threshold: 1, Schema: examples.Flood}})),
		"co-signed":   must(signer("other").Cosign(genesis)),
	} {
		if _, err := ledgertest.New(t).Submit(v); !errors.Is(err, ledger.ErrInvalid) {
			t.Errorf("%s: %v", name, err)
		}
	}

	r := ledgertest.New(t)
	_, err := r.Write(founder, 1, op.Merge{})
	wantErr(t, err, ledger.ErrNoDatabase)
	_, err = must(ledger.Open(r.Log(), op.ID{1})).Submit(genesis)
	wantErr(t, err, ledger.ErrInvalid)

	r.Stage(ledgertest.Genesis(examples.Flood, 1, signer("other")))
	r.Abort()
	r.Do(founder, genesis.Op().Body)
	if r.DB() != r.Log().ID(1) || !r.Access(founder.Key()).Member || r.Access(signer("other").Key()).Member {
		t.Fatal("the genesis that was aborted left a trace")
	}
	if _, err := ledger.Open(r.Log(), op.ID{1}); err == nil {
		t.Fatal("opened the log of another database")
	}
}

func TestFoundersTwoOfThree(t *testing.T) {
	a, b, c := signer("a"), signer("b"), signer("c")
	r := ledgertest.New(t, ledgertest.Genesis(examples.Flood, 2, a, b, c))
	body := grant("lead", "lead", "a")
	_, err := r.Write(a, 1, body)
	wantErr(t, err, author.ErrQuorum, schema.ErrForbidden)
	_, err = r.Propose(signer("once"), 1, grant("lead", "founder", "*"))
	wantErr(t, err, schema.ErrForbidden)

	proposal := must(r.Propose(signer("once"), 1, body))
	one := must(b.Cosign(proposal))
	two := must(c.Cosign(one))
	// None of these may be held against the id, which the good copy shares.
	for _, copy := range []op.Verified{proposal, one, must(signer("stranger").Cosign(one)), must(signer("stranger").Cosign(two))} {
		_, err := r.Submit(copy)
		wantErr(t, err, ledger.ErrInvalid, op.ErrSignature)
		if r.Wanted(copy.Op()) {
			t.Fatal("a copy with the wrong signers has standing")
		}
	}
	if have, need := r.FoundersFor(one.Op()).Approvals(one.Op()), r.FoundersFor(one.Op()).Threshold; have != 1 || need != 2 {
		t.Fatalf("%d of %d approvals", have, need)
	}
	r.Add(two)
	if !r.Access(signer("lead").Key()).Member || !r.Access(c.Key()).Member || r.Access(signer("once").Key()).Member {
		t.Fatal("the members are the lead and the founders")
	}
	_, err = r.Propose(signer("once"), 1, body)
	wantErr(t, err, schema.ErrConstraint)

	// A founder who is the author counts as one signer.
	r.Add(must(b.Cosign(ledgertest.Founder(a, r.Get(1)).Next(op.Merge{}))))

	lead := &ledgertest.Author{Signer: signer("lead"), DB: r.DB(), Uses: []op.GrantRef{ledgertest.Ref(two, 0)}}
	_, err = r.Submit(must(a.Cosign(lead.Next(op.Merge{}))))
	wantErr(t, err, ledger.ErrInvalid, op.ErrSignature)

	// A founder writes alone under an ordinary grant, and plans for them all.
	r.Accept(r.Do(lead.Signer, grant("a", "volunteer", "a")))
	work := r.Do(a, report("a", "s", 1))
	plan := must(r.PlanRevocation(a.Key(), lead.Key(), author.Keep{None: true})).Revocations
	r.Add(must(a.Cosign(must(b.Cosign(must(r.Propose(signer("twice"), 1, plan[0])))))))
	wantCancelled(t, r, r.Get(r.Pos(work)-1), work)
}

// A failed read answers with zeros. That must never pass for a verdict.
func TestFailedReadIsNoVerdict(t *testing.T) {
	g := newGroup()
	for range 200 {
		g.add(g.volunteer.Next(op.Merge{}))
	}
	old := g.lead.Next(op.Merge{}) // Unlike the top of a chain, this parent is known only to the disk.
	g.add(old)
	for range 2000 {
		g.add(g.lead.Next(op.Merge{}))
	}
	next, revocation := g.volunteer.Next(op.Merge{}, old), g.founder.Revoke(g.volunteer)
	saved := g.replica(t)
	breakDisk := func(fs *disktest.FS) {
		fs.SetHook(func(c disktest.Call) error {
			if c.Kind == disktest.Read {
				return errDisk
			}
			return nil
		})
	}

	l, fs := coldLedger(t, saved)
	parents, _ := saved.Resolve(next.Op())
	breakDisk(fs)
	if _, err := l.Check(next, parents); !errors.Is(err, errDisk) || errors.Is(err, ledger.ErrInvalid) {
		t.Fatalf("Check: %v", err)
	}

	l, fs = coldLedger(t, saved)
	must(l.Submit(revocation))
	breakDisk(fs)
	if _, err := l.Commit(1); !errors.Is(err, errDisk) || l.View().Len != saved.View().Len || l.Cancelled().Len() > 0 {
		t.Fatalf("Commit: %v", err)
	}
}

// misplaced signs an author's next merge, with a header that has been tampered with.
func misplaced(a *ledgertest.Author, tamper func(*op.Draft)) op.Verified {
	d := ledgertest.Place(op.Draft{DB: a.DB, Seq: a.Seq + 1, Prev: a.Prev, Uses: a.Uses})
	tamper(&d)
	return must(a.Sign(d))
}

func TestAnOverspendIsInvalidWhateverElseIsHeld(t *testing.T) {
	t.Parallel()
	genesis := ledgertest.Genesis(`
		CREATE ROLE coordinator GRANTED BY founder ALLOWANCE 1000000 GB;
		CREATE ROLE volunteer GRANTED BY coordinator ALLOWANCE 600000 GB;
		CREATE TABLE t (id TEXT PRIMARY KEY);`, 1, signer("founder"))
	thief, made := ledgertest.Founder(signer("founder"), genesis).Enrol(signer("thief"), "coordinator", "a")
	handOn := grant("puppet", "volunteer", "a")
	var others []op.Verified
	for i := range int64(30_744) { // With one more, these cost a little over 2^64 bytes.
		branch := *thief
		branch.Time = 1 + i
		others = append(others, branch.Next(handOn))
	}
	r := ledgertest.New(t, genesis, made, thief.Next(handOn))
	r.Add(others...)
	overspend := thief.Next(handOn)
	for range 2 {
		_, err := r.Submit(overspend)
		wantErr(t, err, ledger.ErrInvalid, ledger.ErrAllowanceSpent)
		r.Restart()
	}
}
