package cli

import (
	"bytes"
	"crypto/ed25519"
	"encoding/pem"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"
	"filippo.io/age/armor"
	"golang.org/x/crypto/ssh"
)

func TestFilesOfTheAgeCommandAreRead(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	_, private, _ := ed25519.GenerateKey(nil)
	signer, _ := ssh.NewSignerFromKey(private)
	block, _ := ssh.MarshalPrivateKey(private, "")
	flags := ageFlags{recipients: []string{string(ssh.MarshalAuthorizedKey(signer.PublicKey()))}, identity: filepath.Join(t.TempDir(), "key")}
	check(os.WriteFile(flags.identity, pem.EncodeToMemory(block), 0o600))

	const contents = "an export"
	file := bytes.NewBufferString("\n\n")
	armoured := armor.NewWriter(file)
	check(flags.encrypted(func(w io.Writer) error {
		_, err := io.WriteString(w, contents)
		return err
	})(armoured))
	check(armoured.Close())
	plain, err := flags.decrypted(bytes.NewReader(file.Bytes()))
	check(err)
	if got, err := io.ReadAll(plain); string(got) != contents || err != nil {
		t.Errorf("armour after blank lines, for an SSH key, gave %q and %v", got, err)
	}

	var locked bytes.Buffer
	recipient, _ := age.NewScryptRecipient("secret")
	recipient.SetWorkFactor(1)
	w, err := age.Encrypt(&locked, recipient)
	check(err)
	check(w.Close())
	check(os.WriteFile(flags.identity, locked.Bytes(), 0o600))
	if _, err := flags.decrypted(file); err == nil || !strings.Contains(err.Error(), "under a passphrase") {
		t.Errorf("with no terminal, an identity under a passphrase gave %v", err)
	}
}
