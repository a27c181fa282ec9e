package tidewatch_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
)

// A county is a database with the groups north and south, each with a task, and its founder's replica.
type county struct {
	t   *testing.T
	id  tidewatch.ID
	hub *tidewatch.DB
}

func newCounty(t *testing.T) *county {
	t.Parallel()
	dir := t.TempDir()
	c := &county{t: t, id: must(tidewatch.Init(dir, examples.FloodGroups))}
	c.hub = c.open(dir, tidewatch.Options{})
	must(c.hub.Exec(t.Context(), `INSERT INTO shelters VALUES ('north', 'gym', 'Gym', 50, 1, 100, 'open')`))
	for _, group := range []string{"north", "south"} {
		c.grant(must(tidewatch.DeviceKey(t.TempDir())), "coordinator", group)
		must(addTask(t, c.hub, group, "first"))
	}
	return c
}

func (c *county) open(dir string, o tidewatch.Options) *tidewatch.DB {
	o.DB, o.Listen, o.NoDiscovery = c.id, []string{"127.0.0.1:0"}, true
	db := must(tidewatch.Open(dir, o))
	c.t.Cleanup(func() { db.Close() })
	return db
}

func (c *county) grant(key tidewatch.Key, role, scope string) {
	must(c.hub.Grant(c.t.Context(), tidewatch.Grant{Key: key, Role: role, Scope: scope}))
}

// enrol starts a device that is linked to the hub, and returns it and its folder once it is synced.
func (c *county) enrol(role, scope string, follow ...string) (*tidewatch.DB, string) {
	dir := c.t.TempDir()
	c.grant(must(tidewatch.DeviceKey(dir)), role, scope)
	db := c.open(dir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs, Follow: follow})
	eventually(c.t, "the device is synced", func() bool { return must(db.Status()).Synced })
	return db, dir
}

func addTask(t *testing.T, db *tidewatch.DB, group, id string) (tidewatch.Result, error) {
	return db.Exec(t.Context(), `INSERT INTO tasks (org, id, title, shelter_org, shelter) VALUES (?, ?, 'Sandbags', 'north', 'gym')`, group, id)
}

func tasksOf(t *testing.T, db *tidewatch.DB) tidewatch.Rows {
	return must(db.Read(t.Context(), tidewatch.Query{SQL: `SELECT org, count(*) FROM tasks GROUP BY org`, Stale: true}))
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("it never came about that %s", what)
		}
	}
}

func TestAPhoneHoldsOnlyItsOwnGroup(t *testing.T) {
	c := newCounty(t)
	phone, _ := c.enrol("volunteer", "south")
	rows := tasksOf(t, phone)
	wantRows(t, `[["south" 1]]`, rows)
	if !slices.Equal(rows.Groups, []string{"south"}) || len(rows.UnsyncedGroups) > 0 || !rows.Synced {
		t.Errorf("the answer is said to cover %+v", rows)
	}
	ours, theirs := must(phone.Status()).Partitions, must(c.hub.Status()).Partitions
	if len(ours) != 2 || len(theirs) != 3 || ours[0].Group != nil || *ours[1].Group != "south" {
		t.Fatalf("the phone follows %+v, and the hub %+v", ours, theirs)
	}
	for i, p := range []tidewatch.Partition{theirs[0], theirs[2]} {
		if ours[i].StateHash != p.StateHash || ours[i].Position != p.Position || !ours[i].Synced {
			t.Errorf("the phone has %+v where the hub has %+v", ours[i], p)
		}
	}

	// A file is no way round.
	var file bytes.Buffer
	must(0, c.hub.Export(t.Context(), &file, tidewatch.Holdings{}))
	phone.Import(t.Context(), &file, 0, nil)
	wantRows(t, `[["south" 1]]`, tasksOf(t, phone))
}

func TestAGroupWithNoPeerIsNotPassedOffAsSynced(t *testing.T) {
	c := newCounty(t)
	north, _ := c.enrol("volunteer", "north")
	south, _ := c.enrol("volunteer", "south")
	must(0, south.AddPeer(must(north.Status()).Addrs[0]))
	must(0, c.hub.Close())
	eventually(t, "the root alone is synced", func() bool {
		s := must(south.Status())
		return s.Partitions[0].Synced && !s.Partitions[1].Synced
	})
	if rows := tasksOf(t, south); rows.Synced || !slices.Equal(rows.UnsyncedGroups, []string{"south"}) {
		t.Errorf("the answer is said to cover %+v", rows)
	}
}

func TestFollowingCanBeNarrowed(t *testing.T) {
	c := newCounty(t)
	laptop, _ := c.enrol("lead", "*", "north")
	wantRows(t, `[["north" 1]]`, tasksOf(t, laptop))
	must(addTask(t, laptop, "north", "second"))
	wantCode(t, tidewatch.ErrForbidden, second(addTask(t, laptop, "south", "second")))
	wantCode(t, tidewatch.ErrCrossPartition, second(c.hub.Exec(t.Context(), `UPDATE tasks SET priority = 1`)))
	wantCode(t, tidewatch.ErrBadRequest, second(tidewatch.Open(t.TempDir(), tidewatch.Options{DB: c.id, Follow: []string{"*"}})))
}

func TestFollowingStartsAndStopsWithAGrant(t *testing.T) {
	c := newCounty(t)
	phone, _ := c.enrol("volunteer", "south")
	for i := range 300 {
		must(addTask(t, c.hub, "north", fmt.Sprint(i)))
	}
	c.grant(phone.Key(), "volunteer", "north")
	eventually(t, "the phone follows both groups", func() bool {
		rows := tasksOf(t, phone)
		return len(rows.Groups) == 2 && rows.Synced
	})
	wantRows(t, `[["north" 301] ["south" 1]]`, tasksOf(t, phone))

	must(c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: phone.Key()}))
	eventually(t, "the phone follows fewer groups", func() bool { return len(tasksOf(t, phone).Groups) < 2 })
	wantRows(t, `[["north" 301] ["south" 1]]`, tasksOf(t, phone))
}
