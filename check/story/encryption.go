package story

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

var encryptionStories = []Story{
	{"an encrypted folder shows nothing, and opens only with its secret", []int{181, 182}, encryptedFolder},
	{"a kill leaves a folder plain or encrypted, under one secret", []int{183}, killedEncryption},
	{"damage to an encrypted folder is repaired", []int{27, 28, 162, 182}, damagedEncryptedFolder},
	{"an encrypted backup restores a device", []int{184}, encryptedBackup},
}

// refusesSecret requires a command to fail with a code, given a passphrase or none.
func (d *device) refusesSecret(code, passphrase string, args ...string) {
	folder := d.folder
	folder.PassphraseFile = ""
	if passphrase != "" {
		folder.PassphraseFile = d.file("another passphrase", []byte(passphrase))
	}
	err := folder.Run(append(args, "--json")...)
	require(err != nil && strings.Contains(err.Error(), code), "with the passphrase %q, %v gives %v, and not %s", passphrase, args, err, code)
}

func encryptedFolder(s *stage) {
	hub := s.foundEvacuees()
	phone := hub.enrolWith("phone", "north")
	before := phone.photograph("north", "Ana Before", largeValue)
	phone.kill()
	key, err := os.ReadFile(filepath.Join(phone.folder.Dir, "key"))
	must(err)
	phone.encrypt()
	phone.backUp()
	for _, args := range [][]string{{"status"}, {"verify"}, {"serve"}, {"encrypt"}, {"sql", "SELECT 1"}, {"import", s.file("hub.ops", hub.export())}} {
		phone.refusesSecret("needs_secret", "", args...)
		phone.refusesSecret("wrong_secret", "not the passphrase", args...)
	}
	changes, err := exec.Command("diff", "-r", phone.folder.Dir, phone.folder.Dir+".backup").CombinedOutput()
	require(err == nil, "a wrong secret changes the folder: %s", changes)
	phone.start("--peer", hub.Listen)
	after := hub.photograph("north", "Ana After", largeValue)
	phone.holds(before, after)
	showsNothing := func() {
		path := phone.fileWith(before.mark, after.mark, "Ana Before", "Ana After", "evacuees", string(key[:64]), phone.API.Token)
		require(path == "", "%s can be read without the secret", path)
	}
	for _, call := range []string{"POST /v1/verify", "POST /v1/export/sqlite", "POST /v1/export"} {
		done := make(chan error, 1)
		go func() { done <- attempt(func() { phone.fetch(call, nil) }) }()
		for len(done) == 0 {
			showsNothing()
		}
		must(<-done)
	}
	phone.kill()
	showsNothing()
}

func killedEncryption(s *stage) {
	hub := s.foundEvacuees()
	var values []value
	for n := range 20 {
		values = append(values, hub.photograph("north", fmt.Sprint(n), largeValue))
	}
	hash := hub.status().text("state_hash")
	hub.stop()
	restore := hub.backUp()
	began := time.Now()
	hub.encrypt()
	whole := time.Since(began)
	first, second := hub.folder.PassphraseFile, s.file("second passphrase", []byte("staple of the second\n"))
	killAfter := func(wait time.Duration, args ...string) {
		cmd := exec.Command(s.binary, append(args, "--dir", hub.folder.Dir, "--passphrase-file", first)...)
		must(cmd.Start())
		time.Sleep(wait)
		cmd.Process.Kill()
		cmd.Wait()
	}
	// settle finds the one secret, of two, that opens the folder.
	settle := func(old, next string) {
		hub.folder.PassphraseFile = old
		if hub.folder.Run("status") != nil {
			hub.folder.PassphraseFile = next
		}
		hub.start("--accept-old-disk")
		hub.awaitStatus("state_hash", hash)
		hub.holds(values...)
		hub.stop()
	}
	const steps = 8
	for step := range time.Duration(steps) {
		restore()
		killAfter(whole*(steps/2+step)/(steps*4/3), "encrypt")
		settle("", first)
		hub.encrypt()
		hub.lacks(values...)
		killAfter(whole*(step+1)/(steps/2), "passphrase", "--new-file", second)
		settle(first, second)
	}
}

func damagedEncryptedFolder(s *stage) {
	hub := s.foundEvacuees()
	phone := s.device("phone")
	phone.encrypt()
	hub.grant(phone, "member", "north")
	phone.start("--peer", hub.Listen)
	var values []value
	for n, name := range []string{"encryption", "encryption.copy", "ops.log", "ops.log", "tables.db", "journal.facts", "values/erasure", "encryption"} {
		values = append(values, phone.photograph("north", fmt.Sprint(n), smallValue))
		hub.holds(values...)
		phone.stop()
		path := filepath.Join(phone.folder.Dir, name)
		data, err := os.ReadFile(path)
		must(err)
		data[[]int{20, len(data) / 2}[n%2]] ^= 4
		must(os.WriteFile(path, data, 0o600))
		phone.start("--peer", hub.Listen)
		s.eventually(phone.verify)
		phone.await("SELECT count(*) FROM evacuees", fmt.Sprintf("[[%d]]", len(values)))
		phone.holds(values...)
	}
	require(phone.fileWith("evacuees", "north") == "", "a repair leaves %s unencrypted", phone.fileWith("evacuees", "north"))
}

// The key of age's own test vectors, whose bytes are all 0x42.
const (
	ageIdentity  = "AGE-SECRET-KEY-1GFPYYSJZGFPYYSJZGFPYYSJZGFPYYSJZGFPYYSJZGFPYYSJZGFPQ4EGAEX"
	ageRecipient = "age1zvkyg2lqzraa2lnjvqej32nkuu0ues2s82hzrye869xeexvn73equnujwj"
)

func encryptedBackup(s *stage) {
	hub := s.foundEvacuees()
	photo := hub.photograph("north", "Ana", largeValue)
	backup, identity := filepath.Join(s.dir, "backup.age"), s.file("identity", []byte(ageIdentity+"\n"))
	hub.run("export", backup, "--encrypt-to", ageRecipient)
	file, err := os.ReadFile(backup)
	must(err)
	require(!bytes.Contains(file, []byte(photo.mark)) && !bytes.Contains(file, []byte("evacuees")), "an encrypted backup can be read")
	hub.wipe()
	hub.encrypt()
	require(hub.folder.Run("import", backup) != nil, "an encrypted backup is imported without its key")
	require(hub.folder.Run("import", s.file("cut.age", file[:len(file)-100]), "--identity", identity) != nil, "a backup that is cut short passes for whole")
	hub.run("import", backup, "--identity", identity)
	hub.start("--accept-old-disk")
	hub.holds(photo)
	hub.lacks(photo)
}
