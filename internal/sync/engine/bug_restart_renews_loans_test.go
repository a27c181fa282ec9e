package engine_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// A member offers an invalid operation with many branches behind it, which is never judged. Each time
// that the reader starts, it has forgotten what that member has had it store.
func TestBugARestartRenewsALiarsQuota(t *testing.T) {
	knownbug.Expect(t, "restart-renews-loans")
	thief, carrier := syncnet.NewAuthor("thief").In("north"), syncnet.NewAuthor("carrier").In("north")
	var ops []op.Verified
	for range limit.Parents - 1 {
		ops = append(ops, thief.Fork().Next())
	}
	ops = append(ops, carrier.Next(ops...))
	disk := syncnet.NewHistory(syncnet.DB, syncnet.Genesis)
	disk.Cancel(thief.Key(), true)
	disk.Invalid = map[op.ID]bool{last(ops).Op().ID: true}
	for range 3 {
		net := syncnet.New(t, syncnet.Lossless)
		net.Link(net.Add(ops...), net.Start(syncnet.NewAuthor("reader"), disk))
		net.Run(10 * time.Second)
	}
	atMost(t, "operations stored", int(disk.Len()), limit.ExemptLoans+2)
}
