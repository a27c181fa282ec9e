package acceptance

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
	"tidewatch.example/tidewatch/internal/testing/ports"
)

// A County is a database with the groups north and south, each with a task, and its founder's replica.
type County struct {
	Dir string // the hub's
	T   *testing.T
	Id  tidewatch.ID
	Hub *tidewatch.DB
}

func NewCounty(t *testing.T) *County {
	return newCounty(t, func(dir string) tidewatch.ID { return must(tidewatch.Init(dir, examples.FloodGroups)) })
}

// NewOldCounty is a county under rules 1, where a volunteer's grant is made in its group.
func NewOldCounty(t *testing.T) *County {
	return newCounty(t, func(dir string) tidewatch.ID { return InitUnderRules(dir, examples.FloodGroups, 1) })
}

func newCounty(t *testing.T, found func(dir string) tidewatch.ID) *County {
	fakeclock.Parallel(t)
	dir := t.TempDir()
	c := &County{T: t, Dir: dir, Id: found(dir)}
	c.Hub = c.Open(dir, tidewatch.Options{})
	must(c.Hub.Exec(t.Context(), `INSERT INTO shelters VALUES ('north', 'gym', 'Gym', 50, 1, 100, 'open')`))
	for _, group := range []string{"north", "south"} {
		c.Grant(must(tidewatch.DeviceKey(t.TempDir())), "coordinator", group)
		must(AddTask(t, c.Hub, group, "first"))
	}
	return c
}

func (c *County) Open(dir string, o tidewatch.Options) *tidewatch.DB {
	o.DB, o.Listen, o.AnyPort, o.NoDiscovery = c.Id, ports.Listen(), true, true
	db := must(tidewatch.Open(dir, o))
	c.T.Cleanup(func() { db.Close() })
	return db
}

func (c *County) Grant(key tidewatch.Key, role, scope string) {
	must(c.Hub.Grant(c.T.Context(), tidewatch.Grant{Key: key, Role: role, Scope: scope}))
}

// Enrol starts a device that is linked to the hub, and returns it and its folder once it is synced.
func (c *County) Enrol(role, scope string, follow ...string) (*tidewatch.DB, string) {
	dir := c.T.TempDir()
	c.Grant(must(tidewatch.DeviceKey(dir)), role, scope)
	db := c.Open(dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs, Follow: follow})
	Eventually(c.T, "the device is synced", func() bool { return must(db.Status()).Synced })
	return db, dir
}

func AddTask(t *testing.T, db *tidewatch.DB, group, id string) (tidewatch.Result, error) {
	return db.Exec(t.Context(), `INSERT INTO tasks (org, id, title, shelter_org, shelter) VALUES (?, ?, 'Sandbags', 'north', 'gym')`, group, id)
}

func TasksOf(t *testing.T, db *tidewatch.DB) tidewatch.Rows {
	return must(db.Read(t.Context(), tidewatch.Query{SQL: `SELECT org, count(*) FROM tasks GROUP BY org`, Stale: true}))
}

func Eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("it never came about that %s", what)
		}
	}
}

func Follows(t *testing.T, db *tidewatch.DB, groups ...string) func() bool {
	return func() bool {
		rows := TasksOf(t, db)
		return slices.Equal(rows.Groups, groups) && rows.Synced
	}
}

// OnlyNorth starts a device again so that it no longer follows south, linked to some peers.
func OnlyNorth(c *County, db *tidewatch.DB, dir string, peers ...*tidewatch.DB) *tidewatch.DB {
	must(0, db.Close())
	db = c.Open(dir, tidewatch.Options{Follow: []string{"north"}, Offline: true})
	for _, peer := range peers {
		Link(db, peer)
	}
	return db
}

// NewTown is a county without groups.
func NewTown(t *testing.T) *County {
	fakeclock.Parallel(t)
	dir := t.TempDir()
	c := &County{T: t, Id: must(tidewatch.Init(dir, examples.Flood))}
	c.Hub = c.Open(dir, tidewatch.Options{})
	return c
}

// Spread waits until some devices have an operation.
func Spread(c *County, r tidewatch.Result, to ...*tidewatch.DB) {
	for _, db := range to {
		Eventually(c.T, "the operation has spread", func() bool { return second(db.Op(c.T.Context(), *r.Op)) == nil })
	}
}
