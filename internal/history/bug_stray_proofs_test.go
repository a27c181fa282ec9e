package history

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// Two stolen keys for every group, with different sponsors, vouch for each other's proofs in invented groups.
// The accused is an observer, whose allowance of 256 KB would pay for fewer than 400 proofs.
func TestBugTwoKeysStoreProofsInInventedGroups(t *testing.T) {
	knownbug.Expect(t, "stray-proofs-unbounded")
	r := newRovers(t)
	accomplice, granted := r.founder.Enrol(ledgertest.Signer("accomplice"), "observer", "*")
	r.Appending(func() { r.admit(granted) })
	if err := r.save(); err != nil {
		t.Fatal(err)
	}
	if taken := r.offerProofs(1000, r.puppet, accomplice.Key()); taken == 1000 {
		t.Errorf("all %d proofs are stored, outside either key's allowance", taken)
	}
}
