package cli

import (
	"path/filepath"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/store/disk"
)

func foundWithAPhoto(t *testing.T, dir string) *backupStory {
	s := &backupStory{t: t, dir: dir, photos: map[string]string{}}
	s.save("schema.sql", []byte(`CREATE TABLE damage (id TEXT PRIMARY KEY, photo ERASABLE TEXT);`))
	s.run("hq", "init", "--schema", "schema.sql")
	s.photograph("hq")
	return s
}

func TestAnEncryptedFolderImportsItsOwnFileFromAnywhere(t *testing.T) {
	s := foundWithAPhoto(t, t.TempDir())
	s.run("hq", "export", "plain.ops")
	s.save("passphrase", []byte("a long passphrase"))
	g := &globals{dir: filepath.Join(s.dir, "hq")}
	s.check(tidewatch.Encrypt(g.dir, s.read("passphrase")))
	folder, err := g.folder()
	s.check(err)
	s.check(disk.WriteFile(folder, "dropped.0123456789ab.ops", s.read("plain.ops")))
	s.save("kept.ops", s.read("hq/dropped.0123456789ab.ops"))
	for _, name := range []string{"hq/dropped.0123456789ab.ops", "kept.ops", "plain.ops"} {
		if out := s.run("hq", "import", name, "--passphrase-file", "passphrase"); !strings.Contains(out, "2 already here") {
			t.Errorf("the import of %s says %q", name, out)
		}
	}
}
