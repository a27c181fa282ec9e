package groups_test

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

func metric(db *tidewatch.DB, name string) float64 {
	for _, m := range db.Metrics() {
		if m.Name == name {
			return m.Value
		}
	}
	return -1
}

// The phone does not listen, so nobody can call it. It needs discovery, and so the real clock.
func TestAPhoneThatNobodyCanCallHasAllButOneHubStandBy(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	id := must(tidewatch.Init(dir, examples.FloodGroups))
	open := func(dir string, o tidewatch.Options) *tidewatch.DB {
		o.DB = id
		db := must(tidewatch.Open(dir, o))
		t.Cleanup(func() { db.Close() })
		return db
	}
	first := open(dir, tidewatch.Options{Listen: []string{"127.0.0.1:0"}})
	must(first.Exec(t.Context(), `INSERT INTO shelters VALUES ('north', 'gym', 'Gym', 50, 1, 100, 'open')`))
	enrol := func(scope string, listen ...string) *tidewatch.DB {
		dir := t.TempDir()
		must(first.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(dir)), Role: "coordinator", Scope: scope}))
		return open(dir, tidewatch.Options{Listen: listen, Peers: must(first.Status()).Addrs})
	}
	enrol("*", "127.0.0.1:0")
	phone := enrol("north")

	var last tidewatch.Result
	written := 0
	Eventually(t, "one of the phone's two hubs stands by", func() bool {
		written++
		last = must(AddTask(t, first, "north", fmt.Sprint(written)))
		return metric(phone, "sync_standby_links") == 1
	})
	Await(t, phone, last)
}
