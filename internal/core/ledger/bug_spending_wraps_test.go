package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// TestBugAnOverspendIsInvalidWhateverElseIsHeld has a key spend nearly all of a huge allowance on each
// of many branches. One more operation then overspends its own branch. That verdict must not depend
// on the other branches, which are not in its past.
func TestBugAnOverspendIsInvalidWhateverElseIsHeld(t *testing.T) {
	knownbug.Expect(t, "spending-wraps")
	const text = `
		CREATE ROLE coordinator GRANTED BY founder ALLOWANCE 1000000 GB;
		CREATE ROLE volunteer GRANTED BY coordinator ALLOWANCE 600000 GB;
		CREATE TABLE t (id TEXT PRIMARY KEY);`
	genesis := ledgertest.Genesis(text, 1, ledgertest.Signer("founder"))
	founder := ledgertest.Founder(ledgertest.Signer("founder"), genesis)
	thief, thiefGrant := founder.Enrol(ledgertest.Signer("thief"), "coordinator", "a")
	handOn := op.Grants{{Key: ledgertest.Signer("puppet").Key(), Role: "volunteer", Scope: "a"}}

	var others []op.Verified
	for i := range int64(30_744) { // With one more, these cost a little over 2^64 bytes.
		branch := *thief
		branch.Time = 1 + i
		others = append(others, branch.Next(handOn))
	}
	first := thief.Next(handOn)
	overspend := thief.Next(handOn)

	few := ledgertest.New(t, genesis, thiefGrant, first)
	_, fewErr := few.Submit(overspend)
	many := ledgertest.New(t, genesis, thiefGrant, first)
	many.Add(others...)
	_, manyErr := many.Submit(overspend)
	if fewErr == nil || manyErr == nil {
		t.Errorf("a replica without the other branches says: %v\na replica with them says: %v", fewErr, manyErr)
	}
}
