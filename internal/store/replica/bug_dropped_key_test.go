package replica

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugDroppingAKeyHoldsTheLockForEachRowThatItRemoved(t *testing.T) {
	knownbug.Expect(t, "dropped-key-stalls-every-replica")
	few, many := withCascadedRows(t, 2000).migrate(dropKey), withCascadedRows(t, 20_000).migrate(dropKey)
	if many > 3*few {
		t.Errorf("staging allocates %d bytes for 2,000 removed rows, and %d for 20,000", few, many)
	}
}
