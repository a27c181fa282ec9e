package replica

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"runtime"
	"strings"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
)

const (
	keyFile = "key"
	// newKeyFile has the public half of a key that was made in this folder, until the device learns of a grant to it.
	// The program follows the key with madeHere. A file without that is the owner's own word, which holds in a copy too.
	newKeyFile = "new-key"
	madeHere   = " was made here"
	// databaseFile names the database, for when damage leaves the log without its genesis.
	databaseFile = "database-id"
	// TokenFile holds the API's bearer token.
	TokenFile = "api-token"
)

// Lock claims the folder at path. It waits a little for another holder, which
// may be a short command, or a process that was just killed.
func Lock(path string) (io.Closer, error) {
	for deadline := time.Now().Add(limit.LockWait); ; time.Sleep(20 * time.Millisecond) {
		lock, err := disk.Lock(path)
		if !errors.Is(err, disk.ErrLocked) || time.Now().After(deadline) {
			return lock, err
		}
	}
}

// ReadKey returns the device's key. If there is none, the error wraps
// fs.ErrNotExist.
func ReadKey(folder disk.FS) (*op.Signer, error) {
	text, err := disk.ReadFile(folder, keyFile)
	if err != nil {
		return nil, fmt.Errorf("reading the device's key: %w", err)
	}
	seed, err := hex.DecodeString(string(bytes.TrimSpace(text)))
	if err != nil || len(seed) != 32 {
		return nil, fmt.Errorf("the file %q does not hold 64 hex digits; restore it from a backup, or move it away to get a new key. "+
			"If the folder was encrypted, it needs its file \"encryption\", and a copy of the key from after the encryption", keyFile)
	}
	return op.NewSigner([32]byte(seed)), nil
}

// EnsureKey is ReadKey, but makes a key if there is none. The caller holds the
// folder's lock.
func EnsureKey(folder disk.FS) (*op.Signer, error) {
	signer, err := ReadKey(folder)
	if !errors.Is(err, fs.ErrNotExist) {
		return signer, err
	}
	if runtime.GOOS == "js" {
		signer = op.GenerateBrowserSigner()
	} else {
		signer = op.GenerateSigner()
	}
	err = disk.WriteFile(folder, newKeyFile, fmt.Appendln(nil, signer.Key().String()+madeHere))
	if err == nil {
		err = disk.WriteFile(folder, keyFile, fmt.Appendf(nil, "%x\n", signer.Seed()))
	}
	if err != nil {
		return nil, fmt.Errorf("saving the device's key: %w", err)
	}
	return signer, nil
}

// IsNewKey reports whether the folder says that a key has never been used. One that
// has been put there may have written elsewhere, so a failure to read counts as no.
func IsNewKey(folder disk.FS, key op.Key) bool {
	text, err := disk.ReadFile(folder, newKeyFile)
	return err == nil && strings.TrimSuffix(string(bytes.TrimSpace(text)), madeHere) == key.String()
}

// ForgetMadeKey is ForgetNewKey for a copied folder. It leaves a file that the owner has written.
func ForgetMadeKey(folder disk.FS) error {
	text, err := disk.ReadFile(folder, newKeyFile)
	if err != nil || !bytes.Contains(text, []byte(madeHere)) {
		return err
	}
	return ForgetNewKey(folder)
}

// ForgetNewKey has the folder stop saying that, and syncs its names.
func ForgetNewKey(folder disk.FS) error {
	return errors.Join(folder.Remove(newKeyFile), folder.Sync())
}

// recallDB returns the database that the folder has held, or zero if that is not known.
func recallDB(folder disk.FS) op.ID {
	text, _ := disk.ReadFile(folder, databaseFile)
	db, _ := op.ParseID(string(bytes.TrimSpace(text)))
	return db
}

// noteDB records which database the folder holds, if any. A failure is made good at the next call.
func noteDB(folder disk.FS, db op.ID) {
	if db != (op.ID{}) && db != recallDB(folder) {
		_ = disk.WriteFile(folder, databaseFile, []byte(db.String()+"\n"))
	}
}

// ReadToken returns the API's bearer token. If there is none, the error wraps
// fs.ErrNotExist.
func ReadToken(folder disk.FS) (string, error) {
	text, err := disk.ReadFile(folder, TokenFile)
	token := string(bytes.TrimSpace(text))
	if err == nil && token == "" {
		err = fs.ErrNotExist
	}
	if err != nil {
		return "", fmt.Errorf("reading the API's token: %w", err)
	}
	return token, nil
}

// EnsureToken is ReadToken, but makes a token if there is none. The caller
// holds the folder's lock.
func EnsureToken(folder disk.FS) (string, error) {
	token, err := ReadToken(folder)
	if !errors.Is(err, fs.ErrNotExist) {
		return token, err
	}
	token = rand.Text()
	if err := disk.WriteFile(folder, TokenFile, []byte(token+"\n")); err != nil {
		return "", fmt.Errorf("saving the API's token: %w", err)
	}
	return token, nil
}
