package tidewatch_test

import (
	"fmt"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// Two volunteers of north are each also enrolled in south, by a different coordinator, and the coordinators
// have not met. The volunteers are members of both groups, and are linked to each other.
func TestBugTwoMembersOfTwoGroupsTradeTheSecond(t *testing.T) {
	knownbug.Expect(t, "second-group-credentials")
	for name, inNorthToo := range map[string]bool{"control": false, "two groups": true} {
		t.Run(name, func(t *testing.T) {
			c := newCounty(t)
			dirs := []string{t.TempDir(), t.TempDir()}
			for _, dir := range dirs {
				if inNorthToo {
					c.grant(must(tidewatch.DeviceKey(dir)), "volunteer", "north")
				}
			}
			first, _ := c.enrol("coordinator", "*")
			other, _ := c.enrol("coordinator", "*")
			if !secondGroupSoon(30*time.Second, func() bool { return must(first.Status()).Position == must(other.Status()).Position }) {
				t.Fatal("the coordinators are not level")
			}
			must(0, c.hub.Close())

			var phones []*tidewatch.DB
			for i, coordinator := range []*tidewatch.DB{first, other} {
				must(coordinator.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(dirs[i])), Role: "volunteer", Scope: "south"}))
				phone := c.open(dirs[i], tidewatch.Options{Peers: must(coordinator.Status()).Addrs})
				must(0, phone.Ready(t.Context()))
				must(0, coordinator.Close())
				must(phone.Exec(t.Context(), `INSERT INTO supplies (org, shelter_org, shelter, item) VALUES ('south', 'north', 'gym', ?)`, fmt.Sprint(i)))
				phones = append(phones, phone)
			}

			must(0, phones[0].AddPeer(must(phones[1].Status()).Addrs[0]))
			items := func(db *tidewatch.DB) tidewatch.Rows {
				return must(db.Query(t.Context(), `SELECT item FROM supplies ORDER BY item`))
			}
			if !secondGroupSoon(35*time.Second, func() bool { return len(items(phones[0]).Rows) == 2 && len(items(phones[1]).Rows) == 2 }) {
				t.Errorf("two linked members of south never converge: %+v and %+v; peers %+v", items(phones[0]), items(phones[1]), must(phones[0].Status()).Peers)
			}
		})
	}
}

// secondGroupSoon reports whether something comes about within that time.
func secondGroupSoon(limit time.Duration, holds func() bool) bool {
	for deadline := time.Now().Add(limit); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
