package main

import (
	"crypto/rand"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"tidewatch.example/tidewatch/internal/testing/released"
)

const valuesSchema = groupsSchema + `
CREATE TABLE photos (org TEXT, name TEXT, photo ERASABLE TEXT, PRIMARY KEY (org, name)) PARTITION BY (org);
CREATE TABLE maps (name TEXT PRIMARY KEY, photo ERASABLE TEXT);
CREATE POLICY work ON photos USING (has_role('volunteer', org));`

// valuesStory is a database with erasable values: shared ones, one whose row is deleted, and some that only their authors hold.
func valuesStory(w *world) {
	w.record.Values = map[string][]byte{}
	hub := w.device("hub")
	hub.found(valuesSchema)
	north, south := hub.invite("unsent", "coordinator", "north"), hub.invite("killed", "coordinator", "south")
	all := []*device{hub, north, south}

	hub.write(fmt.Sprintf(`INSERT INTO maps VALUES ('valley', '%s')`, hub.putValue(3000)))
	north.addPhoto("north", "roof", 70_000)
	north.addPhoto("north", "deleted", 500)
	south.addPhoto("south", "cellar", 1)
	w.sync(all...)
	hub.until("has every value", func() bool { return len(hub.heldValues()) == len(w.record.Values) })
	north.write(`DELETE FROM photos WHERE name = 'deleted'`)
	w.sync(all...)
	hub.run("export", filepath.Join(w.dir, released.BackupFile))

	part(all...)
	north.addPhoto("north", "unsent", 2000)
	south.addPhoto("south", "unsent", 2000)
	south.kill()
	stop(hub, north)
	w.kept = all
}

const passphraseFile = "passphrase"

// encryptedStory is valuesStory in encrypted folders.
func encryptedStory(w *world) {
	w.record.Passphrase = "correct horse"
	check(os.WriteFile(filepath.Join(w.dir, passphraseFile), []byte(w.record.Passphrase), 0o600))
	valuesStory(w)
}

// putValue stores so many random bytes as a value.
func (d *device) putValue(size int, flags ...string) (handle string) {
	contents, path := make([]byte, size), filepath.Join(d.world.dir, "value")
	rand.Read(contents)
	check(os.WriteFile(path, contents, 0o600))
	handle = d.run(append([]string{"value", "put", path}, flags...)...)
	d.world.record.Values[handle] = contents
	return handle
}

func (d *device) addPhoto(group, name string, size int) {
	d.write(fmt.Sprintf(`INSERT INTO photos VALUES ('%s', '%s', '%s')`, group, name, d.putValue(size, "--group", group)))
}

func (d *device) heldValues() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(d.world.record.Values)), func(handle string) bool {
		return d.try("GET", "/v1/values/"+handle+"/info", nil)["here"] != true
	})
}
