package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// plantedRightStory has another group's coordinator give one grant to a volunteer of the group "a".
// That volunteer's own coordinator must still be able to top it up, and to replace it.
func plantedRightStory(t *testing.T, plant bool) {
	t.Parallel()
	ctx, dir := t.Context(), t.TempDir()
	c := &county{t: t, id: must(tidewatch.Init(dir, examples.Flood))}
	c.hub = c.open(dir, tidewatch.Options{})
	own, _ := c.enrol("coordinator", "a")
	thief, _ := c.enrol("coordinator", "b")
	volunteer := must(tidewatch.DeviceKey(t.TempDir()))
	must(own.Grant(ctx, tidewatch.Grant{Key: volunteer, Role: "volunteer", Scope: "a"}))
	if plant {
		planted := must(thief.Grant(ctx, tidewatch.Grant{Key: volunteer, Role: "observer", Scope: "b"}))
		eventually(t, "the grant has spread", func() bool { return second(own.Op(ctx, *planted.Op)) == nil })
	}
	if _, err := own.TopUp(ctx, volunteer); err != nil {
		t.Errorf("its coordinator cannot top the volunteer up: %v", err)
	}
	if _, _, err := own.Replace(ctx, tidewatch.Replacement{Revocation: tidewatch.Revocation{Key: volunteer}}); err != nil {
		t.Errorf("its coordinator cannot replace the volunteer's lost device: %v", err)
	}
}

func TestBugAPlantedGrantBlocksNoTopUpOrReplacement(t *testing.T) {
	knownbug.Expect(t, "planted-right")
	t.Run("control: nothing is planted", func(t *testing.T) { plantedRightStory(t, false) })
	t.Run("one grant in another scope", func(t *testing.T) { plantedRightStory(t, true) })
}
