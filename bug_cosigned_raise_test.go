package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// TestBugNoBuildCosignsARulesNumberThatItLacks has one founder, of the two that it takes, draft a raise
// to a number that no build will ever have. The other founder's build must refuse to sign it.
func TestBugNoBuildCosignsARulesNumberThatItLacks(t *testing.T) {
	knownbug.Expect(t, "cosigned-raise")
	t.Parallel()
	ctx, dir := t.Context(), t.TempDir()
	other := ledgertest.Signer("cosigned raise", "founder")
	must(tidewatch.InitShared(dir, examples.Flood, []tidewatch.Key{tidewatch.Key(other.Key())}, 2))
	db := must(tidewatch.Open(dir, tidewatch.Options{Offline: true}))
	defer db.Close()

	const raise = "RULES 4294967295"
	if _, err := db.Propose(ctx, tidewatch.Action{Schema: raise}); err == nil {
		t.Fatal("this build proposes the raise itself")
	}
	sample := must(db.Propose(ctx, tidewatch.Action{Grants: []tidewatch.Grant{{Key: db.Key(), Role: "steward", Scope: "*"}}}))
	draft := must(op.Parse(sample.File)).Draft
	draft.Body = op.Schema{Text: raise}
	file := must(other.Cosign(must(op.GenerateSigner().Sign(draft)))).Op().Encode()

	signed, err := tidewatch.Cosign(dir, file)
	if err != nil {
		return
	}
	_, err = db.Submit(ctx, signed.File)
	t.Errorf("a build with rules 1 has co-signed %q; submitting it gives the error %v, and upgrade_needed is %v", raise, err, must(db.Status()).UpgradeNeeded)
}
