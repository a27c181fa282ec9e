package values_test

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
)

// These tests carry values in files.

func (d *device) export(except tidewatch.Holdings) []byte {
	var file bytes.Buffer
	must(0, d.Export(d.camp.T.Context(), &file, except))
	return file.Bytes()
}

func (d *device) backUp() []byte { return d.export(tidewatch.Holdings{}) }

func (d *device) take(file []byte) (tidewatch.ImportReport, error) {
	return d.Import(d.camp.T.Context(), bytes.NewReader(file), 0, nil)
}

// loseDisk starts the device in a new folder that has only its key.
func (d *device) loseDisk() {
	must(0, d.Close())
	key := must(os.ReadFile(filepath.Join(d.dir, "key")))
	d.dir = d.camp.T.TempDir()
	must(0, os.WriteFile(filepath.Join(d.dir, "key"), key, 0o600))
	d.DB = d.camp.Open(d.dir, tidewatch.Options{Offline: true})
}

func TestARestoreBringsBackTheValuesOfRowsThatWereJustDeleted(t *testing.T) {
	hub := newCamp(t, tidewatch.ValueOptions{}).hub
	handle := hub.admit("north", "ana", []byte("Ana"))
	hub.exec(`DELETE FROM people WHERE id = 'ana'`)
	backup := hub.backUp()
	hub.loseDisk()
	if report := must(hub.take(backup)); !hub.has(handle) {
		t.Errorf("the value is not back: %+v", report)
	}
}

func TestARestoreAfterADropBringsBackTheDevicesOwnValues(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{CacheBytes: 1 << 20})
	d, photo := c.enrol("*", 0), photoOf("roof", 99_000)
	handle := d.admit("south", "ana", photo)
	c.eventually("the hub has the row", func() bool { return second(c.hub.ValueInfo(t.Context(), handle)) == nil })
	narrowed := tidewatch.Options{Follow: []string{"north"}, Peers: must(c.hub.Status()).Addrs, Values: quickly}
	d.restart(narrowed)
	c.eventually("the group is dropped", func() bool { return d.DropGroup(t.Context(), "south") == nil })
	must(0, d.Ready(t.Context()))
	backup := d.backUp()
	d.loseDisk()
	must(d.take(backup))
	d.restart(narrowed)
	must(0, d.Ready(t.Context()))
	if d.outwait(); !d.has(handle) {
		t.Fatal("the only copy is gone")
	}
	c.hub.expect(handle, photo)
}

func TestAFileBringsTheValuesOfCancelledWrites(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	leaver := c.enrol("north", 0)
	must(0, leaver.Pause())
	handle := leaver.admit("north", "ana", []byte("Ana"))
	must(c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: leaver.Key(), KeepAll: true}))
	must(leaver.take(c.hub.export(must(leaver.Holdings()))))
	if report := must(c.hub.take(leaver.export(must(c.hub.Holdings())))); !c.hub.has(handle) {
		t.Errorf("the value has not come: %+v", report)
	}
}

func TestAQuotaKeepsNothingOutOfARestoreAndFailsAnyOtherImport(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	other, small := c.enrol("north", 0), tidewatch.Options{Offline: true, Values: tidewatch.ValueOptions{QuotaBytes: 250_000}}
	other.restart(small)
	for i := range 3 {
		c.hub.admit("north", fmt.Sprint(i), make([]byte, 100_000))
	}
	backup := c.hub.backUp()
	expectCode(t, "an import beyond the quota", second(other.take(backup)), tidewatch.ErrAllowanceSpent)
	c.hub.loseDisk()
	c.hub.restart(small)
	if report := must(c.hub.take(backup)); report.Values != 3 {
		t.Errorf("the restore gave %+v", report)
	}
}

func TestAFileWithValuesFailsWhereverItIsCut(t *testing.T) {
	hub := newCamp(t, tidewatch.ValueOptions{}).hub
	hub.admit("north", "ana", []byte("Ana"))
	backup := hub.backUp()
	for end := bytes.Index(backup, []byte("tidewatch values")) - 20; end < len(backup); end++ {
		expectCode(t, fmt.Sprint("a file that is cut at ", end), second(hub.take(backup[:end])), tidewatch.ErrBadRequest)
	}
}

func TestABackupThatLacksAnOwnValueFails(t *testing.T) {
	hub := newCamp(t, tidewatch.ValueOptions{}).hub
	handle := hub.admit("north", "ana", []byte("Ana"))
	must(0, os.Truncate(hub.fileOf(handle), 210))
	for _, what := range []string{"the export that meets the damage", "the next export"} {
		expectCode(t, what, hub.Export(t.Context(), io.Discard, tidewatch.Holdings{}), tidewatch.ErrCatchingUp)
	}
}

func TestAFileBringsTheValuesOfRowsThatCameWithoutThem(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	author, carrier := c.enrol("north", 0), c.enrol("north", 1<<20)
	must(0, c.hub.Pause())
	acceptance.Link(carrier.DB, author.DB)
	handle := author.admit("north", "ana", photoOf("roof", 99_000))
	c.eventually("the carrier has the row", func() bool { return second(carrier.ValueInfo(t.Context(), handle)) == nil })
	if report := must(c.hub.take(carrier.export(must(c.hub.Holdings())))); !strings.Contains(report.Warning, "lacks 1 of the values") {
		t.Errorf("the row came with the report %+v", report)
	}
	if report := must(c.hub.take(author.export(must(c.hub.Holdings())))); !c.hub.has(handle) {
		t.Errorf("the author's file gave %+v", report)
	}
}

func TestACacheDoesNotEvictWhatAFileHasBrought(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	phone := c.enrol("north", 150_000)
	must(0, phone.Pause())
	for i := range 3 {
		c.hub.admit("north", fmt.Sprint(i), make([]byte, 100_000))
	}
	if must(phone.take(c.hub.backUp())); phone.values().Held != 3 {
		t.Errorf("the phone has %+v", phone.values())
	}
}

func TestOnlyAnErasureIsListedInABackup(t *testing.T) {
	hub := newCamp(t, tidewatch.ValueOptions{}).hub
	handle := hub.admit("north", "ana", []byte("diabetes"))
	isListed := func() bool { return bytes.Contains(hub.backUp(), []byte(handle+" erased\n")) }
	backup := hub.backUp()
	if hub.exec(`DELETE FROM people WHERE id = 'ana'`); isListed() {
		t.Error("a value is listed as erased during its wait")
	}
	hub.hurry()
	hub.outwait()
	if hub.restart(tidewatch.Options{Offline: true}); !isListed() {
		t.Error("an erased value is not listed")
	}
	hub.exec(`INSERT INTO people (org, id, details) VALUES ('north', 'ana', ?)`, handle)
	if must(hub.take(backup)); !hub.has(handle) || isListed() {
		t.Error("a value stays erased though a row names it again")
	}
}

func TestARestoreAfterADropDoesNotMakeOthersValuesTheDevicesOwn(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{CacheBytes: 1 << 20}) // So the drop has to keep the value.
	d := c.enrol("*", -1)
	c.leavePhotoIn("south", d)
	narrowed := tidewatch.Options{Follow: []string{"north"}, Peers: must(c.hub.Status()).Addrs}
	d.restart(narrowed)
	c.eventually("the group is dropped", func() bool { return d.DropGroup(t.Context(), "south") == nil })
	must(0, d.Ready(t.Context()))
	backup := d.backUp()
	d.loseDisk()
	must(d.take(backup))
	d.restart(narrowed)
	must(0, d.Ready(t.Context()))
	if s := d.values(); s.Held != 1 || s.Unshared != 0 {
		t.Errorf("the restored device has %+v", s)
	}
}
