package rows_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugUnderRulesTwoARowThatReturnsAddsUp(t *testing.T) {
	knownbug.Expect(t, "returning-row-adds-up")
	TestARowThatReturnsIsNotAddedToOneThatWasEnteredOffline(t)
}

func TestBugUnderRulesTwoADropThatArrivesFirstAddsAnOldCount(t *testing.T) {
	knownbug.Expect(t, "founders-drop-rejoins-old-life")
	TestADropThatArrivesBeforeItsAdjustmentsAddsNoOldCount(t)
}

func TestBugUnderRulesTwoASecondSettlementCountsTwice(t *testing.T) {
	knownbug.Expect(t, "second-settlement-counts-twice")
	TestASecondSettlementMovesNoWriteBehindThoseThatHadSeenIt(t)
}
