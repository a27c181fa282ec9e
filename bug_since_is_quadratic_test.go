package tidewatch_test

import (
	"bytes"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/opfile"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// A stolen volunteer writes a long chain, within its allowance, and then hands four branches of it to each of 300 honest
// devices, which build on them. docs/guarantees.md says that all must then store those, and docs/operating.md says to
// revoke with --since. That reads the whole trunk back from each branch, holding the lock that syncing and writes need.
func TestBugRevokeSinceReadsTheTrunkOnceForEachBranch(t *testing.T) {
	knownbug.Expect(t, "since-is-quadratic")
	const trunk, devices = 15_000, 300
	ctx, dir := t.Context(), t.TempDir()
	id := must(tidewatch.Init(dir, examples.Flood))
	db := must(tidewatch.Open(dir, tidewatch.Options{Offline: true}))
	defer db.Close()
	var grants []tidewatch.Grant
	for i := range devices + 1 {
		grants = append(grants, tidewatch.Grant{Key: ledgertest.Signer("since is quadratic", i).Key(), Role: "volunteer", Scope: "north"})
	}
	granted := must(db.Grant(ctx, grants...))
	var history, file bytes.Buffer
	must(0, db.Export(ctx, &history, tidewatch.Holdings{}))
	for r := opfile.NewReader(&history); ; {
		o, err := r.Next()
		if err != nil {
			break
		}
		ledgertest.Know(o)
	}
	author := func(i int) *ledgertest.Author {
		return &ledgertest.Author{Signer: ledgertest.Signer("since is quadratic", i), DB: id, Uses: []op.GrantRef{{Op: *granted.Op, Index: uint32(i)}}}
	}
	time.Sleep(10 * time.Millisecond)
	theft := time.Now()
	time.Sleep(10 * time.Millisecond)

	w, thief := opfile.NewWriter(&file, id), author(devices)
	for range trunk {
		must(0, w.Write(thief.Next(op.Merge{}).Op()))
	}
	for i := range devices {
		var hand []op.Verified
		for range 4 {
			thief.Time++
			branch := *thief
			hand = append(hand, branch.Next(op.Merge{}))
			must(0, w.Write(hand[len(hand)-1].Op()))
		}
		must(0, w.Write(author(i).Next(op.Merge{}, hand...).Op()))
	}
	must(0, w.Close())
	if report := must(db.Import(ctx, &file, 0, nil)); report.Imported != trunk+5*devices {
		t.Fatalf("not all was taken: %+v", report)
	}

	// longestWait is the longest that a local write takes during a dry run.
	longestWait := func(r tidewatch.Revocation) (longest time.Duration) {
		tried := make(chan error, 1)
		go func() { tried <- second(db.DryRun(ctx, tidewatch.Action{Revoke: &r})) }()
		for len(tried) == 0 {
			began := time.Now()
			must(db.Exec(ctx, `INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', hex(randomblob(8)), 'Gym', 1, 2, 3)`))
			longest = max(longest, time.Since(began))
			time.Sleep(10 * time.Millisecond)
		}
		must(0, <-tried)
		return longest
	}
	control := longestWait(tidewatch.Revocation{Key: thief.Key(), KeepNone: true})
	if since := longestWait(tidewatch.Revocation{Key: thief.Key(), Since: theft}); since > max(3*time.Second, 20*control) {
		t.Errorf("a dry run with a time held up a local write for %v, and one that keeps nothing for %v", since, control)
	}
}
