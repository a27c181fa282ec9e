package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// A policy change comes into force in a group with its last mark. Only an operation that is known to
// revise verdicts has its effects worked out on a copy, so writes wait for all that this one cancels.
func TestBugTheLastMarkOfAPolicyChangeIsKnownToReviseVerdicts(t *testing.T) {
	knownbug.Expect(t, "late-mark-stalls")
	g := newPartitioned()
	marked := in("north", g.lead).Next(op.Merge{})
	g.add(g.founder.Next(op.Schema{Text: "DROP POLICY manage ON tasks", Marks: []op.Mark{marked.Op().Mark()}}))
	r := ledgertest.New(t, g.ops...)
	parents, _ := r.Resolve(marked.Op())
	if valid := must(r.Check(marked, parents)); !valid.Revises() {
		t.Error("the operation that brings the change into force is taken for an ordinary one")
	}
}
