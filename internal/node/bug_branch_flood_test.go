package node

import (
	"context"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/liar"
	"tidewatch.example/tidewatch/internal/transport"
)

// This is the flood of testing/liar's bug_endless_carrier_test.go, sent to a real node over a real link. One key, whose
// allowance is 256 KB, offers the end of a chain that has no beginning. Each operation of that names three more
// branches of the same key, of 100 KB each. The documents allow such a key four allowances on a replica's disk.
func TestBugOneKeyFillsTheDiskWithBranches(t *testing.T) {
	knownbug.Expect(t, "branch-flood")
	t.Parallel()
	const allowance, branchCount, branchBytes = 256_000, 300, 100_000
	schema := strings.Replace(testSchema, "GRANTED BY founder", "GRANTED BY founder ALLOWANCE 256 KB", 1)
	fs, founder, thief := disktest.New(), op.GenerateSigner(), op.GenerateSigner()
	must(replica.Found(fs, founder, op.Genesis{Founders: []op.Key{founder.Key()}, Threshold: 1, Schema: schema}, time.Now()))
	victim := startHost(t, fs, Config{Signer: founder})
	must(victim.Do(victim.ctx(), replica.Action{Grants: []replica.Grant{{Key: thief.Key(), Role: "clerk", Scope: "*"}}}))
	pen := must(locked(victim.Node, func() (liar.Pen, error) { return liar.NewPen(thief, victim.replica.Ledger) }))

	store := liar.Store{}
	store.Add(pen.Past...)
	note := op.Rows{{Verb: op.Insert, Key: []op.Value{op.Text("x")}, Sets: []op.Set{{Column: 1, Value: op.Blob(make([]byte, branchBytes))}}}}
	branches := store.Add(liar.Branches(pen, branchCount, note)...)
	pen.Time += branchCount
	end := pen.Next(op.Merge{}) // withheld
	for ; len(branches) > 0; branches = branches[3:] {
		end = store.Add(pen.Next(op.Merge{}, liar.Parents(branches[:3]...)...))[0]
	}
	dealer := liar.NewDealer(store, 0)
	dealer.Deal(end)

	status, before := must(victim.Status()), victim.size(logFile)
	ctx, stop := context.WithTimeout(t.Context(), 15*time.Second)
	defer stop()
	must(0, liar.Run(ctx, transport.Config{Signer: thief, DB: status.DB, Peers: status.Addrs, Listen: []string{"127.0.0.1:0"}}, dealer))
	if grown := victim.size(logFile) - before; grown > 8*allowance {
		t.Errorf("the log has grown by %d bytes, which is %d allowances, and holds %d cancelled operations", grown, grown/allowance, must(victim.Status()).Cancelled)
	}
}
