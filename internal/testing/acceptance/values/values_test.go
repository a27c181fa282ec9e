package values_test

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
)

func TestSmallValuesComeWithTheirRowsAndLargeOnesOnDemand(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	author, reader := c.enrol("north", 1), c.enrol("north", 250_000)
	must(0, author.Pause())
	details, empty := author.admit("north", "ana", []byte(`{"name": "Ana"}`)), author.admit("north", "nobody", nil)
	var photos []string
	for i := range 3 {
		photos = append(photos, author.admit("north", fmt.Sprint(i), photoOf(fmt.Sprint(i), 100_000)))
	}
	if s := author.values(); s.Unshared != 5 {
		t.Errorf("offline, the author's status is %+v", s)
	}
	must(0, author.Resume())
	c.eventually("a peer has the author's values", func() bool { return author.values().Unshared == 0 })
	reader.awaitValue(details)
	reader.awaitValue(empty)

	must(0, reader.Pause())
	rows := must(reader.Read(t.Context(), tidewatch.Query{SQL: `SELECT contents(details) ->> 'name' FROM people WHERE id = 'ana'`}))
	if got := rows.Rows[0][0].Text(); got != "Ana" {
		t.Errorf("offline, the name is %q", got)
	}
	expectCode(t, "a large value offline", second(reader.GetValue(t.Context(), photos[0])), tidewatch.ErrTimeout)
	must(0, reader.Resume())
	for i, photo := range photos {
		reader.expect(photo, photoOf(fmt.Sprint(i), 100_000))
	}
	must(0, reader.EvictValue(t.Context(), photos[2]))
	if reader.has(photos[0]) || !reader.has(photos[1]) || reader.has(photos[2]) || author.values().Held != 5 {
		t.Errorf("the reader holds %+v, and the author %+v", reader.values(), author.values())
	}
	expectCode(t, "evicting an own value", author.EvictValue(t.Context(), photos[0]), tidewatch.ErrConstraint)
}

func TestMistakesAreRefused(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	d, ctx := c.enrol("north", 0), t.Context()
	handle := d.admit("north", "ana", []byte("Ana"))
	const insert = `INSERT INTO people (org, id, details) VALUES ('north', 'ben', ?)`
	expectCode(t, "too large a value", second(d.PutValue(ctx, "north", make([]byte, tidewatch.MaxValueBytes+1))), tidewatch.ErrTooLarge)
	expectCode(t, "another group's value", second(d.PutValue(ctx, "south", nil)), tidewatch.ErrBadRequest)
	expectCode(t, "data in place of a handle", second(d.Exec(ctx, insert, "Ben has asthma")), tidewatch.ErrConstraint)
	expectCode(t, "a value stored without its group", second(d.Exec(ctx, insert, d.put("", nil))), tidewatch.ErrConstraint)
	expectCode(t, "copying a value into the log", second(d.Exec(ctx, `UPDATE people SET bed = contents(details)`)), tidewatch.ErrSyntax)
	expectCode(t, "no handle", second(d.GetValue(ctx, "../key")), tidewatch.ErrBadRequest)
	expectCode(t, "an unknown handle", second(d.GetValue(ctx, handle+"0")), tidewatch.ErrNotFound)

	plain := acceptance.Found(t, acceptance.Pantry)
	expectCode(t, "a value with no column for it", second(plain.PutValue(ctx, "", nil)), tidewatch.ErrBadRequest)
	if s := must(plain.Status()); s.Values != nil {
		t.Errorf("a database with no erasable column keeps values: %+v", s.Values)
	}
}

func TestALiveQueryRunsAgainWhenAValueComes(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	reader := c.enrol("north", 0)
	handle := c.hub.admit("north", "ana", []byte("Ana"))
	reader.awaitValue(handle)
	must(0, reader.Close())
	must(0, os.Remove(reader.fileOf(handle)))
	reader.restart(tidewatch.Options{Offline: true})
	var answers []string
	for update, err := range reader.Subscribe(t.Context(), tidewatch.Query{SQL: `SELECT ifnull(contents(details), 'none') FROM people WHERE id = 'ana'`}) {
		if !must(update, err).Reset && len(update.Added) == 0 {
			continue // The reader has become synced.
		}
		if answers = append(answers, update.Answer.Rows[0][0].Text()); len(answers) == 2 {
			break
		}
		acceptance.Link(reader.DB, c.Hub)
	}
	if fmt.Sprint(answers) != "[none Ana]" {
		t.Errorf("the answers were %v", answers)
	}
}

func TestAThiefCanNeitherFillADiskNorCrowdOutOthers(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{QuotaBytes: 1 << 20})
	thief, honest := c.enrol("north", 1), c.enrol("north", 1)
	expectCode(t, "a value beyond the quota", second(thief.PutValue(t.Context(), "north", make([]byte, 2<<20))), tidewatch.ErrAllowanceSpent)
	thief.restart(tidewatch.Options{Offline: true, Values: tidewatch.ValueOptions{QuotaBytes: 1 << 30}})
	for i := range 10 {
		thief.admit("north", fmt.Sprint(i), make([]byte, 300_000))
	}
	acceptance.Link(thief.DB, c.Hub)
	c.eventually("the hub has what the quota allows", func() bool { s := c.hub.values(); return s.Held == 3 && s.OverQuota == 7 })

	// Values that wait to be erased still count.
	thief.exec(`DELETE FROM people WHERE id < '5'`)
	last := thief.admit("north", "last", make([]byte, 300_000))
	c.eventually("the hub has the last row", func() bool { return second(c.hub.ValueInfo(t.Context(), last)) == nil })
	expectCode(t, "asking for a value beyond the quota", second(c.hub.GetValue(t.Context(), last)), tidewatch.ErrAllowanceSpent)
	c.hub.awaitValue(honest.admit("north", "ana", make([]byte, 900_000)))
	if s := c.hub.values(); s.Held != 4 {
		t.Errorf("the hub holds %+v", s)
	}
}

func TestABackupCarriesValuesAndMendsDamage(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	hub, photo := c.hub, photoOf("roof", 200_000)
	north, south := hub.admit("north", "ana", photo), hub.admit("south", "ben", []byte("Ben has asthma"))
	spare := acceptance.OpenOffline(t, t.TempDir())
	c.Grant(spare.Key(), "volunteer", "*")
	var backup bytes.Buffer
	must(0, hub.Export(t.Context(), &backup, tidewatch.Holdings{}))

	expectCode(t, "a cut backup", second(spare.Import(t.Context(), bytes.NewReader(backup.Bytes()[:backup.Len()-100_000]), 0, nil)), tidewatch.ErrBadRequest)
	expectCode(t, "a damaged backup", second(spare.Import(t.Context(), bytes.NewReader(bytes.Replace(backup.Bytes(), []byte("roofroof"), []byte("roofr00f"), 1)), 0, nil)), tidewatch.ErrBadRequest)
	must(spare.Import(t.Context(), bytes.NewReader(backup.Bytes()), 0, nil))
	if !bytes.Equal(must(spare.GetValue(t.Context(), north)), photo) || must(spare.Verify(t.Context(), nil)).Values != 2 {
		t.Error("the restored replica lacks a value")
	}

	stored := must(os.ReadFile(hub.fileOf(north)))
	stored[150_000]++
	must(0, os.WriteFile(hub.fileOf(north), stored, 0o600))
	for range 2 {
		if report := must(hub.Verify(t.Context(), nil)); report.OK || report.Values != 1 {
			t.Errorf("with a damaged value, the report is %+v", report)
		}
	}
	if report := must(hub.Import(t.Context(), &backup, 0, nil)); report.Values != 1 || !must(hub.Verify(t.Context(), nil)).OK {
		t.Errorf("the backup did not mend the value: %+v", report)
	}

	// A file for one device has only the values of its groups.
	reader := c.enrol("north", 0)
	var file bytes.Buffer
	must(0, hub.Export(t.Context(), &file, tidewatch.Holdings{Key: new(reader.Key())}))
	if !bytes.Contains(file.Bytes(), photo) || bytes.Contains(file.Bytes(), []byte("asthma")) || bytes.Contains(file.Bytes(), []byte(south)) {
		t.Error("the file for a reader of north has the wrong values")
	}
}

func TestADeviceThatLeavesAGroupHandsItsValuesOver(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	author, leaver := c.enrol("south", 0), c.enrol("*", 0)
	own, others := leaver.admit("south", "ana", []byte("Ana")), author.admit("south", "ben", photoOf("Ben", 100_000))
	leaver.awaitValue(others)
	c.hub.awaitValue(own)
	must(0, author.Close())
	must(0, c.hub.Close())
	must(0, os.Remove(c.hub.fileOf(others))) // The leaver now has the only copy in reach.
	leaver.restart(tidewatch.Options{Follow: []string{"north"}, Offline: true, Values: quickly})
	c.hub.restart(tidewatch.Options{Offline: true})
	if leaver.values().Held != 2 {
		t.Fatal("a value was deleted before it was handed over")
	}
	acceptance.Link(leaver.DB, c.hub.DB)
	c.hub.awaitValue(others)
	if leaver.outwait(); !leaver.has(others) || !leaver.has(own) {
		t.Fatal("the leaver has deleted a live row's value by itself")
	}
	if released := must(leaver.ReleaseValues(t.Context(), tidewatch.HandOver{})); released.Released != 2 || leaver.values().Held != 0 {
		t.Errorf("the release gives %+v", released)
	}
	if !c.hub.has(others) || !c.hub.has(own) {
		t.Error("a value was lost")
	}
}

func TestARevokedDeviceStillHandsOverTheValuesOfItsLiveRows(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{CacheBytes: 1 << 20})
	leaver, photo := c.enrol("north", 0), photoOf("roof", 99_000)
	handle := leaver.admit("north", "ana", photo)
	c.eventually("the hub has the row", func() bool { return second(c.hub.ValueInfo(t.Context(), handle)) == nil })
	acceptance.Await(t, leaver.DB, must(c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: leaver.Key(), KeepAll: true, AbandonValues: true})))
	c.hub.expect(handle, photo)
}
