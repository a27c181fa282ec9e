package cli

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/long"
)

var (
	firstBackupSeed = flag.Uint64("first-backup-seed", 0, "where the search for a lost backup begins")
	backupSeeds     = flag.Uint64("backup-seeds", long.Count[uint64](6, 1), "how many stories it tries")
)

// mark matches the text of each row and each photo that a backupStory makes.
var mark = regexp.MustCompile(`(row|photo) number \d+\.`)

// A backupStory runs the commands at random, on a founder's folder whose files and backups decay. No export may replace a backup with less,
// and no export or import that has done only a part may pass for whole.
type backupStory struct {
	t   *testing.T
	rng *rand.Rand
	dir string
	// photos has the text of each value, by its handle.
	photos map[string]string
	// backups has what the last whole export to each name wrote, unless a part has taken that name since.
	backups map[string][]byte
}

func TestNoStoryLosesABackupOrPassesAPartForTheWhole(t *testing.T) {
	for seed := *firstBackupSeed; seed < *firstBackupSeed+*backupSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			(&backupStory{t, rand.New(rand.NewPCG(seed, 9)), t.TempDir(), map[string]string{}, map[string][]byte{}}).tell()
		})
	}
}

func (s *backupStory) tell() {
	s.save("schema.sql", []byte(`CREATE ROLE member GRANTED BY founder; CREATE TABLE damage (id TEXT PRIMARY KEY, photo ERASABLE TEXT);
		CREATE POLICY edit ON damage USING (has_role('member'));`))
	s.run("hq", "init", "--schema", "schema.sql")
	phone := s.run("phone", "id")
	s.run("hq", "grant", phone, "member", "*")
	s.run("hq", "export", "first.ops")
	s.run("phone", "import", "first.ops")
	s.save("phone.json", []byte(s.run("phone", "holdings")))
	steps := []func(backup string){
		func(string) { s.photograph("hq") },
		func(string) { s.photograph("phone"); s.carry() },
		func(string) {
			s.run("hq", "sql", fmt.Sprintf("DELETE FROM damage WHERE id = 'row number %d.'", s.rng.IntN(len(s.photos)+1)))
		},
		func(string) { s.try("hq", "revoke", phone, "--keep-none", "--yes") },
		func(string) { s.try("hq", "unrevoke", phone, "--yes") },
		func(string) {
			s.run("hq", "sql", fmt.Sprintf("ALTER TABLE damage ADD COLUMN c%d TEXT", s.rng.Uint32()))
		},
		s.loseAPhoto, s.decay, s.restore, s.restore, s.backUp, s.backUp, s.backUp,
		func(name string) { s.exportLess(name, "export", name, "--except", "phone.json", "--for", phone) },
		func(name string) { s.exportLess(name, "export", "--sqlite", name) },
	}
	s.photograph("hq")
	for range 25 {
		steps[s.rng.IntN(len(steps))]([]string{"a.ops", "b.ops"}[s.rng.IntN(2)])
	}
}

func (s *backupStory) try(folder string, args ...string) (out, notes string, ok bool) {
	var stderr strings.Builder
	cmd := exec.CommandContext(s.t.Context(), "tidewatch", append(args, "--dir", folder)...)
	cmd.Dir, cmd.Stderr = s.dir, &stderr
	stdout, err := cmd.Output()
	s.t.Logf("%s %q: %s%s", folder, args, stdout, &stderr)
	return strings.TrimSpace(string(stdout)), stderr.String(), err == nil
}

func (s *backupStory) run(folder string, args ...string) string {
	out, _, ok := s.try(folder, args...)
	if !ok {
		s.t.Fatal("that has failed")
	}
	return out
}

// read returns nil for a file that is missing.
func (s *backupStory) read(name string) []byte {
	contents, _ := os.ReadFile(filepath.Join(s.dir, name))
	return contents
}

func (s *backupStory) save(name string, contents []byte) {
	s.check(os.MkdirAll(filepath.Dir(filepath.Join(s.dir, name)), 0o700))
	s.check(os.WriteFile(filepath.Join(s.dir, name), contents, 0o600))
}

func (s *backupStory) check(err error) {
	if err != nil {
		s.t.Fatal(err)
	}
}

func fileOfValue(handle string) string { return "hq/values/" + strings.TrimPrefix(handle, "tv1.") }

func (s *backupStory) photograph(folder string) {
	n := len(s.photos)
	photo := fmt.Sprintf("photo number %d.", n)
	s.save("photo", []byte(photo))
	handle := s.run(folder, "value", "put", "photo")
	s.run(folder, "sql", fmt.Sprintf("INSERT INTO damage (id, photo) VALUES ('row number %d.', '%s')", n, handle))
	s.photos[handle] = photo
}

func (s *backupStory) carry() {
	s.run("phone", "export", "stick.ops")
	s.run("hq", "import", "stick.ops")
	s.expectPhotosOf(s.read("stick.ops"))
}

func (s *backupStory) expectPhotosOf(file []byte) {
	for handle, photo := range s.photos {
		if bytes.Contains(file, []byte(photo)) && !bytes.Contains(s.read(fileOfValue(handle)), []byte(photo)) {
			s.t.Fatal("the import has ended well without", photo)
		}
	}
}

func (s *backupStory) namedHandles() []string {
	return regexp.MustCompile(`tv1[.\w]+`).FindAllString(s.run("hq", "sql", "--json", "SELECT photo FROM damage ORDER BY id"), -1)
}

func (s *backupStory) loseAPhoto(string) {
	if named := s.namedHandles(); len(named) > 0 {
		name := fileOfValue(named[s.rng.IntN(len(named))])
		if contents := s.read(name); contents != nil {
			s.save(name, contents[:len(contents)-1])
		}
	}
}

func (s *backupStory) decay(name string) {
	if contents := s.read(name); contents != nil {
		contents[s.rng.IntN([]int{14, len(contents)}[s.rng.IntN(2)])] ^= 1
		s.save(name, contents)
	}
}

// replace runs a command that writes to a name. A backup of that name must stay, or be kept, or have nothing that the new file lacks.
func (s *backupStory) replace(name string, args ...string) (notes string, ok bool) {
	old := s.read(name)
	_, notes, ok = s.try("hq", args...)
	names, _ := filepath.Glob(filepath.Join(s.dir, name+"*"))
	if s.backups[name] == nil || slices.ContainsFunc(names, func(path string) bool { return bytes.Equal(s.read(filepath.Base(path)), old) }) {
		return notes, ok
	}
	for _, text := range mark.FindAll(old, -1) {
		if !bytes.Contains(s.read(name), text) {
			s.t.Fatalf("the backup is gone that had %s", text)
		}
	}
	return notes, ok
}

func (s *backupStory) backUp(name string) {
	old := s.read(name)
	notes, ok := s.replace(name, "export", name)
	if !bytes.Equal(s.read(name), old) {
		s.backups[name] = s.read(name)
	}
	for _, handle := range s.namedHandles() {
		if ok && !strings.Contains(notes, "the file lacks") && !bytes.Contains(s.read(name), []byte(s.photos[handle])) {
			s.t.Fatal("the export has ended well without", s.photos[handle])
		}
	}
}

func (s *backupStory) exportLess(name string, args ...string) {
	if _, ok := s.replace(name, args...); ok {
		delete(s.backups, name)
	}
}

// restore gives a new disk a backup that may be cut, often just before its values. If that fails, it gives it the whole.
func (s *backupStory) restore(name string) {
	whole := s.backups[name]
	if whole == nil {
		return
	}
	key := s.read("hq/key")
	s.check(os.RemoveAll(filepath.Join(s.dir, "hq")))
	s.save("hq/key", key)
	ends := []int{len(whole), s.rng.IntN(len(whole)), max(bytes.Index(whole, []byte("tidewatch values")), 0)}
	s.save("cut.ops", whole[:ends[s.rng.IntN(len(ends))]])
	if _, _, ok := s.try("hq", "import", "cut.ops"); !ok {
		s.save("whole.ops", whole)
		s.run("hq", "import", "whole.ops")
	}
	s.expectPhotosOf(whole)
	db, err := tidewatch.Open(filepath.Join(s.dir, "hq"), tidewatch.Options{Offline: true, AcceptOldDisk: true})
	s.check(err)
	s.check(db.Ready(s.t.Context()))
	s.check(db.Close())
}
