package crypt

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"

	"golang.org/x/crypto/argon2"
	"golang.org/x/crypto/chacha20poly1305"

	"tidewatch.example/tidewatch/internal/store/disk"
)

var (
	// ErrNeedsSecret means that a folder is encrypted, and that this process has not unlocked it.
	ErrNeedsSecret = errors.New("the folder is encrypted, and needs its passphrase or key")
	// ErrWrongSecret means that a secret is not the folder's. Nothing has been changed.
	ErrWrongSecret = errors.New("that is not the folder's passphrase or key")
	// ErrSecretInDoubt means that a change of the secret could be neither finished nor undone.
	ErrSecretInDoubt = errors.New("the change could be neither finished nor undone, so keep both the old and the new passphrase or key")
	// ErrPlain means that a folder is not encrypted.
	ErrPlain = errors.New("the folder is not encrypted")
)

// keyFiles each have a sealedKey. The first that is sound counts, so replacing that one commits a change.
var keyFiles = []string{"encryption", "encryption.copy"}

// A sealedKey is the magic line, the key's id, a salt, the key under ChaCha20-Poly1305, and a SHA-256 of all that. The
// checksum tells damage from a wrong secret. The cipher's key comes from the secret and the salt, so no nonce is needed.
type sealedKey []byte

const (
	keyMagic    = "tidewatch encryption 1\n"
	saltAt      = len(keyMagic) + sha256.Size
	boxAt       = saltAt + 16
	checksumAt  = boxAt + len(Key{}) + chacha20poly1305.Overhead
	sealedBytes = checksumAt + sha256.Size
)

// stretchKiB is the memory that stretch takes. Only tests change it.
var stretchKiB uint32 = 64 << 10

// stretch makes guessing a secret slow. The costs are the second choice of RFC 9106, which a phone can afford.
func stretch(secret, salt []byte) []byte {
	const passes, lanes = 3, 4
	return argon2.IDKey(secret, salt, passes, stretchKiB, lanes, chacha20poly1305.KeySize)
}

func seal(key Key, secret []byte) sealedKey {
	id, salt := sha256.Sum256(key[:]), make([]byte, boxAt-saltAt)
	rand.Read(salt)
	aead, _ := chacha20poly1305.New(stretch(secret, salt)) // It fails only for a key of the wrong size.
	sealed := aead.Seal(slices.Concat([]byte(keyMagic), id[:], salt), make([]byte, aead.NonceSize()), key[:], nil)
	checksum := sha256.Sum256(sealed)
	return append(sealed, checksum[:]...)
}

func (s sealedKey) id() string { return string(s[len(keyMagic):saltAt]) }

func (s sealedKey) open(secret []byte) (Key, error) {
	aead, _ := chacha20poly1305.New(stretch(secret, s[saltAt:boxAt]))
	key, err := aead.Open(nil, make([]byte, aead.NonceSize()), s[boxAt:checksumAt], nil)
	if err != nil {
		return Key{}, ErrWrongSecret
	}
	return Key(key), nil
}

// readSealed fails with ErrPlain if the folder has neither key file.
func readSealed(plain disk.FS) (sealedKey, error) {
	var faults error
	for _, name := range keyFiles {
		b, err := disk.ReadFile(plain, name)
		switch {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			faults = errors.Join(faults, err)
		case len(b) == sealedBytes && bytes.HasPrefix(b, []byte(keyMagic)) && sha256.Sum256(b[:checksumAt]) == [sha256.Size]byte(b[checksumAt:]):
			return b, nil
		default:
			faults = errors.Join(faults, fmt.Errorf("the file %q is damaged, or from a later build; restore it from a copy of the folder", name))
		}
	}
	if faults == nil {
		return nil, ErrPlain
	}
	return nil, faults
}

// write replaces each key file that differs from s, in order. It replaces none until it has found room for all.
func (s sealedKey) write(plain disk.FS) error {
	differing := slices.DeleteFunc(slices.Clone(keyFiles), func(name string) bool {
		b, _ := disk.ReadFile(plain, name)
		return bytes.Equal(b, s)
	})
	return s.replace(plain, differing)
}

// replace writes the last file's successor, replaces the earlier files, and only then the last.
func (s sealedKey) replace(plain disk.FS, names []string) error {
	last := len(names) - 1
	if last < 0 {
		return nil
	}
	return disk.Replace(plain, names[last], func(w io.Writer) error {
		if _, err := w.Write(s); err != nil {
			return err
		}
		return s.replace(plain, names[:last])
	})
}

// IsEncrypted reports whether a folder has a key file, sound or not.
func IsEncrypted(plain disk.FS) bool {
	names, _ := plain.List()
	return slices.ContainsFunc(keyFiles, func(name string) bool { return slices.Contains(names, name) })
}

// unlocked has the Key of each folder that this process has unlocked, by the key's id.
var unlocked sync.Map

// Open returns the folder as its replica sees it: plain itself, unless that is encrypted.
func Open(plain disk.FS) (disk.FS, error) {
	sealed, err := readSealed(plain)
	if errors.Is(err, ErrPlain) {
		return plain, nil
	} else if err != nil {
		return nil, err
	}
	key, ok := unlocked.Load(sealed.id())
	if !ok {
		return nil, ErrNeedsSecret
	}
	return Wrap(plain, key.(Key)), nil
}

// Forget undoes Unlock. What Open has returned goes on working.
func Forget(plain disk.FS) {
	if sealed, err := readSealed(plain); err == nil {
		unlocked.Delete(sealed.id())
	}
}

// ChangeSecret puts the folder's key under another secret. After a crash, exactly one of the two secrets works.
// After a failure that is the old one, unless the error says otherwise. The caller holds the folder's lock.
func ChangeSecret(plain disk.FS, old, fresh []byte) error {
	sealed, err := readSealed(plain)
	if err != nil {
		return err
	}
	key, err := sealed.open(old)
	if err != nil {
		return err
	}
	if err = seal(key, fresh).write(plain); err == nil {
		return nil
	}
	if sealed.write(plain) != nil {
		return fmt.Errorf("%w: %w", ErrSecretInDoubt, err)
	}
	return err
}
