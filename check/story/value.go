package story

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"tidewatch.example/tidewatch/check/liar"
	"tidewatch.example/tidewatch/check/wire"
)

// This file has the steps that the stories of erasable values and encrypted folders share.

const evacuees = `
CREATE ROLE member GRANTED BY founder ALLOWANCE 50 MB;
CREATE TABLE evacuees (org TEXT, id TEXT, photo ERASABLE TEXT, note TEXT, PRIMARY KEY (org, id)) PARTITION BY (org);
CREATE TABLE visits (org TEXT, id TEXT, evacuee TEXT, photo ERASABLE TEXT, PRIMARY KEY (org, id),
  FOREIGN KEY (org, evacuee) REFERENCES evacuees (org, id) ON DELETE CASCADE) PARTITION BY (org);
CREATE TABLE notices (id TEXT PRIMARY KEY, photo ERASABLE TEXT);
CREATE POLICY ours ON evacuees USING (has_role('member', org));
CREATE POLICY ours ON visits USING (has_role('member', org));`

const (
	smallValue = 300     // comes with its row
	largeValue = 200_000 // is fetched on demand by a device with a cache
)

const (
	markPrefix = "mark:"
	passphrase = "correct horse battery\n"
)

// A value is an erasable value that a story has stored. Its contents repeat its mark, which is nowhere else.
type value struct {
	group, handle string
	mark          string
	size          int
}

func newValue(group string, size int) value {
	return value{group: group, mark: markPrefix + rand.Text(), size: size}
}

func (v value) contents() []byte { return bytes.Repeat([]byte(v.mark), v.size/len(v.mark)+1)[:v.size] }

func (v value) get() string { return "GET /v1/values/" + v.handle }

func (v value) evict() string { return "POST /v1/values/" + v.handle + "/evict" }

func (v value) insert(id string) string {
	return fmt.Sprintf("INSERT INTO evacuees (org, id, photo) VALUES ('%s', '%s', '%s')", v.group, id, v.handle)
}

func deleteEvacuee(id string) string { return "DELETE FROM evacuees WHERE id = '" + id + "'" }

// put stores a value that no row names yet.
func (d *device) put(group string, size int) value {
	v := newValue(group, size)
	call := "POST /v1/values"
	if group != "" {
		call += "?group=" + group
	}
	answer, err := d.try(call, v.contents())
	require(err == nil, "%s does not store %d bytes: %v", d.name, size, err)
	v.handle = answer.text("handle")
	return v
}

// photograph stores a value, and writes an evacuee's row that names it.
func (d *device) photograph(group, id string, size int) value {
	v := d.put(group, size)
	d.write(v.insert(id))
	return v
}

// reads waits until the device gives the values. Any other bytes end the story at once.
func (d *device) reads(values ...value) {
	for _, v := range values {
		var got []byte
		d.eventually(func() { got = d.fetch(v.get(), nil) })
		require(bytes.Equal(got, v.contents()), "%s gives %d wrong bytes for %s", d.name, len(got), v.handle)
	}
}

func (d *device) info(v value) object {
	info, _ := d.try(v.get()+"/info", nil)
	return info
}

// holds waits until the device has the values without being asked for them.
func (d *device) holds(values ...value) {
	for _, v := range values {
		d.eventually(func() {
			if d.info(v).text("here") != "true" { // A status for each of thousands of values would take minutes.
				require(false, "%s lacks %s, with %s", d.name, v.handle, d.status().text("values"))
			}
		})
	}
	d.reads(values...)
}

// fileWith is a file in the device's folder that has any of some texts, or empty.
func (d *device) fileWith(texts ...string) string {
	return d.fileWhere(func(data []byte) bool {
		return slices.ContainsFunc(texts, func(text string) bool { return bytes.Contains(data, []byte(text)) })
	})
}

func (d *device) fileWhere(matches func([]byte) bool) (found string) {
	filepath.WalkDir(d.folder.Dir, func(path string, _ fs.DirEntry, _ error) error {
		if data, _ := os.ReadFile(path); matches(data) {
			found = path
		}
		return nil
	})
	return found
}

// lacks requires that no file of the device's shows the values.
func (d *device) lacks(values ...value) {
	marks, length := map[string]bool{}, len(values[0].mark)-len(markPrefix)
	for _, v := range values {
		marks[v.mark[len(markPrefix):]] = true
	}
	path := d.fileWhere(func(data []byte) bool {
		for rest := range bytes.SplitSeq(data, []byte(markPrefix)) {
			if marks[string(rest[:min(len(rest), length)])] {
				return true
			}
		}
		return false
	})
	require(path == "", "%s has a value's contents in %s", d.name, path)
}

// erases waits until the values are in no file, and are not found.
func (d *device) erases(values ...value) {
	d.eventually(func() {
		d.lacks(values...)
		for _, v := range values {
			d.refuses("404 not_found", v.get(), nil)
		}
	})
}

// awaitValues waits for a count in the status's values.
func (d *device) awaitValues(field, want string) {
	d.eventually(func() {
		status := d.status()
		require(status.text("values", field) == want, "%s: %s is not %s in %s", d.name, field, want, status.text("values"))
	})
}

// lieAs links a liar to the device, with the key of another device.
func (d *device) lieAs(name string) *liar.Trader {
	db, _ := wire.ParseID(d.db)
	key, _ := wire.ParseID(d.key)
	trader, err := liar.Trade(d.ctx, wire.DeriveKey(d.Seed, "story", name), db, liar.Target{Listen: d.Listen, Key: key})
	must(err)
	return trader
}

// encrypt encrypts the folder of a replica that is not running.
func (d *device) encrypt() {
	d.folder.PassphraseFile = d.file("passphrase", []byte(passphrase))
	d.run("encrypt")
}

// moveToOwnDisk puts the folder of a replica that is not running on a file system that can be filled. That needs root.
func (d *device) moveToOwnDisk() bool {
	disk := d.folder.Dir + ".disk"
	must(os.Mkdir(disk, 0o700))
	if exec.Command("mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", disk).Run() != nil {
		fmt.Println("NOT TESTED: a full disk, which needs root")
		return false
	}
	d.disks = append(d.disks, disk)
	must(errors.Join(d.folder.CopyTo(filepath.Join(disk, "replica")), os.RemoveAll(d.folder.Dir)))
	d.folder.Dir = filepath.Join(disk, "replica")
	return true
}

// fillDisk leaves so many bytes free on the device's own disk, and returns what makes room again.
func (d *device) fillDisk(free int64) (makeRoom func()) {
	disk := filepath.Dir(d.folder.Dir)
	resize := func(size int64) { must(exec.Command("mount", "-o", fmt.Sprint("remount,size=", size), disk).Run()) }
	used := int64(32 << 20)
	filepath.Walk(disk, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			used += info.Size() + 4096
		}
		return nil
	})
	resize(used)
	ballast, err := os.Create(filepath.Join(disk, "ballast"))
	must(err)
	for chunk := make([]byte, 1<<20); err == nil; {
		_, err = ballast.Write(chunk)
	}
	info, err := ballast.Stat()
	must(err)
	must(errors.Join(ballast.Truncate(info.Size()-free), ballast.Close()))
	return func() {
		resize(2 << 30)
		must(os.Remove(ballast.Name()))
	}
}
