package tidewatch_test

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// Two volunteers of north are each enrolled in the same many groups, by coordinators who have not met since.
func TestBugTwoMembersOfManyGroupsTradeOnlySome(t *testing.T) {
	knownbug.Expect(t, "many-groups-not-traded")
	const groups = 64
	c := newCounty(t)
	dirs := []string{t.TempDir(), t.TempDir()}
	for _, dir := range dirs {
		c.grant(must(tidewatch.DeviceKey(dir)), "volunteer", "north")
	}
	for g := range groups {
		c.grant(must(tidewatch.DeviceKey(t.TempDir())), "coordinator", fmt.Sprint(g))
	}
	first, _ := c.enrol("coordinator", "*")
	other, _ := c.enrol("coordinator", "*")
	eventually(t, "the coordinators are level", func() bool { return must(first.Status()).Position == must(other.Status()).Position })
	must(0, c.hub.Close())

	tasks := func(db *tidewatch.DB) int { return len(must(db.Query(t.Context(), `SELECT id FROM tasks`)).Rows) }
	var phones []*tidewatch.DB
	for i, coordinator := range []*tidewatch.DB{first, other} {
		for g := range groups {
			must(coordinator.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(dirs[i])), Role: "volunteer", Scope: fmt.Sprint(g)}))
			must(addTask(t, coordinator, fmt.Sprint(g), fmt.Sprint(i)))
		}
		phone := c.open(dirs[i], tidewatch.Options{Peers: must(coordinator.Status()).Addrs})
		must(0, phone.Ready(t.Context()))
		eventually(t, "the phone has its groups", func() bool { return tasks(phone) == 1+groups })
		must(0, coordinator.Close())
		phones = append(phones, phone)
	}

	must(0, phones[0].AddPeer(must(phones[1].Status()).Addrs[0]))
	within(t, convergence, "two linked members converge", func() bool { return tasks(phones[0]) == 1+2*groups && tasks(phones[1]) == 1+2*groups })
}
