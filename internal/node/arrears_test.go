package node

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
)

func TestABacklogCountsAsArrivingUntilItIsSaved(t *testing.T) {
	var u unsavedBacklogs
	u.review([]op.Key{{1}}, 5, 5)
	if u.review(nil, 9, 5); len(u.members()) != 1 {
		t.Error("the member is forgotten before its last operations are saved")
	}
	if u.review(nil, 20, 9); len(u.members()) != 0 {
		t.Error("later operations keep the member excused")
	}
}
