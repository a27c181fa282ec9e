package engine_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// storedBehindALie has a member offer an invalid operation that names a thousand branches of a
// revoked key, and returns how many operations its peer holds after that time.
func storedBehindALie(t *testing.T, body op.Body, length time.Duration) int {
	thief, carrier := syncnet.NewAuthor("thief").In("north"), syncnet.NewAuthor("carrier").In("north")
	thief.Body = body
	var ops []op.Verified
	for range limit.Parents - 1 {
		ops = append(ops, thief.Fork().Next())
	}
	ops = append(ops, carrier.Next(ops...))
	net := syncnet.New(t, syncnet.Lossless)
	reader, liar := net.Add(), net.Add(ops...)
	liar.Tamper = func(_ *replica, m wire.Message) []wire.Message { return []wire.Message{m} }
	reader.Cancel(thief.Key(), true)
	reader.Invalid[last(ops).Op().ID] = true
	net.Link(reader, liar)
	net.Run(length)
	return int(reader.Len())
}

func TestBugALiarThatWaitsGetsItsQuotaAgain(t *testing.T) {
	knownbug.Expect(t, "liars-quota-grows")
	atMost(t, "operations stored", storedBehindALie(t, nil, 2*limit.LoanPatience), limit.ExemptLoans+2)
}

func TestBugBranchesThatMakeGrantsCountAgainstNoQuota(t *testing.T) {
	knownbug.Expect(t, "liars-quota-grows")
	grants := op.Grants{{Key: syncnet.NewAuthor("puppet").Key(), Role: "any", Scope: "north"}}
	atMost(t, "operations stored", storedBehindALie(t, grants, 10*time.Second), limit.ExemptLoans+2)
}
