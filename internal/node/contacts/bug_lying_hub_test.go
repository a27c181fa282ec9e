package contacts

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugOneLyingHubHidesThatAMemberIsMissing(t *testing.T) {
	knownbug.Expect(t, "lying-hub-hides-missing-member")
	var own, honest, lying Book
	now := time.Now()
	own.Note(now, ana, ago(now, 24*time.Hour))
	honest.Note(yearAfter(now), ana, ago(yearAfter(now), 24*time.Hour))
	lying.Note(yearAfter(now), ana, ago(yearAfter(now), 0))
	ask(t, now, &own, liar, &lying)
	ask(t, now, &own, hub, &honest)
	if silence := now.Sub(time.UnixMilli(own.Latest()[ana].AtMs)); silence < time.Hour {
		t.Errorf("a member that has been gone for a day was last in touch %v ago, on one hub's word", silence.Round(time.Second))
	}
}
