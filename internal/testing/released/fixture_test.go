//go:build unix

package released_test

import (
	"archive/tar"
	"compress/gzip"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tidewatch.example/tidewatch/internal/testing/released"
)

// A fixture is an archive that has been read into memory. Tests share it, and do not change it.
type fixture struct {
	released.Record
	backup  []byte
	folders map[string]folder // by the device's name
	// oldHashes has the state hash that each device had before the raise.
	oldHashes map[string]string
}

// A folder is files by their names.
type folder map[string]file

type file struct {
	contents []byte
	modified time.Time
}

// ofFirstRelease matches the archives that are under rules 1, and whose folders have no journal.
var ofFirstRelease = []string{"4376b9f1-*"}

// forEachFixture runs a parallel subtest for each archive that has a ticket, and no values.
func forEachFixture(t *testing.T, test func(*testing.T, *fixture)) {
	forEachArchive(t, []string{"*-plain", "*-groups"}, test)
}

// forEachArchive runs a parallel subtest for each archive whose name matches a pattern.
func forEachArchive(t *testing.T, patterns []string, test func(*testing.T, *fixture)) {
	t.Parallel()
	var paths []string
	for _, pattern := range patterns {
		paths = append(paths, must(filepath.Glob("testdata/"+pattern+".tar.gz"))...)
	}
	if len(paths) == 0 {
		t.Fatal("there are no fixtures")
	}
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".tar.gz"), func(t *testing.T) {
			t.Parallel()
			test(t, readFixture(path))
		})
	}
}

// forEachDevice runs a parallel subtest for each device of each archive.
func forEachDevice(t *testing.T, test func(*testing.T, *fixture, released.Device)) {
	forEachFixture(t, func(t *testing.T, f *fixture) {
		for _, d := range f.Devices {
			t.Run(d.Name, func(t *testing.T) {
				t.Parallel()
				test(t, f, d)
			})
		}
	})
}

func readFixture(path string) *fixture {
	packed := must(os.Open(path))
	defer packed.Close()
	f := &fixture{folders: map[string]folder{}, oldHashes: map[string]string{}}
	archive := tar.NewReader(must(gzip.NewReader(packed)))
	for {
		header, err := archive.Next()
		if err == io.EOF {
			return f
		}
		contents := must(io.ReadAll(must(archive, err)))
		switch device, name, _ := strings.Cut(header.Name, "/"); header.Name {
		case released.RecordFile:
			must(0, json.Unmarshal(contents, &f.Record))
			f.dropWrongAnswer(path)
			for i, d := range f.Devices {
				f.oldHashes[d.Name] = expectRaise(&f.Devices[i])
			}
			forgetHashes(f.Backup)
		case released.BackupFile:
			f.backup = contents
		default:
			if f.folders[device] == nil {
				f.folders[device] = folder{}
			}
			if name == "invites.json" {
				contents = withLateExpiry(contents)
			}
			f.folders[device][name] = file{contents, header.ModTime}
		}
	}
}

// dropWrongAnswer forgets the one recorded answer that shows a bug of its release: journal/bugs/fixed/deleted-row-history-differs.md.
func (f *fixture) dropWrongAnswer(path string) {
	for i, d := range f.Devices {
		if strings.Contains(path, "d1b82ab3-plain") && d.Name == "killed" {
			f.Devices[i].Alone = slices.DeleteFunc(d.Alone, func(c released.Call) bool { return c.Path == "/v1/history?row=%5B%22barn%22%5D&table=shelters" })
		}
	}
}

// withLateExpiry has a book's tickets expire in an hour, which stands in for setting the clock back.
func withLateExpiry(book []byte) []byte {
	expiry := fmt.Appendf(nil, `"expires":%q`, time.Now().Add(time.Hour).Format(time.RFC3339))
	return regexp.MustCompile(`"expires": *"[^"]*"`).ReplaceAll(book, expiry)
}

// unpack writes the folder to the disk, where it looks like a copy of the original.
func (f folder) unpack(t *testing.T) (dir string) {
	dir = t.TempDir()
	for name, file := range f {
		path := filepath.Join(dir, name)
		must(0, os.MkdirAll(filepath.Dir(path), 0o700))
		must(0, os.WriteFile(path, file.contents, 0o600))
		must(0, os.Chtimes(path, file.modified, file.modified))
	}
	return dir
}

// stampAsOriginal marks a folder as last used where it now is, in the way that the first release did.
func stampAsOriginal(dir string) string {
	stamp := filepath.Join(dir, "origin-stamp")
	must(0, os.WriteFile(stamp, []byte("any text"), 0o600))
	var stat unix.Stat_t
	must(0, unix.Stat(stamp, &stat))
	machine, _ := os.ReadFile("/etc/machine-id")
	origin := sha256.Sum256(fmt.Append(machine, stat.Ino, stat.Ctim.Nano()))
	must(0, os.WriteFile(filepath.Join(dir, "origin"), fmt.Appendf(nil, "%x\n", origin), 0o600))
	return dir
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
