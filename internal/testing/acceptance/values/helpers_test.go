package values_test

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
)

const schema = `
CREATE ROLE volunteer GRANTED BY founder ALLOWANCE 4 MB;
CREATE TABLE people (
  org TEXT NOT NULL, id TEXT NOT NULL, bed TEXT, details ERASABLE TEXT,
  PRIMARY KEY (org, id), UNIQUE (org, bed)
) PARTITION BY (org);
CREATE TABLE photos (
  org TEXT NOT NULL, person TEXT NOT NULL, photo ERASABLE TEXT,
  PRIMARY KEY (org, person), FOREIGN KEY (org, person) REFERENCES people (org, id) ON DELETE CASCADE
) PARTITION BY (org);
CREATE POLICY own ON people USING (has_role('volunteer', org));
CREATE POLICY own ON photos USING (has_role('volunteer', org));`

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func second[T any](_ T, err error) error { return err }

// A camp is a database with that schema and the groups north and south. Its devices have the same options for values, but for the cache.
type camp struct {
	*acceptance.County
	hub     *device
	options tidewatch.ValueOptions
}

type device struct {
	*tidewatch.DB
	camp *camp
	dir  string
	// twinDir has the key of a member that links to this device alone, and so tells it nothing new. See syncWithTwin.
	twinDir string
	twin    *tidewatch.DB
}

func newCamp(t *testing.T, options tidewatch.ValueOptions) *camp { return newCampWith(t, options, "") }

func newCampWith(t *testing.T, options tidewatch.ValueOptions, moreSchema string) *camp {
	dir := t.TempDir()
	return openCamp(t, options, dir, must(tidewatch.Init(dir, schema+moreSchema)))
}

func openCamp(t *testing.T, options tidewatch.ValueOptions, dir string, id tidewatch.ID) *camp {
	fakeclock.Parallel(t)
	c := &camp{County: &acceptance.County{T: t, Id: id}, options: options}
	c.Hub = c.Open(dir, tidewatch.Options{Values: options})
	c.hub = &device{DB: c.Hub, camp: c, dir: dir, twinDir: c.grantTwin()}
	for _, group := range []string{"north", "south"} {
		c.Grant(must(tidewatch.DeviceKey(t.TempDir())), "volunteer", group)
		c.hub.exec(`INSERT INTO people (org, id) VALUES (?, 'first')`, group)
	}
	return c
}

// enrol starts a volunteer's device that is linked to the hub, and waits until it is synced.
func (c *camp) enrol(group string, cacheBytes int64) *device {
	d := &device{camp: c, dir: c.T.TempDir(), twinDir: c.grantTwin()}
	c.Grant(must(tidewatch.DeviceKey(d.dir)), "volunteer", group)
	o := tidewatch.Options{Peers: must(c.hub.Status()).Addrs, Values: c.options}
	o.Values.CacheBytes = cacheBytes
	d.DB = c.Open(d.dir, o)
	c.eventually("the device is synced", func() bool { return must(d.Status()).Synced })
	return d
}

func (c *camp) grantTwin() (dir string) {
	dir = c.T.TempDir()
	c.Grant(must(tidewatch.DeviceKey(dir)), "volunteer", "*")
	return dir
}

// syncWithTwin has a device be synced, as it must be to erase, without hearing from the other devices of the test.
// The device must have been opened with NoDialling.
func (d *device) syncWithTwin() {
	if d.twin == nil {
		d.twin = d.camp.Open(d.twinDir, tidewatch.Options{Values: tidewatch.ValueOptions{CacheBytes: 1}})
	}
	must(0, d.Resume())
	must(0, d.twin.AddPeer(must(d.Status()).Addrs[0]))
}

func (c *camp) eventually(what string, holds func() bool) {
	c.T.Helper()
	acceptance.Eventually(c.T, what, holds)
}

func (d *device) restart(o tidewatch.Options) {
	must(0, d.Close())
	d.DB = d.camp.Open(d.dir, o)
}

func (d *device) exec(sql string, args ...any) tidewatch.Result {
	return must(d.Exec(d.camp.T.Context(), sql, args...))
}

func (d *device) put(group string, contents []byte) string {
	return must(d.PutValue(d.camp.T.Context(), group, contents))
}

// admit stores a value, and a person's row that names it.
func (d *device) admit(group, id string, details []byte) (handle string) {
	handle = d.put(group, details)
	d.exec(`INSERT INTO people (org, id, details) VALUES (?, ?, ?)`, group, id, handle)
	return handle
}

func (d *device) has(handle string) bool {
	return second(os.Stat(d.fileOf(handle))) == nil
}

func (d *device) fileOf(handle string) string {
	return filepath.Join(d.dir, "values", strings.TrimPrefix(handle, "tv1."))
}

func (d *device) values() tidewatch.ValueStatus { return *must(d.Status()).Values }

// awaitValue waits until a device has a value without being asked for it.
func (d *device) awaitValue(handle string) {
	d.camp.T.Helper()
	d.camp.eventually("the value has come", func() bool {
		info, _ := d.ValueInfo(d.camp.T.Context(), handle)
		return info.Here
	})
}

// expect asks for a value until it comes.
func (d *device) expect(handle string, contents []byte) {
	t := d.camp.T
	t.Helper()
	d.camp.eventually("the value can be read", func() bool {
		got, err := d.GetValue(t.Context(), handle)
		if err == nil && !bytes.Equal(got, contents) {
			t.Fatal("the value has changed")
		}
		return err == nil
	})
}

// filesWith lists the files of a device's folder that have a text.
func (d *device) filesWith(text string) (names []string) {
	filepath.WalkDir(d.dir, func(path string, _ fs.DirEntry, _ error) error {
		if contents, _ := os.ReadFile(path); bytes.Contains(contents, []byte(text)) {
			names = append(names, path)
		}
		return nil
	})
	return names
}

func photoOf(text string, size int) []byte { return bytes.Repeat([]byte(text), size)[:size] }

func expectCode(t *testing.T, what string, err error, code tidewatch.Code) {
	t.Helper()
	if !errors.Is(err, code) {
		t.Errorf("%s gave %v, and not %s", what, err, code)
	}
}

// alert gives the message of the device's alert of a kind, or "".
func (d *device) alert(kind string) string {
	for _, a := range must(d.Status()).Alerts {
		if a.Kind == kind {
			return a.Message
		}
	}
	return ""
}
