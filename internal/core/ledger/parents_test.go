package ledger_test

import (
	"errors"
	"fmt"
	"testing"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// Each operation names a branch of more suspended keys than there are cached searches, and each
// of those searches takes several calls. More of them are asked about in turn than keep their progress.
func TestTheParentRuleFinishesWhateverElseIsAsked(t *testing.T) {
	const keys, operations = limit.Searches + 2, limit.UnfinishedChecks + 2
	founderKey := ledgertest.Signer("founder")
	genesis := ledgertest.Genesis("CREATE ROLE member GRANTED BY founder", 1, founderKey)
	founder, ops := ledgertest.Founder(founderKey, genesis), []op.Verified{genesis}
	enrol := func(name string) *ledgertest.Author {
		author, grant := founder.Enrol(ledgertest.Signer(name), "member", "*")
		ops = append(ops, grant)
		return author
	}
	var parents []op.Verified
	for key := range keys {
		forker := enrol(fmt.Sprint("forker", key))
		for branch := range limit.KeyBranches + 1 {
			fork := *forker
			fork.Time = int64(branch)
			ops = append(ops, fork.Next(op.Merge{}))
		}
		parents = append(parents, ops[len(ops)-1])
	}
	var waiting []op.Verified
	var carriers []*ledgertest.Author
	for i := range operations {
		carriers = append(carriers, enrol(fmt.Sprint("carrier", i)))
	}
	for range limit.SearchReads {
		ops = append(ops, founder.Next(op.Merge{}))
	}
	for _, carrier := range carriers {
		waiting = append(waiting, carrier.Next(op.Merge{}, append(parents, ops[len(ops)-1])...))
	}

	r := ledgertest.New(t, ops...)
	for calls := 0; len(waiting) > 0; calls++ {
		if calls > 20*keys*operations {
			t.Fatalf("%d operations are unfinished after %d calls", len(waiting), calls)
		}
		v := waiting[0]
		waiting = waiting[1:]
		positions, _ := r.Resolve(v.Op())
		switch _, err := r.Check(v, positions); {
		case errors.Is(err, ledger.ErrUnfinished):
			waiting = append(waiting, v)
		case err != nil:
			t.Fatal(err)
		}
	}
}

// A thief can make any number of barriers with marks, and each may have to be read.
func TestTheSearchForAMarkIsDoneInParts(t *testing.T) {
	g := newPartitioned()
	forker := g.enrol(g.lead, "forker", "volunteer", "north")
	forks := branches(in("north", forker), limit.KeyBranches+1)
	g.ops = append(g.ops, forks...)
	for range 2 * limit.SearchReads {
		g.add(g.lead.Next(op.Revocation{Grants: forker.Uses, Marks: []op.Mark{{Partition: "north", Author: forker.Key(), Seq: 1}}}))
	}
	r := g.replica(t)
	carrier := in("north", g.lead).Next(op.Merge{}, forks...)
	parents, _ := r.Resolve(carrier.Op())
	_, err := r.Check(carrier, parents)
	wantErr(t, err, ledger.ErrUnfinished)
	_, err = r.CheckFully(carrier, parents)
	wantErr(t, err, schema.ErrForbidden)
}
