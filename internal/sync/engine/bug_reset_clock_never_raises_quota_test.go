package engine_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// Each run has a new network, whose clock starts at the same time. Together they last twice the wait for a raise.
func TestBugAClockThatIsResetKeepsAFullQuotaFromBeingRaised(t *testing.T) {
	knownbug.Expect(t, "reset-clock-never-raises-quota")
	thief, carrier := syncnet.NewAuthor("thief").In("north"), syncnet.NewAuthor("carrier").In("north")
	var ops []op.Verified
	for range limit.ExemptLoans * 3 / 2 {
		ops = append(ops, thief.Fork().Next())
	}
	ops = append(ops, carrier.Next(ops...))
	disk := syncnet.NewHistory(syncnet.DB, syncnet.Genesis)
	disk.Cancel(thief.Key(), true)
	for ran := time.Duration(0); ran < 2*limit.LoanPatience; ran += 30 * time.Second {
		net := syncnet.New(t, syncnet.Lossless)
		net.Link(net.Add(ops...), net.Start(syncnet.NewAuthor("reader"), disk))
		net.Run(30 * time.Second)
	}
	if disk.Find(last(ops).Op().ID) == 0 {
		t.Errorf("the reader holds %d operations of %d", disk.Len(), 1+len(ops))
	}
}
