package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The policy's ->> operator fails on the write's org, which is no JSON. Only an observer gets as far as that.
func TestBugAWriteHasOneVerdictThoughASecondPromotionMakesItsPolicyFail(t *testing.T) {
	knownbug.Expect(t, "second-promotion-splits-replicas")
	g := newGroup()
	promoter := g.enrol(g.founder, "promoter", "lead", "*")
	g.add(g.volunteer.Next(report("a", "1", 1)))
	g.add(g.founder.Next(op.Schema{Text: `DROP POLICY report ON shelters;
		CREATE OR REPLACE POLICY manage ON shelters
		USING ((has_role('observer', 'b') AND org ->> 'kind' = 'x') OR has_role('coordinator', org))`}))
	r := g.replica(t)
	r.Add(g.add(promoter.Next(grant("volunteer", "coordinator", "a"))))
	r.Add(g.add(promoter.Next(grant("volunteer", "observer", "b"))))
	before := r.Cancelled().Len()
	r.Restart()
	if after := r.Cancelled().Len(); after != before {
		t.Errorf("%d writes are cancelled before a restart, and %d after it", before, after)
	}
}
