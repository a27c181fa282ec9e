package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugAWitnessOfManyRevocationsIsSilentAboutTheNext(t *testing.T) {
	knownbug.Expect(t, "crowded-witness-lets-revoked-read")
	witnessAfterAThief(t, "coordinator", "observer", 520, 0)
}
