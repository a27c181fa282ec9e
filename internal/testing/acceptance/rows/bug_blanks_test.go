package rows_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugUnderRulesTwoAFirstCountClearsAnUnseenNote(t *testing.T) {
	knownbug.Expect(t, "first-count-still-wipes-note")
	noteAndCountApart(t).want(`[[4 "GAS"]]`, `SELECT people, note FROM t`)
}
