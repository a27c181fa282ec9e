package rows_test

import (
	"reflect"
	"runtime"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/long"
)

// A database goes on working under rules 1 until its founders raise them. The tests whose names begin with
// a small letter are of causes, which only rules 1 have.
func TestUnderRulesOne(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, test := range []func(*testing.T){
		TestConcurrentDeliveriesAddUpWhateverAThiefEntered,
		TestAThiefsManyWritesToARowChangeNoCause,
		TestAWriterHearsThatARetypedRowHasLeftItsAdditionOut,
		TestConcurrentInsertsAfterADeleteAddUp,
		TestConcurrentInsertsAfterACascadeAddUpWhoeverHoldsACancelledWrite,
		TestCountersComeBackWithARetypedRow,
		TestAKeyThatAThiefMentionedFirstHidesNoRows,
		TestChildrenComeBackHoweverTheRetyperHeardOfTheDelete,
		testAForgedCauseHidesNothingAfterTheRevocation,
		TestEveryReloadedRowGetsItsOwnBack,
		TestChildrenComeBackWhicheverThiefIsRevokedFirst,
		TestATaskThatAThiefMovedGetsItsAssignmentsBack,
		TestAnHonestCascadeOutlastsAThiefsMeddling,
		TestRowsThatAThiefsRevocationRemovedComeBackWhole,
		TestARevokedThiefsClockOrdersNoLaterWrites,
		TestAnAdditionIsWhatItSaysWhateverTheCounterHolds,
		TestADeleteEndsEveryReferenceThatItsWriterHasSeen,
		TestRowsInACycleThatAThiefHidComeBackWithTheirCounts,
		TestConcurrentInsertsAfterACascadeAddUpWhoeverHoldsAThiefsLiveWrite,
		TestAnInsertAfterACascadeAddsToThatOfADeviceWhichLacksTheOldRow,
		TestConcurrentInsertsAddUpHoweverManyKeysPlantedTheRow,
		TestConcurrentInsertsKeepTheirChildrenHoweverManyAThiefPlanted,
		TestARetypedRowInheritsNoCountsThatAThiefHadCancelled,
		TestARetypedRowInheritsNoChildThatTwoThievesHadHidden,
		TestARetypedRowInheritsNoChildHoweverOftenAThiefMovedIt,
		TestAKeyWhoseOnlyInsertWasCancelledInheritsNothing,
		TestADeleteEndsAChildThatItsWriterHasNotSeen,
		TestADeleteInTheRootBuildsOnNoCancelledWork,
		TestOneTransactionMayHaveManyCauses,
		testAWriterHearsThatARevivedCascadeHasLeftItsAdditionOut,
		TestACountThatReplacedAThiefsComesBackWithARetypedRow,
		TestNoNumberOfThievesMakesARetypedRowEndADelivery,
		testAWriterHearsThatACauseHoldsOnceItsOperationHasCome,
		TestTwoThievesDeletesCrowdNoHonestCascadeOutOfACause,
		testAThiefsPaddedCauseEndsNoCountsForGood,
		TestARowThatOnlyAThiefsClockRemovedComesBackWhenRetyped,
		TestARetypedRowInheritsNothingThoughItsCascadeFollowedAThiefsClock,
		TestARowThatOnlyAThiefsClockRemovedComesBackThoughAnotherClockIsFast,
		testACauseRestsOnEachGrantThatAKeyHasUsed,
		TestNoDepthOfATreeMakesARetypedRowInherit,
		TestARowUnderAVeryLongCycleInheritsNothing,
		TestNoDepthOfATreeMakesAThiefsCascadeFinal,
		TestARowUnderAReorderedTreeInheritsNothing,
		TestARowUnderAReorderedTreeComesBackFromAThiefsCascade,
		TestReloadingATreeCostsNoMoreEachTime,
		TestARetypedRowInheritsNothingThoughAThiefHadRevivedItsParent,
		TestARowComesBackFromAThiefThoughItsParentWasMovedAsItWasRetyped,
		TestAStatementIsNeverTakenForAForeignKeysAction,
		TestAKeyThatOneTransactionVacatesAndUsesInheritsNoChild,
		TestWhatATransactionPutsBackKeepsItsCountsAndChildren,
		TestAnInsertedRowsCounterIsNettedAsAnUpdatedOnesIs,
		TestAVacatedKeyInheritsNoChildOfAnUnseenInsert,
		TestAnUpdateBeforeACascadeNeitherRevivesItsRowNorTakesAUniqueValue,
		TestARowThatOutlastsACascadeIsNotAdoptedByANewParent,
		TestWhatATriggerDoesToARowThatItsCascadeRemovesIsNotSaved,
		TestAnUpdateIsSavedThoughACascadeThenRemovesItsRow,
		TestAReferenceToAReplacedParentIsSavedThoughACascadeThenRemovesItsRow,
		TestACascadeAfterAReplaceOnlyHidesTheRow,
		TestADeletedKeyInheritsNoChildThoughEveryForeignKeyCascades,
		TestATriggersUpdateIsSavedThoughItsNextStatementCascadesOverTheRow,
		TestATriggerMayGiveANewRowItsKeyWithoutTheRightToDelete,
		TestARowThatIsEnteredAgainWithItsCascadeGetsItsCountsBackFromAThief,
		TestARowUnderAParentThatIsEnteredAgainWithItsCascadeInheritsNothing,
		TestALaterDeleteInTheTransactionEndsNoRowThatWasEnteredAgain,
		TestARowThatACascadeWouldHaveReachedButForAThiefInheritsNothing,
		TestALineThatIsSavedBackKeepsItsCountWhoeverReplacesItsOrder,
		TestALineThatIsSavedBackWithItsOrderKeepsAllAdditions,
		TestAChildThatStayedOutlastsAConcurrentInsertOfItsParent,
		TestAnInsertUnderAnOldParentIsReportedAsItCounts,
		TestDroppingAForeignKeyChangesNoCount,
		TestANewRowUnderALineThatWasSavedBackInheritsNothing,
		TestRevokingAThiefWhoReopenedAParentRestoresTheCountsUnderIt,
		TestRevokingAThiefWhoReopenedAParentRestoresTheChildrenUnderIt,
		TestAThiefsClockDoesNotOutlastItThroughAnHonestWrite,
		TestARevocationPutsHonestWritesBackInTheOrderOfTheirClocks,
		TestAWriteBeatsARevivedOneThatItsAuthorHadSeen,
		TestAWriteBeatsTheFastWritesThatACutKeeps,
		TestNoNumberOfRevokedKeysMakesARetypedRowInherit,
		TestNoNumberOfRevokedKeysMakesARetypedTaskInherit,
		TestNoNumberOfThievesDeletesMakesARetypedRowInherit,
		TestTheClocksOfManyThievesDoNotOutlastThem,
		TestAnAccompliceHangsNoThiefsClockOnAKeptWrite,
		testACauseCountsNothingOutsideAPastViewAsLive,
	} {
		name := runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name()
		t.Run(name[strings.LastIndex(name, ".")+len(".Test"):], test)
	}
}

// execOnceRaised has the founder make a write that rules 1 must refuse, and that then succeeds after the raise which the refusal names.
func (w *floodTown) execOnceRaised(sql string, args ...any) {
	w.t.Helper()
	if IsUnderRulesOne(w.t) {
		if _, err := w.hq.Exec(w.t.Context(), sql, args...); err == nil || !strings.Contains(err.Error(), "raise the database to rules 2") {
			w.t.Fatalf("got %v, want a refusal that names the raise", err)
		}
		must(w.hq.Do(w.t.Context(), tidewatch.Action{Schema: "RULES 2"}))
	}
	w.exec(w.hq, sql, args...)
}
