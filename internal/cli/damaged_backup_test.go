package cli

import (
	"bytes"
	"testing"

	"filippo.io/age"
)

func TestNoOutputReplacesABackupWhoseFirstBytesAreDamaged(t *testing.T) {
	identity, err := age.GenerateX25519Identity()
	if err != nil {
		t.Fatal(err)
	}
	s := &backupStory{t: t, dir: t.TempDir(), photos: map[string]string{}}
	s.save("schema.sql", []byte(`CREATE ROLE member GRANTED BY founder; CREATE TABLE damage (id TEXT PRIMARY KEY, photo ERASABLE TEXT);`))
	s.run("hq", "init", "--schema", "schema.sql")
	s.photograph("hq")
	s.run("hq", "export", "backup.ops")
	s.run("hq", "export", "backup.age", "--encrypt-to", identity.Recipient().String())
	flipped, zeroed, encrypted := s.read("backup.ops"), s.read("backup.ops"), s.read("backup.age")
	flipped[0] ^= 1
	encrypted[0] ^= 1
	clear(zeroed[:256])
	for _, damaged := range [][]byte{flipped, flipped[:400], zeroed, encrypted} {
		s.expectNoOutputReplaces(damaged)
	}
	for range 2 {
		s.run("hq", "value", "get", s.namedHandles()[0], "copy.jpg")
	}
}

func (s *backupStory) expectNoOutputReplaces(damaged []byte) {
	for _, args := range [][]string{
		{"value", "get", s.namedHandles()[0], "backup.ops"},
		{"propose", "grant", s.run("phone", "id"), "member", "*", "--out", "backup.ops"},
	} {
		s.save("backup.ops", damaged)
		if s.try("hq", args...); !bytes.Equal(s.read("backup.ops"), damaged) {
			s.t.Errorf("%s %s has replaced the backup", args[0], args[1])
		}
	}
}

func TestNoOutputReplacesABackupThatHasLostAllButItsValues(t *testing.T) {
	s := &backupStory{t: t, dir: t.TempDir(), photos: map[string]string{}}
	s.save("schema.sql", []byte(`CREATE ROLE member GRANTED BY founder; CREATE TABLE damage (id TEXT PRIMARY KEY, photo ERASABLE TEXT);`))
	s.run("hq", "init", "--schema", "schema.sql")
	s.save("roof.jpg", bytes.Repeat([]byte("roof"), 2000))
	s.run("hq", "value", "put", "roof.jpg")
	s.run("hq", "export", "one.ops")
	s.run("hq", "value", "put", "roof.jpg")
	s.run("hq", "export", "two.ops")
	s.photograph("hq")
	zeroed := s.read("one.ops")
	clear(zeroed[:4096])
	s.expectNoOutputReplaces(zeroed)
	s.expectNoOutputReplaces(s.read("two.ops")[4096:])
}
