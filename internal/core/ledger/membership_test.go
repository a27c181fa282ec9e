package ledger_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/model"
)

// This saves editing the file by hand. It is off because the test would then accept any change. Set it after
// adding a case, and read the diff. It has no gain to measure. See journal/small-switches.md.
var updateVectors = flag.Bool("update", false, "rewrite docs/vectors-membership.json")

const membershipSchema = `
	CREATE ROLE coordinator GRANTED BY founder ALLOWANCE 5 MB, 700 KB IN ROOT;
	CREATE ROLE clerk GRANTED BY coordinator ALLOWANCE 10 KB, 5 KB IN ROOT;
	CREATE ROLE mentor GRANTED BY coordinator ALLOWANCE 600 KB;
	CREATE ROLE volunteer GRANTED BY mentor ALLOWANCE 400 KB;
	CREATE ROLE guest GRANTED BY coordinator ALLOWANCE 1 MB;
	CREATE TABLE notes (org TEXT PRIMARY KEY) PARTITION BY (org);`

type membershipVector struct {
	Name    string `json:"name"`
	Verdict string `json:"verdict"`
	Counter string `json:"counter,omitempty"`
	Cost    uint64 `json:"cost,omitempty"`
	Bytes   string `json:"bytes"`
}

// The ledger and the model must give each operation the verdict and the counter that is stated here, and agree on its cost.
func TestMembershipVectors(t *testing.T) {
	const ordinary, membership, invalid = "ordinary", "membership", ""
	var vectors []membershipVector
	var slow model.History
	r := ledgertest.New(t)
	spent := func(o *op.Op) (total uint64) {
		for _, use := range r.Roster().SpendingOf(o.Author) {
			total += use.Spent
		}
		return total
	}
	expect := func(name, counter string, v op.Verified) op.Verified {
		t.Helper()
		o := v.Op()
		vector := membershipVector{Name: name, Verdict: "invalid", Counter: counter, Bytes: hex.EncodeToString(o.Encode())}
		before := spent(o)
		_, err := r.Submit(v)
		r.Save()
		slowErr := slow.Add(o)
		if counter == invalid {
			if !errors.Is(err, ledger.ErrAllowanceSpent) || !errors.Is(slowErr, model.ErrInvalid) {
				t.Fatalf("%s: the ledger says %v, and the model %v", name, err, slowErr)
			}
		} else {
			if err != nil || slowErr != nil || slow.IsMembership(o.ID) != (counter == membership) {
				t.Fatalf("%s: the ledger says %v, and the model %v", name, err, slowErr)
			}
			vector.Verdict = "valid"
			if o.Author != signer("founder").Key() {
				vector.Cost = slow.Cost(o.ID)
			}
			if charged := spent(o) - before; charged != vector.Cost {
				t.Fatalf("%s: the ledger charges %d, and the model %d", name, charged, vector.Cost)
			}
		}
		vectors = append(vectors, vector)
		return v
	}
	attempt := func(name string, by *ledgertest.Author, body op.Body, parents ...op.Verified) {
		t.Helper()
		branch := *by
		expect(name, invalid, branch.Next(body, parents...))
	}

	genesis := expect("a genesis under rules 1", ordinary, ledgertest.GenesisUnder(1, membershipSchema, 1, signer("founder")))
	founder := ledgertest.Founder(signer("founder"), genesis)
	coordinator, opener := founder.Enrol(signer("coordinator"), "coordinator", "north")
	expect("the founders open north", ordinary, opener)
	rover, roving := founder.Enrol(signer("rover"), "coordinator", "*")
	expect("the founders make a coordinator for every group", ordinary, roving)
	raise := expect("the raise", ordinary, founder.Next(op.Schema{Text: schema.RaiseText(2)}))

	attempt("under rules 1 the root's allowance cannot hand on a guest's", coordinator, grant("guest", "guest", "north"))
	guest, hosted := coordinator.Enrol(signer("guest"), "guest", "north", raise)
	expect("under rules 2 the membership counter can", membership, hosted)
	attempt("a role that cannot grant cannot merge in the root", guest, op.Merge{})
	revocation := expect("a revocation of a group's role", membership, coordinator.Revoke(guest))
	expect("its withdrawal", membership, coordinator.Next(withdraw(revocation)))
	clerk, hired := coordinator.Enrol(signer("clerk"), "clerk", "north")
	expect("a grant of a role that may spend in the root", ordinary, hired)
	expect("a revocation of that role", ordinary, coordinator.Revoke(clerk))
	expect("a merge by a granter that may spend in the root", ordinary, coordinator.Next(op.Merge{}))
	attempt("a grant of both sorts at once", coordinator, append(grant("x", "clerk", "north"), grant("y", "guest", "north")...))

	mentor, promoted := coordinator.Enrol(signer("mentor"), "mentor", "north")
	expect("a role that can grant costs its allowance twice", membership, promoted)
	expect("a merge by a granter that may not spend in the root", membership, mentor.Next(op.Merge{}))
	expect("a grant by that granter", membership, mentor.Next(grant("first", "volunteer", "north")))
	attempt("a grant that overspends the membership counter", mentor, grant("second", "volunteer", "north"))
	inGroup := ledgertest.Author{Signer: mentor.Signer, DB: mentor.DB, Uses: mentor.Uses, Partition: "north"}
	expect("the same grant in the group, which has its own counter", ordinary, inGroup.Next(grant("second", "volunteer", "north")))

	attempt("a grant for a group that no parent opens", rover, grant("x", "guest", "north"), raise)
	attempt("a grant for a group that is not open", rover, grant("x", "guest", "east"), raise, opener)
	attempt("a grant for every group", rover, grant("x", "guest", "*"), raise, roving)
	expect("a grant for a group that a parent opens", membership, rover.Next(grant("x", "guest", "north"), raise, opener))
	expect("a grant that opens a group", ordinary, rover.Next(grant("y", "volunteer", "east")))

	const file = "../../../docs/vectors-membership.json"
	want := append(must(json.MarshalIndent(map[string]any{"history": vectors}, "", "  ")), '\n')
	if *updateVectors {
		must(0, os.WriteFile(file, want, 0o644))
	}
	if !bytes.Equal(bytes.ReplaceAll(must(os.ReadFile(file)), []byte("\r"), nil), want) {
		t.Errorf("%s differs; if a case has been added, run this test with -update", file)
	}
}

// A stolen coordinator spends its whole membership counter in each way that it has. journal/membership-in-the-root.md derives the bound.
func TestWhatAStolenCoordinatorCanMakeTheRootStoreIsBounded(t *testing.T) {
	const allowance, inRoot = 64_000_000, 100_000
	text := `
		CREATE ROLE coordinator GRANTED BY founder ALLOWANCE 64 MB, 100 KB IN ROOT;
		CREATE ROLE mentor GRANTED BY coordinator ALLOWANCE 8 MB;
		CREATE ROLE observer GRANTED BY mentor ALLOWANCE 1 KB;
		CREATE TABLE notes (org TEXT PRIMARY KEY) PARTITION BY (org);`
	puppets := 0
	puppet := func(role string) op.Grants {
		puppets++
		return grant(fmt.Sprint("puppet", puppets), role, "north")
	}
	// exhaust writes until the allowance refuses, and returns what was written.
	exhaust := func(r *ledgertest.Replica, by *ledgertest.Author, next func() op.Body) (written []op.Verified) {
		for {
			branch := *by
			v := branch.Next(next())
			if _, err := r.Submit(v); err != nil {
				wantErr(t, err, ledger.ErrAllowanceSpent)
				return written
			}
			*by, written = branch, append(written, v)
		}
	}
	strategies := map[string]func(*ledgertest.Replica, *ledgertest.Author){
		"one grant to an operation": func(r *ledgertest.Replica, thief *ledgertest.Author) {
			exhaust(r, thief, func() op.Body { return puppet("observer") })
		},
		"many grants to an operation": func(r *ledgertest.Replica, thief *ledgertest.Author) {
			exhaust(r, thief, func() op.Body {
				var grants op.Grants
				for range 100 {
					grants = append(grants, puppet("observer")...)
				}
				return grants
			})
		},
		"revocations with long lists": func(r *ledgertest.Replica, thief *ledgertest.Author) {
			victim := thief.Next(puppet("observer"))
			r.Stage(victim)
			padded := op.Revocation{Grants: []op.GrantRef{ledgertest.Ref(victim, 0)}}
			for i := range 1000 {
				padded.Aliases = append(padded.Aliases, op.Alias{byte(i >> 8), byte(i)})
			}
			exhaust(r, thief, func() op.Body { return padded })
		},
		"withdrawals": func(r *ledgertest.Replica, thief *ledgertest.Author) {
			victim, made := thief.Enrol(signer("victim"), "observer", "north")
			revocation := thief.Revoke(victim)
			r.Stage(made, revocation)
			exhaust(r, thief, func() op.Body { return withdraw(revocation) })
		},
		"puppets that have counters of their own": func(r *ledgertest.Replica, thief *ledgertest.Author) {
			first := puppets + 1
			for i, made := range exhaust(r, thief, func() op.Body { return puppet("mentor") }) {
				mentor := &ledgertest.Author{Signer: signer(fmt.Sprint("puppet", first+i)), DB: thief.DB, Uses: []op.GrantRef{ledgertest.Ref(made, 0)}}
				exhaust(r, mentor, func() op.Body { return op.Merge{} })
			}
		},
	}
	for name, spend := range strategies {
		genesis := ledgertest.Genesis(text, 1, signer("founder"))
		thief, made := ledgertest.Founder(signer("founder"), genesis).Enrol(signer("thief"), "coordinator", "north")
		r := ledgertest.New(t, genesis, made)
		spend(r, thief)
		exhaust(r, thief, func() op.Body { return op.Merge{} })
		r.Save()
		var stored, handedOn uint64
		for _, v := range r.Ops()[2:] {
			stored += uint64(limit.OpCost + v.Op().BodySize() + len(v.Op().Parents))
		}
		for g := range r.View().Grants() {
			if g.Granter != signer("founder").Key() {
				handedOn += g.Allowance
			}
		}
		const bound = inRoot + allowance/limit.MembershipWeight
		t.Logf("%s: %d operations, %d bytes of at most %d, and %d handed on", name, r.Log().Len()-2, stored, bound, handedOn)
		if stored > bound || stored < inRoot+bound/8 || handedOn > allowance {
			t.Errorf("%s: the root stores %d bytes, of at most %d, and %d were handed on", name, stored, bound, handedOn)
		}
	}
}

func TestACoordinatorCanRevokeEveryoneWhomItHasEnrolled(t *testing.T) {
	r := ledgertest.New(t, ledgertest.Genesis(examples.FloodGroups, 1, signer("founder")))
	r.Do(signer("founder"), grant("coordinator", "coordinator", "north"))
	enrolled := 0
	for ; ; enrolled++ {
		p, err := r.Write(signer("coordinator"), r.Now, grant(fmt.Sprint(enrolled), "volunteer", "north"))
		if err != nil {
			wantErr(t, err, ledger.ErrAllowanceSpent)
			break
		}
		r.Save()
		if partition := r.Get(p).Op().Partition; partition != schema.Root {
			t.Fatalf("a grant was made in %q", partition)
		}
		if enrolled%50 == 0 {
			r.Restart()
		}
	}
	if enrolled != 110 {
		t.Errorf("it enrolled %d", enrolled)
	}
	r.Crash()
	for g := range r.View().Grants() {
		if g.Role == "volunteer" {
			r.Do(signer("coordinator"), op.Revocation{Grants: []op.GrantRef{g.Ref}})
		}
	}
	r.Do(signer("coordinator"), op.Merge{}) // Its allowance in the root is untouched.
}

func TestAGranterForEveryGroupNamesTheGroupsOpener(t *testing.T) {
	r := ledgertest.New(t, ledgertest.Genesis(examples.FloodGroups, 1, signer("founder")))
	r.Do(signer("founder"), grant("local", "volunteer", "north"))
	r.Do(signer("founder"), grant("rover", "coordinator", "*"))
	r.Do(signer("founder"), op.Merge{})
	r.Do(signer("rover"), grant("ana", "volunteer", "north"))
	_, err := r.Write(signer("rover"), r.Now, grant("ben", "volunteer", "east"))
	wantErr(t, err, ledger.ErrAllowanceSpent) // To open a group is paid from the root's allowance.
}

func TestAGranterWhoseGrantWasMadeInAGroupGoesOnGrantingThereUntilItIsRenewed(t *testing.T) {
	r := ledgertest.New(t, ledgertest.GenesisUnder(1, membershipSchema, 1, signer("founder")))
	r.Do(signer("founder"), grant("coordinator", "coordinator", "north"))
	madeIn := func(by, name, role string) string { return r.Do(signer(by), grant(name, role, "north")).Op().Partition }
	if partition := madeIn("coordinator", "mentor", "mentor"); partition != "north" {
		t.Errorf("under rules 1, a grant was made in %q", partition)
	}
	r.Do(signer("founder"), op.Schema{Text: schema.RaiseText(2)})
	if partition := madeIn("mentor", "ana", "volunteer"); partition != "north" {
		t.Errorf("before the renewal, a grant was made in %q", partition)
	}
	r.Do(signer("founder"), grant("thief", "coordinator", "north"))
	madeIn("thief", "mentor", "mentor")
	r.Do(signer("founder"), op.Schema{Text: "ALTER ROLE mentor ALLOWANCE 1 MB"})
	if partition := madeIn("mentor", "cem", "volunteer"); partition != "north" {
		t.Errorf("with a planted grant in the root, a grant was made in %q", partition)
	}
	if renewal, next := madeIn("coordinator", "mentor", "mentor"), madeIn("mentor", "ben", "volunteer"); renewal != schema.Root || next != schema.Root {
		t.Errorf("the renewal was made in %q, and the next grant in %q", renewal, next)
	}
}

// The allowances here pay for several membership operations, and every other history begins under rules 1.
func TestRandomHistoriesOfMembership(t *testing.T) {
	text := strings.NewReplacer("90 KB{root}", "400 KB, 100 KB IN ROOT", "2 KB", "70 KB", "{partition}", " PARTITION BY (org)").Replace(tinySchema)
	reached := &census{counts: map[string]int{}}
	t.Cleanup(func() {
		t.Log(reached.counts)
		for _, kind := range []op.Kind{op.KindGrants, op.KindRevocation, op.KindWithdrawal} {
			if reached.counts[kind.String()] == 0 && *histories >= 32 && !strings.Contains(flag.Lookup("test.run").Value.String(), "/") {
				t.Errorf("the membership counter paid for no %s", kind)
			}
		}
	})
	for seed := range uint64(*histories) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			h := historyFrom(ledgertest.GenesisUnder(uint32(1+seed%2), text, 1, ledgertest.Signer(0)), rand.New(rand.NewPCG(seed, 1)))
			h.partitions, h.forking = []string{schema.Root, schema.Root, schema.Root, "a"}, 0.1
			for i := range 5 {
				h.signers = append(h.signers, ledgertest.Signer(i))
			}
			founder := ledgertest.Founder(h.signers[0], h.all[0])
			coordinator, opener := founder.Enrol(h.signers[1], "coordinator", "a")
			raise := founder.Next(op.Schema{Text: schema.RaiseText(2)})
			h.try(opener)
			h.try(raise)
			h.try(founder.Next(op.Grants{{Key: h.signers[2].Key(), Role: "coordinator", Scope: "*"}}))
			h.try(coordinator.Next(op.Grants{{Key: h.signers[3].Key(), Role: "volunteer", Scope: "a"}}, raise))
			for len(h.valid) < 90 {
				if v, ok := h.draw(); ok {
					h.try(v)
				}
			}
			for _, o := range h.valid {
				reached.when(h.IsMembership(o.ID), o.Body.Kind().String())
			}
			for _, batch := range []int{2, 20} {
				tr := trial{T: t, history: h, r: ledgertest.New(t), reached: reached, statuses: map[op.ID]authority.Status{}}
				tr.run(shuffled(h.rng, h.all), batch)
				tr.actHonestly()
			}
		})
	}
}
