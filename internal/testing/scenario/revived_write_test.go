package scenario

import (
	"fmt"
	"testing"
)

const setGymNote = "%s: UPDATE sites SET note = '%s' WHERE id = 'gym'"

func (d *depot) wantGymNote(t *testing.T, want string) {
	t.Helper()
	if got := d.say("SELECT note FROM sites WHERE id = 'gym'")[0]; got != fmt.Sprintf("note=%q", want) {
		t.Errorf("the gym has %s, want %q", got, want)
	}
}

// followFastClock has Carol's cancelled writes and a later one of the founder's all follow Cora's clock. Carol's are the deeper.
func followFastClock(t *testing.T, before, meanwhile []string) *depot {
	d := openPlainDepot(t, false)
	d.say("clock cora 24h")
	d.say(setGymNote, "cora", "fast")
	d.meet("founder", "carol", "cora")
	for _, line := range before {
		d.say("%s", line)
		d.meet("founder", "carol")
	}
	d.say("cut = founder: revoke carol keep none")
	for range 8 {
		d.say(setGymNote, "carol", "earlier")
	}
	d.meet("founder", "carol")
	for _, line := range meanwhile {
		d.say("%s", line)
	}
	d.say(setGymNote, "founder", "later")
	d.say("founder: withdraw cut")
	return d
}

func TestALaterWriteBeatsARevivedOneBehindAFastClock(t *testing.T) {
	followFastClock(t, nil, nil).wantGymNote(t, "later")
	followFastClock(t, []string{fmt.Sprintf(setGymNote, "founder", "between")}, nil).wantGymNote(t, "later")

	d := followFastClock(t, nil, []string{"other = founder: revoke cora keep none"})
	d.wantGymNote(t, "later")
	d.say("founder: withdraw other")
	d.wantGymNote(t, "later")
}

func TestPassingARevivedWriteKeepsNoRevokedClock(t *testing.T) {
	d := followFastClock(t, nil, nil)
	d.say("founder: revoke cora keep none")
	d.meet("founder", "carol")
	for range 8 {
		d.say(setGymNote, "founder", "deeper")
	}
	d.say(setGymNote, "carol", "last by the clock")
	d.meet("founder", "carol")
	d.wantGymNote(t, "last by the clock")
}

func TestAWriteBeatsOneThatHasPassedARevivedWrite(t *testing.T) {
	d := followFastClock(t, nil, nil)
	d.meet("founder", "carol")
	d.say("again = founder: revoke carol keep none")
	for range 8 {
		d.say(setGymNote, "carol", "later still")
	}
	d.meet("founder", "carol")
	d.say(setGymNote, "founder", "latest")
	d.say("founder: withdraw again")
	d.wantGymNote(t, "latest")
	d.meet("founder", "carol")
	d.say(setGymNote, "carol", "last")
	d.wantGymNote(t, "last")
}

func TestAWriteBeatsARevivedOneOfTheSameMillisecond(t *testing.T) {
	d := openPlainDepot(t, false)
	d.say("clock carol 1s") // which is what each statement takes
	d.say("cut = founder: revoke carol keep none")
	for range 8 {
		d.say(setGymNote, "carol", "earlier")
	}
	d.meet("founder", "carol")
	d.say(setGymNote, "founder", "later")
	d.say("founder: withdraw cut")
	d.wantGymNote(t, "later")
}
