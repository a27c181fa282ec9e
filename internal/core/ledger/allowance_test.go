package ledger_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/model"
)

// TestPuppetsGainNothingAfterAnAllowanceIsRaised has a coordinator be stolen after the volunteers'
// allowance was raised. The thief leaves the raise out of its past, and so pays the old price for
// its puppets.
func TestPuppetsGainNothingAfterAnAllowanceIsRaised(t *testing.T) {
	genesis := ledgertest.Genesis(examples.Flood, 1, ledgertest.Signer("founder"))
	founder := ledgertest.Founder(ledgertest.Signer("founder"), genesis)
	thief, thiefGrant := founder.Enrol(ledgertest.Signer("thief"), "coordinator", "a")
	r := ledgertest.New(t, genesis, thiefGrant)
	r.Do(founder.Signer, op.Schema{Text: "ALTER ROLE volunteer ALLOWANCE 100 MB"})

	var puppets op.Grants
	for i := range 127 {
		puppets = append(puppets, op.Grant{Key: ledgertest.Signer("puppet", i).Key(), Role: "volunteer", Scope: "a"})
	}
	if _, err := r.Submit(thief.Next(puppets)); err != nil {
		return
	}
	r.Save()
	var handedOn uint64
	for g := range r.View().Grants() {
		if g.Granter == thief.Key() {
			handedOn += g.Allowance
		}
	}
	if handedOn > 512e6 {
		t.Errorf("a coordinator with 512 MB, and one branch, has given its puppets %d MB", handedOn/1e6)
	}
}

// Each observer writes until it is refused. Its first allowance is 256 KB.
func TestARaiseReachesTheGrantsThatExistOrPayForIt(t *testing.T) {
	for _, partition := range []string{schema.Root, "north"} {
		g, scope := newGroupIn(partition)
		coordinator := in(partition, g.enrol(g.lead, "second coordinator", "coordinator", scope))
		observers := map[string]*ledgertest.Author{"before": g.enrol(coordinator, "before", "observer", scope)}
		r := g.replica(t)
		raise := r.Do(g.founder.Signer, op.Schema{Text: "ALTER ROLE observer ALLOWANCE 300 KB"})
		enrol := func(by *ledgertest.Author, name string, parents ...op.Verified) {
			observer, made := by.Enrol(signer(name), "observer", scope, parents...)
			observers[name] = observer
			r.Add(made)
		}
		enrol(coordinator, "at the old price")
		enrol(g.lead, "by a key with no allowance")
		enrol(coordinator, "at the new price", raise)
		other := r.Do(g.founder.Signer, op.Schema{Text: "ALTER ROLE volunteer ALLOWANCE 5 MB"})
		r.Restart()

		m := must(model.Of(opsOf(r.Ops())))
		for name, observer := range observers {
			observer, spent := in(partition, observer), uint64(0)
			for {
				v := observer.Next(op.Merge{}, other)
				_, err := r.Submit(v)
				if modelErr := m.Add(v.Op()); (err == nil) != (modelErr == nil) {
					t.Fatalf("%s: the ledger says %v, and the model %v", name, err, modelErr)
				}
				if errors.Is(err, ledger.ErrAllowanceSpent) {
					break
				}
				spent += m.Cost(must(v, err).Op().ID)
			}
			r.Save()
			want := uint64(300_000)
			if strings.Contains(name, "old price") {
				want = 256_000
			}
			if shown := r.Roster().SpendingOf(observer.Key())[0]; spent > want || spent < want-1000 || shown.Allowance != want || shown.Grant.Allowance != want {
				t.Errorf("in %q, a grant made %s has spent %d, and shows %d; want %d", partition, name, spent, shown.Allowance, want)
			}
		}
	}
}

func opsOf(all []op.Verified) (ops []*op.Op) {
	for _, v := range all {
		ops = append(ops, v.Op())
	}
	return ops
}

func TestARaiseReachesMoreGrantsThanItCanList(t *testing.T) {
	g := newGroup()
	r := g.replica(t)
	var coordinator *ledgertest.Author
	for i := range limit.Spares + 1 {
		if i%1000 == 0 {
			coordinator = g.enrol(g.lead, fmt.Sprint("coordinator", i), "coordinator", "a")
			r.Stage(g.last())
		}
		r.Stage(coordinator.Next(op.Grants{{Key: g.volunteer.Key(), Role: "observer", Scope: "a"}}))
	}
	r.Save()
	r.Do(g.founder.Signer, op.Schema{Text: "ALTER ROLE observer ALLOWANCE 300 KB"})
	isMissed := func(g ledger.Grant) bool { return g.Role == "observer" && g.Allowance != 300_000 }
	if slices.ContainsFunc(slices.Collect(r.View().Grants()), isMissed) {
		t.Error("the raise has missed a grant")
	}
}

// A term takes a byte in an operation, and an id in every replica's tables.
func TestAnAllowancePaysForEachTermAndEachDotThatEnds(t *testing.T) {
	g, scope := newGroupUnder(1), "a"
	r := g.replica(t)
	spentOn := func(name string, ends op.Seen, cause op.Cause) uint64 {
		volunteer, made := g.lead.Enrol(signer(name), "volunteer", scope)
		key := []op.Value{op.Text(scope), op.Text(scope), op.Text("gym"), op.Text("water")}
		sets := []op.Set{{Column: 4, Add: true, Value: op.Int(1)}, {Column: 5, Value: op.Text("")}}
		v := volunteer.Next(op.Rows{{Table: 1, Verb: op.Insert, Key: key, Sets: sets, Entry: op.Again, Ends: ends, Cause: cause}})
		r.Add(made, v)
		return r.Roster().SpendingOf(volunteer.Key())[0].Spent - uint64(v.Op().BodySize())
	}
	plain := spentOn("plain", "", nil)
	ending := spentOn("ending", op.MakeSeen(op.Dot{Tag: 1, Depth: 1}, op.Dot{Tag: 2, Depth: 1}), op.Cause{make([]op.Term, 3), make([]op.Term, 5)})
	if ending-plain != 10*limit.EndingCost {
		t.Errorf("two dots and eight terms cost %d more than their bytes", ending-plain)
	}
}

func allowanceOfKey(r *ledgertest.Replica, k op.Key) uint64 {
	return r.Roster().SpendingOf(k)[0].Allowance
}

// A thief has cancelled a coordinator's work at the time of the raise, and is revoked afterwards.
func TestARaiseReachesAGrantThatComesBack(t *testing.T) {
	g := newGroup()
	thief := g.enrol(g.founder, "thief", "lead", "a")
	g.add(thief.Revoke(g.coordinator))
	r := g.replica(t)
	r.Do(g.founder.Signer, op.Schema{Text: "ALTER ROLE volunteer ALLOWANCE 8 MB"})
	revoke(t, r, g.founder.Signer, thief.Key(), author.Keep{None: true})
	if allowance := allowanceOfKey(r, g.volunteer.Key()); allowance != 8e6 {
		t.Errorf("the volunteer's allowance is %d", allowance)
	}
}

// A volunteer is enrolled while the proposal collects its signatures.
func TestAProposedRaiseWarnsOfTheGrantsThatItMisses(t *testing.T) {
	g := newGroup()
	r, raise := g.replica(t), op.Schema{Text: "ALTER ROLE volunteer ALLOWANCE 8 MB"}
	proposal := must(g.founder.Cosign(must(r.Propose(signer("one-time"), r.Now, raise))))
	if warning := must(r.Reviewer().ReviewProposal(proposal)).Warning; warning != "" {
		t.Errorf("with no grant to miss, the review says %q", warning)
	}
	r.Do(g.coordinator.Signer, grant("latecomer", "volunteer", "a"))
	review := must(r.Reviewer().ReviewProposal(proposal))
	_, warning, err := r.Reviewer().SubmitProposal(proposal, false)
	r.Save()
	if err != nil || !strings.Contains(warning, "run the statement again") || review.Warning != warning {
		t.Errorf("the review says %q, and the submission %q, %v", review.Warning, warning, err)
	}
	r.Do(g.founder.Signer, raise)
	if allowance := allowanceOfKey(r, signer("latecomer").Key()); allowance != 8e6 {
		t.Errorf("after a second raise the allowance is %d", allowance)
	}
}
