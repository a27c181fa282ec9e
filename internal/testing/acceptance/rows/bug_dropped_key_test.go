package rows_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugRevokingAThiefUndoesACascadeWhoseKeyWasDropped(t *testing.T) {
	knownbug.Expect(t, "dropped-key-keeps-thiefs-cascade")
	dropAfterTheft(t, "CASCADE").want(`[["sweep" "gym"]]`, selectSites)
}
