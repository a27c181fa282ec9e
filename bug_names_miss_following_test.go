package tidewatch_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// wantAlike compares a device with the founder's replica, which holds the same operations of its groups.
func (w *namesFollowTown) wantAlike(db *tidewatch.DB, group string) {
	w.t.Helper()
	ctx := w.t.Context()
	const names = `SELECT name FROM tidewatch_grants WHERE scope = ? AND name IS NOT NULL ORDER BY name`
	w.want(db, fmt.Sprint(must(w.hq.Query(ctx, names, group)).Rows), names, group)
	partition := func(db *tidewatch.DB) tidewatch.Partition {
		for _, p := range must(db.Status()).Partitions {
			if p.Group != nil && *p.Group == group {
				return p
			}
		}
		w.t.Fatalf("the device does not follow %s", group)
		return tidewatch.Partition{}
	}
	if ours, theirs := partition(db), partition(w.hq); ours.StateHash != theirs.StateHash {
		w.t.Errorf("with %d and %d operations of %s, the state hashes are %s and %s",
			ours.Position, theirs.Position, group, ours.StateHash.Short(), theirs.StateHash.Short())
	}
	w.wantSound(db)
}

func (w *namesFollowTown) wantSound(db *tidewatch.DB) {
	w.t.Helper()
	if report := must(db.Verify(w.t.Context(), nil)); !report.OK {
		w.t.Errorf("verify says %q", report.Problems)
	}
}

// namesFollowTheft has a stolen coordinator rename a volunteer, and perhaps revoke it too. Then the thief is revoked.
func namesFollowTheft(t *testing.T, revokes bool) {
	w, ctx := namesFollowFound(t, examples.FloodGroups), t.Context()
	thief := w.enrol("coordinator", "north")
	vera := w.enrol("volunteer", "north")
	must(w.hq.Rename(ctx, vera.Key(), "Vera Lind"))
	w.carry(w.hq, thief)
	must(thief.Rename(ctx, vera.Key(), "Chosen by the thief"))
	w.carry(thief, w.hq, vera)
	if revokes {
		must(thief.Revoke(ctx, tidewatch.Revocation{Key: vera.Key()}))
		var file bytes.Buffer
		must(0, thief.Export(ctx, &file, tidewatch.Holdings{}))
		must(vera.Import(ctx, &file, 0, nil))
		w.carry(thief, w.hq)
	}
	// The group goes on meanwhile, and the phone hears of that before it hears of the thief's revocation.
	must(w.hq.Grant(ctx, tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "volunteer", Scope: "north", Name: "Sam Okafor"}))
	var file bytes.Buffer
	must(0, w.hq.Export(ctx, &file, tidewatch.Holdings{}))
	must(vera.Import(ctx, &file, 0, nil))
	w.revoke(thief.Key())
	w.carry(w.hq, vera)
	w.wantAlike(vera, "north")
}

// namesFollowSecondGroup gives a coordinator of the north, who is linked to the hub, a place in the south as well.
func namesFollowSecondGroup(t *testing.T, named bool) {
	c, ctx := newCounty(t), t.Context()
	// More operations than one batch has lie between the name and the phone's grant.
	sam := tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "volunteer", Scope: "south"}
	if named {
		sam.Name = "Sam Okafor"
	}
	must(c.hub.Grant(ctx, sam))
	for i := range 3000 {
		must(addTask(t, c.hub, "south", fmt.Sprint(i)))
	}
	phone, _ := c.enrol("volunteer", "north")
	c.grant(phone.Key(), "volunteer", "south")
	eventually(t, "the phone has the south", func() bool { return fmt.Sprint(tasksOf(t, phone).Rows) == fmt.Sprint(tasksOf(t, c.hub).Rows) })
	(&namesFollowTown{t: t, hq: c.hub}).wantAlike(phone, "south")
}

// namesFollowNarrowed starts a hub with --follow north, and verifies it.
func namesFollowNarrowed(t *testing.T, named bool) {
	w, ctx := namesFollowFound(t, examples.FloodGroups), t.Context()
	w.enrol("coordinator", "north")
	w.enrol("coordinator", "south")
	sam := w.enrol("volunteer", "south")
	if named {
		must(w.hq.Rename(ctx, sam.Key(), "Sam Okafor"))
	}
	dir := t.TempDir()
	hub := w.open(dir)
	must(w.hq.Grant(ctx, tidewatch.Grant{Key: hub.Key(), Role: "steward", Scope: "*"}))
	w.carry(w.hq, hub)
	must(0, hub.Close())
	hub = w.open(dir, "north")
	must(0, hub.Ready(ctx))
	w.wantSound(hub)
}

func TestBugNamesComeAndGoWithTheirGroup(t *testing.T) {
	knownbug.Expect(t, "names-miss-following")
	t.Run("control: the thief only renames the volunteer", func(t *testing.T) { namesFollowTheft(t, false) })
	t.Run("the thief also revokes the volunteer", func(t *testing.T) { namesFollowTheft(t, true) })
	t.Run("control: a second group without names", func(t *testing.T) { namesFollowSecondGroup(t, false) })
	t.Run("a second group with a name", func(t *testing.T) { namesFollowSecondGroup(t, true) })
	t.Run("control: a group without names is left out", func(t *testing.T) { namesFollowNarrowed(t, false) })
	t.Run("a group with a name is left out", func(t *testing.T) { namesFollowNarrowed(t, true) })
}

// A namesFollowTown is a database whose devices are offline, and trade operations by file.
type namesFollowTown struct {
	t  *testing.T
	id tidewatch.ID
	hq *tidewatch.DB // the founder's
}

func namesFollowFound(t *testing.T, schema string) *namesFollowTown {
	t.Parallel()
	dir := t.TempDir()
	w := &namesFollowTown{t: t, id: must(tidewatch.Init(dir, schema))}
	w.hq = w.open(dir)
	return w
}

func (w *namesFollowTown) open(dir string, follow ...string) *tidewatch.DB {
	db := must(tidewatch.Open(dir, tidewatch.Options{DB: w.id, Offline: true, NoDiscovery: true, Follow: follow}))
	w.t.Cleanup(func() { db.Close() })
	return db
}

// enrol has the founder let a device in, and gives it all that the founder has.
func (w *namesFollowTown) enrol(role, scope string) *tidewatch.DB {
	db := w.open(w.t.TempDir())
	must(w.hq.Grant(w.t.Context(), tidewatch.Grant{Key: db.Key(), Role: role, Scope: scope}))
	w.carry(w.hq, db)
	return db
}

// carry gives other devices all that one has and that they may read.
func (w *namesFollowTown) carry(from *tidewatch.DB, to ...*tidewatch.DB) {
	for _, db := range to {
		var file bytes.Buffer
		must(0, from.Export(w.t.Context(), &file, tidewatch.Holdings{Key: new(db.Key())}))
		must(db.Import(w.t.Context(), &file, 0, nil))
	}
}

func (w *namesFollowTown) exec(db *tidewatch.DB, sql string, args ...any) tidewatch.Result {
	time.Sleep(2 * time.Millisecond) // so that no two writes have the same time
	return must(db.Exec(w.t.Context(), sql, args...))
}

func (w *namesFollowTown) revoke(thief tidewatch.Key) {
	must(w.hq.Revoke(w.t.Context(), tidewatch.Revocation{Key: thief, KeepNone: true}))
}

func (w *namesFollowTown) want(db *tidewatch.DB, want, sql string, args ...any) {
	w.t.Helper()
	if got := fmt.Sprint(must(db.Query(w.t.Context(), sql, args...)).Rows); got != want {
		w.t.Errorf("%s: got %s, want %s", sql, got, want)
	}
}
