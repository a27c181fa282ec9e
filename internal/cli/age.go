package cli

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"

	"filippo.io/age"
	"filippo.io/age/agessh"
	"filippo.io/age/armor"
	"golang.org/x/crypto/ssh"

	"tidewatch.example/tidewatch/internal/cli/terminal"
	"tidewatch.example/tidewatch/internal/store/crypt"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/opfile"
)

// isEncrypted reports whether a file that begins with these bytes is one of age's, in its binary form or as text.
func isEncrypted(head []byte) bool {
	return bytes.HasPrefix(head, []byte("age-encryption.org/")) || isArmoured(head)
}

func isArmoured(head []byte) bool {
	return bytes.HasPrefix(bytes.TrimSpace(head), []byte(armor.Header))
}

// headBytes is enough for those two. Armour may follow a kilobyte of blank lines.
const headBytes = 1<<10 + len(armor.Header)

// ageLine matches a recipient's line in age's header, and the header's last line.
var ageLine = regexp.MustCompile(`-(> X25519|--) [A-Za-z0-9+/]{43}\n`)

// hasMarkOfAge is isEncrypted for a file whose first bytes may be damaged.
func hasMarkOfAge(contents []byte) bool {
	return ageLine.Match(contents) || bytes.Contains(contents, []byte(armor.Footer))
}

// ageFlags say how export files are encrypted and decrypted, in the format of age-encryption.org.
type ageFlags struct {
	recipients []string
	identity   string // a file's name
}

// encrypted returns fill, changed to encrypt what it writes if there are recipients.
func (f ageFlags) encrypted(fill func(io.Writer) error) func(io.Writer) error {
	if len(f.recipients) == 0 {
		return fill
	}
	return func(w io.Writer) error {
		var recipients []age.Recipient
		for _, text := range f.recipients {
			parsed, err := parseRecipients(text)
			if err != nil {
				return fmt.Errorf("--encrypt-to: %w", err)
			}
			recipients = append(recipients, parsed...)
		}
		plain, err := age.Encrypt(w, recipients...)
		if err != nil {
			return err
		}
		if err := fill(plain); err != nil {
			return err
		}
		return plain.Close()
	}
}

func parseRecipients(text string) ([]age.Recipient, error) {
	if strings.HasPrefix(text, "ssh-") {
		recipient, err := agessh.ParseRecipient(text)
		return []age.Recipient{recipient}, err
	}
	return age.ParseRecipients(strings.NewReader(text))
}

// decrypted returns the contents of a file, whether or not age has encrypted it.
func (f ageFlags) decrypted(file io.Reader) (io.Reader, error) {
	return decrypt(file, func() ([]age.Identity, error) {
		if f.identity == "" {
			return nil, errors.New("the file is encrypted; name the file with its key in --identity")
		}
		identities, err := readIdentities(f.identity)
		if err != nil {
			return nil, fmt.Errorf("--identity: %w", err)
		}
		return identities, nil
	})
}

// decrypt asks for identities only if the file is encrypted. Otherwise it returns a *bufio.Reader.
func decrypt(file io.Reader, find func() ([]age.Identity, error)) (io.Reader, error) {
	contents := bufio.NewReader(file)
	head, _ := contents.Peek(headBytes)
	if !isEncrypted(head) {
		return contents, nil
	}
	if file = contents; isArmoured(head) {
		file = armor.NewReader(contents)
	}
	identities, err := find()
	if err != nil {
		return nil, err
	}
	return age.Decrypt(file, identities...)
}

// readIdentities reads a file of age's keys or an SSH key. It asks for the passphrase of either, if it has one.
func readIdentities(path string) ([]age.Identity, error) {
	ask := func() ([]byte, error) {
		if !terminal.Is(os.Stdin) {
			return nil, fmt.Errorf("%s is under a passphrase, which can be asked for only on a terminal", path)
		}
		return terminal.PromptUnseen("Passphrase of " + path + ":")
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if bytes.HasPrefix(text, []byte("-----BEGIN")) && !isArmoured(text) {
		identity, err := agessh.ParseIdentity(text)
		if locked, ok := errors.AsType[*ssh.PassphraseMissingError](err); ok && locked.PublicKey != nil {
			identity, err = agessh.NewEncryptedSSHIdentity(locked.PublicKey, text, ask)
		}
		return []age.Identity{identity}, err
	}
	keys, err := decrypt(bytes.NewReader(text), func() ([]age.Identity, error) {
		secret, err := ask()
		if err != nil {
			return nil, err
		}
		identity, err := age.NewScryptIdentity(string(secret))
		return []age.Identity{identity}, err
	})
	if err != nil {
		return nil, err
	}
	return age.ParseIdentities(keys)
}

// A faultReader keeps the first error of its reader but for the end, which the replica's client would report as a lost call.
type faultReader struct {
	io.Reader
	fault atomic.Pointer[error]
}

func (r *faultReader) Read(b []byte) (int, error) {
	n, err := r.Reader.Read(b)
	if err != nil && err != io.EOF {
		r.fault.CompareAndSwap(nil, new(fmt.Errorf("the file is damaged or cut short: %w", err)))
	}
	return n, err
}

// explain gives that error in the place of another that it may have caused.
func (r *faultReader) explain(err error) error {
	if fault := r.fault.Load(); fault != nil && err != nil {
		return *fault
	}
	return err
}

// readExport is decrypted, but also reads the export files that a repair or a drop leaves in an encrypted folder.
// It returns the size of the contents, given that of the file. Either is 0 if it is unknown.
func (g *globals) readExport(file *os.File, size int64) (io.Reader, int64, error) {
	if contents := g.readOwnExport(file.Name(), size); contents != nil {
		return bytes.NewReader(contents), int64(len(contents)), nil
	}
	contents, err := g.age.decrypted(file)
	if _, isPlain := contents.(*bufio.Reader); !isPlain {
		size = 0
	}
	return contents, size, err
}

// readOwnExport returns nil unless a file is an export under the folder's encryption. The file may have been moved or renamed.
func (g *globals) readOwnExport(path string, size int64) []byte {
	if g.secret == nil || size == 0 {
		return nil
	}
	if head, err := readHead(path, 64); err != nil || opfile.IsExport(head) || isEncrypted(head) {
		return nil
	}
	own, ownErr := g.folder()
	plain, err := disk.Dir(filepath.Dir(path))
	if ownErr != nil || err != nil {
		return nil
	}
	contents, err := disk.ReadFile(crypt.Like(own, plain), filepath.Base(path))
	if err != nil || !opfile.IsExport(contents) {
		return nil
	}
	return contents
}
