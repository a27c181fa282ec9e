package claims_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugTwoSuperiorsWhoEachOpenAGroupGiveATaskTwice(t *testing.T) {
	knownbug.Expect(t, "confirmed-answer-changes")
	fakeclock.Test(t, func(t *testing.T) {
		w := foundTown(t, examples.Decisions, "north")
		chief := w.enrolAs(w.founder, tidewatch.Grant{Role: "lead", Scope: "*"})
		w.settle()
		w.split(chief)
		w.group = "south"
		confirmed := 0
		for _, opener := range []*device{w.founder, chief} {
			dir := t.TempDir()
			must(opener.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(dir)), Role: "decider", Scope: "south"}))
			desk := &device{dir: dir}
			w.open(desk, tidewatch.Options{})
			w.devices, w.sides[desk] = append(w.devices, desk), w.sides[opener]
			w.link(desk)
			_, _ = w.tryAppoint(opener, desk, opener, false) // A refusal would be a fix.
			if w.ask(opener, tidewatch.Call{Procedure: "claim", Group: "south", Args: args{"task": "roof"}, Wait: 20 * time.Second}) == "confirmed" {
				confirmed++
			}
		}
		if confirmed > 1 {
			t.Error("both superiors have been told that the roof is theirs")
		}
	})
}
