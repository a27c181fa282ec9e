package cli

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"filippo.io/age"
	"filippo.io/age/armor"

	"tidewatch.example/tidewatch/internal/store/crypt"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/opfile"
)

// isEncrypted reports whether a file that begins with these bytes is one of age's, in its binary form or as text.
func isEncrypted(head []byte) bool {
	return bytes.HasPrefix(head, []byte("age-encryption.org/")) || bytes.HasPrefix(head, []byte(armor.Header))
}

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
		recipients, err := age.ParseRecipients(strings.NewReader(strings.Join(f.recipients, "\n")))
		if err != nil {
			return fmt.Errorf("--encrypt-to: %w", err)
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

// decrypted returns the contents of a file, whether or not age has encrypted it.
func (f ageFlags) decrypted(file io.Reader) (io.Reader, error) {
	contents := bufio.NewReader(file)
	head, _ := contents.Peek(len(armor.Header))
	if !isEncrypted(head) {
		return contents, nil
	}
	file = contents
	if string(head) == armor.Header {
		file = armor.NewReader(contents)
	}
	if f.identity == "" {
		return nil, fmt.Errorf("the file is encrypted; name the file with its key in --identity")
	}
	text, err := os.ReadFile(f.identity)
	if err != nil {
		return nil, err
	}
	identities, err := age.ParseIdentities(bytes.NewReader(text))
	if err != nil {
		return nil, fmt.Errorf("--identity: %w", err)
	}
	return age.Decrypt(file, identities...)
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
