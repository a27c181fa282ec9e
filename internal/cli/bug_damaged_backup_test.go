package cli

import (
	"bytes"
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugNoOutputReplacesABackupWhoseFirstBytesAreDamaged(t *testing.T) {
	knownbug.Expect(t, "output-replaces-damaged-backup")
	s := &backupStory{t: t, dir: t.TempDir(), photos: map[string]string{}}
	s.save("schema.sql", []byte(`CREATE ROLE member GRANTED BY founder; CREATE TABLE damage (id TEXT PRIMARY KEY, photo ERASABLE TEXT);`))
	s.run("hq", "init", "--schema", "schema.sql")
	s.photograph("hq")
	s.run("hq", "export", "backup.ops")
	damaged := s.read("backup.ops")
	damaged[0] ^= 1
	for _, args := range [][]string{
		{"value", "get", s.namedHandles()[0], "backup.ops"},
		{"propose", "grant", s.run("phone", "id"), "member", "*", "--out", "backup.ops"},
	} {
		s.save("backup.ops", damaged)
		if s.try("hq", args...); !bytes.Equal(s.read("backup.ops"), damaged) {
			t.Errorf("%s %s has replaced the backup", args[0], args[1])
		}
	}
}
