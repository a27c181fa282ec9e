package tidewatch

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"tidewatch.example/tidewatch/internal/store/crypt"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/local"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/vault"
)

// valuesFolder has the erasable values, within the replica's folder.
const valuesFolder = vault.Folder

var errEmptySecret = errorf(ErrBadRequest, "the passphrase or key is empty")

// Encrypt encrypts the folder dir, making it if need be, and unlocks it. For a folder that is encrypted already it is
// [Unlock], so an app may call it at every start. The secret is a passphrase, or 32 random bytes from the system's keystore.
// Without the secret, nothing in the folder can be read again.
//
// The folder must not be open, and the disk needs room for a copy of it. A crash leaves it wholly plain or wholly encrypted.
//
// A stolen disk then gives away neither the rows nor the device's key. Folders are plain by default, because every start needs the secret,
// and unsent writes are lost with it. Encrypt the folder of any device that may be stolen. See journal/encrypted-folder.md for the cost.
func Encrypt(dir string, secret []byte) error {
	if len(secret) == 0 {
		return errEmptySecret
	}
	plain, subfolders, err := plainFolders(dir)
	if err != nil {
		return wrap(err)
	}
	if IsEncrypted(dir) {
		return Unlock(dir, secret)
	}
	lock, err := replica.Lock(dir)
	if err != nil {
		return wrap(err)
	}
	defer lock.Close()
	if IsEncrypted(dir) { // The lock's last holder has done it.
		return wrap(crypt.Unlock(secret, true, plain, subfolders...))
	}
	if err := errors.Join(oplog.CheckVersion(plain), os.RemoveAll(filepath.Join(dir, scratchFolder)), refuseOutliers(dir)); err != nil {
		return wrap(err)
	}
	local.NoteRestore(dir) // The new files will not show a restore, and must not pass for one.
	isMarkedHere := local.IsStamped(dir) && !local.IsCopy(dir)
	err = crypt.Encrypt(secret, plain, subfolders...)
	if isMarkedHere {
		local.MarkOrigin(dir)
		local.MarkClosed(dir)
	}
	return wrap(err)
}

// refuseOutliers fails if a replica's folder has a subfolder of the owner's, or a link to a file, which would stay as they are.
func refuseOutliers(dir string) error {
	for _, within := range []string{"", valuesFolder} {
		entries, err := os.ReadDir(filepath.Join(dir, within))
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		for _, entry := range entries {
			if path := filepath.Join(within, entry.Name()); entry.IsDir() && path != valuesFolder && entry.Name() != "lost+found" {
				return fmt.Errorf("%q %w", path, crypt.ErrForeignFile)
			} else if entry.Type() == os.ModeSymlink && path != valuesFolder {
				return errorf(ErrBadRequest, "%q is a link, whose target would stay readable; move the file itself into the folder", path)
			}
		}
	}
	return nil
}

// Unlock lets this process use an encrypted folder, in [Open] and in every other call that takes a folder. Until then they fail
// with [ErrNeedsSecret]. A wrong secret fails with [ErrWrongSecret], and changes nothing.
func Unlock(dir string, secret []byte) error {
	if !IsEncrypted(dir) {
		return wrap(crypt.ErrPlain)
	}
	plain, subfolders, err := plainFolders(dir)
	if err != nil {
		return wrap(err)
	}
	lock, err := disk.Lock(dir)
	if err == nil {
		defer lock.Close()
	}
	return wrap(crypt.Unlock(secret, err == nil, plain, subfolders...))
}

// ForgetSecret undoes [Unlock]. A [DB] that is open goes on working.
func ForgetSecret(dir string) {
	if plain, err := disk.Dir(dir); err == nil {
		crypt.Forget(plain)
	}
}

// ChangeSecret gives an encrypted folder another passphrase or key. The folder must not be open. After a crash, exactly one of
// the two secrets works. After an error the old one does, unless the error says to keep both.
// The files are not encrypted anew, so the old secret with an old copy of the folder still reads them.
func ChangeSecret(dir string, old, fresh []byte) error {
	if len(fresh) == 0 {
		return errEmptySecret
	}
	plain, err := disk.Dir(dir)
	if err != nil {
		return wrap(err)
	}
	lock, err := replica.Lock(dir)
	if err != nil {
		return wrap(err)
	}
	defer lock.Close()
	return wrap(crypt.ChangeSecret(plain, old, fresh))
}

// IsEncrypted reports whether dir is an encrypted folder. Like every call that takes
// a folder, it first finishes or undoes an [Encrypt] that a crash has cut short.
func IsEncrypted(dir string) bool {
	if _, err := os.Stat(dir); err != nil {
		return false
	}
	plain, err := tidyFolder(dir)
	return err == nil && crypt.IsEncrypted(plain)
}

// plainFolders returns a replica's folders as they are on the disk.
func plainFolders(dir string) (top disk.FS, subfolders []disk.FS, err error) {
	if top, err = disk.Dir(dir); err != nil {
		return nil, nil, err
	}
	if _, err := os.Stat(filepath.Join(dir, valuesFolder)); errors.Is(err, os.ErrNotExist) {
		return top, nil, nil
	}
	values, err := disk.Dir(filepath.Join(dir, valuesFolder))
	return top, []disk.FS{values}, err
}

// tidyFolder returns the folder at dir as it is on the disk, once it is wholly plain or wholly encrypted.
func tidyFolder(dir string) (disk.FS, error) {
	plain, subfolders, err := plainFolders(dir)
	if err != nil || !crypt.HasDrafts(plain, subfolders...) {
		return disk.Dir(dir)
	}
	if lock, err := disk.Lock(dir); err == nil {
		defer lock.Close()
		_ = crypt.Tidy(plain, subfolders...) // A plain folder works with stray drafts, and Unlock refuses an unfinished one.
	}
	return plain, nil
}

// openFolder returns the folder at dir as its replica sees it, making it if need be.
func openFolder(dir string) (disk.FS, error) {
	plain, err := tidyFolder(dir)
	if err != nil {
		return nil, err
	}
	return crypt.Open(plain)
}
