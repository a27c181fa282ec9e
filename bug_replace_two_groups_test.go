package tidewatch_test

import (
	"fmt"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A volunteer who has assignments in two groups loses the phone, and a superior replaces it.
func TestBugADeviceWithRowsInTwoGroupsCanBeReplaced(t *testing.T) {
	knownbug.Expect(t, "replace-two-groups")
	for name, groups := range map[string][]string{"control": {"north"}, "two groups": {"north", "south"}} {
		t.Run(name, func(t *testing.T) {
			c := newCounty(t)
			lost := must(tidewatch.DeviceKey(t.TempDir()))
			for _, group := range groups {
				c.grant(lost, "volunteer", group)
				must(c.hub.Exec(t.Context(), `INSERT INTO assignments (org, task, volunteer) VALUES (?, 'first', ?)`, group, lost))
			}
			_, ticket, err := c.hub.Replace(t.Context(), tidewatch.Replacement{Revocation: tidewatch.Revocation{Key: lost}})
			must(0, err)

			phone := c.open(t.TempDir(), tidewatch.Options{})
			for range 3 { // Trying again does not help.
				_, err = phone.Join(t.Context(), ticket)
			}
			if err != nil {
				t.Errorf("the new phone cannot join: %v", err)
			}
			handed := func() string {
				return fmt.Sprint(must(c.hub.Query(t.Context(), `SELECT count(*) FROM assignments WHERE volunteer = ?`, phone.Key())).Rows)
			}
			if want := fmt.Sprintf("[[%d]]", len(groups)); !replaceTwoGroupsSoon(5*time.Second, func() bool { return handed() == want }) {
				t.Errorf("it has been handed %s assignments, want %s", handed(), want)
			}
		})
	}
}

// replaceTwoGroupsSoon reports whether something comes about within that time.
func replaceTwoGroupsSoon(limit time.Duration, holds func() bool) bool {
	for deadline := time.Now().Add(limit); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
