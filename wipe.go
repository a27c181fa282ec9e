package tidewatch

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strings"

	"tidewatch.example/tidewatch/internal/node"
	"tidewatch.example/tidewatch/internal/store/crypt"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/local"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// Wipe hands over what only this device has, closes the DB and deletes its folder, with the device's key. Files that are not the replica's stay.
//
// It fails with [ErrConstraint], and deletes nothing, unless trusted keepers confirm each erasable value and all the
// operations. It waits for as long as values are moving. It also refuses a founder that has not been retired.
// It does not end the key's grants, so have a superior revoke the device first.
func (db *DB) Wipe(ctx context.Context, w Wipe) error {
	db.replacing.Lock()
	err := node.StopToWipe(ctx, db.node.Load(), w)
	if err == nil {
		db.wiping.Store(true)
		db.end()
	}
	db.replacing.Unlock()
	if err != nil {
		return db.wrap(err)
	}
	return db.Close()
}

// Wiped is closed once [DB.Wipe] has closed the DB.
func (db *DB) Wiped() <-chan struct{} { return db.wiped }

// wipeMark is the file that says that a folder may be deleted. It has the hash and the identity of the key's file,
// so that it condemns no other replica, and no backup of this one.
const wipeMark = "wiping"

func markOf(dir string, folder disk.FS) ([]byte, error) {
	key, err := disk.ReadFile(folder, "key")
	sum := sha256.Sum256(key)
	return append(sum[:], local.Identity(filepath.Join(dir, "key"))...), err
}

// FinishWipe deletes what is left in dir if a [DB.Wipe] was cut off after it had been allowed, and reports whether that was so.
// [Open], [Init] and [DeviceKey] begin with it.
func FinishWipe(dir string) (wasCut bool, err error) {
	if !disk.HasDir(dir) {
		return false, nil
	}
	folder, err := disk.Dir(dir)
	if err != nil {
		return false, wrap(err)
	}
	if _, err := disk.ReadFile(folder, wipeMark); err != nil {
		return false, nil
	}
	lock, err := replica.Lock(dir)
	if err != nil {
		return false, wrap(err)
	}
	mark, err := disk.ReadFile(folder, wipeMark) // The lock's last holder may have finished.
	if err != nil {
		return false, wrap(lock.Close())
	}
	present, err := markOf(dir, folder)
	isCondemned := bytes.Equal(mark, present)
	if errors.Is(err, fs.ErrNotExist) { // A wipe deletes the log before the key, so a log without a key has been put here since.
		var hasLog bool
		hasLog, err = disk.Exists(folder, "ops.log")
		isCondemned = !hasLog
	}
	switch {
	case err != nil:
		return false, wrap(errors.Join(err, lock.Close()))
	case isCondemned:
		return true, wrap(deleteFolder(dir, lock))
	}
	return false, wrap(errors.Join(folder.Remove(wipeMark), lock.Close()))
}

// markAndDelete is the end of a wipe. A full disk does not stop it, since the mark serves only a wipe that is cut off.
func markAndDelete(dir string, lock io.Closer) error {
	if folder, err := disk.Dir(dir); err == nil {
		if mark, err := markOf(dir, folder); err == nil {
			_ = disk.WriteFile(folder, wipeMark, mark)
		}
	}
	return deleteFolder(dir, lock)
}

// deleteFolder removes a replica's files and lets go of their lock. The key, what unlocks it and the mark go last.
func deleteFolder(dir string, lock io.Closer) error {
	const lockFile = "lock"
	unlocks := func(name string) bool { return strings.HasPrefix(name, "encryption") }
	isLast := func(name string) bool { return name == "key" || unlocks(name) || name == wipeMark }
	inValues := filepath.Join(dir, valuesFolder)
	var err error
	if disk.HasDir(inValues) {
		err = removeOwnFiles(inValues, func(string) bool { return true })
	}
	err = errors.Join(err, disk.RemoveDir(filepath.Join(dir, scratchFolder)))
	for _, isChosen := range []func(string) bool{
		func(name string) bool { return !isLast(name) && name != lockFile },
		func(name string) bool { return name == "key" },
		unlocks,
		isLast,
	} {
		if err == nil {
			err = removeOwnFiles(dir, isChosen)
		}
	}
	if err = errors.Join(err, lock.Close()); err == nil { // Windows removes no file that is open.
		ForgetSecret(dir)
		err = removeOwnFiles(dir, func(name string) bool { return name == lockFile })
	}
	if err != nil {
		return fmt.Errorf("the device has handed everything over, but some files in %s are left; delete them: %w", dir, err)
	}
	disk.RemoveEmptyDir(inValues)
	disk.RemoveEmptyDir(dir)
	return nil
}

// removeOwnFiles removes some of a replica's files from a folder, durably.
func removeOwnFiles(dir string, isChosen func(name string) bool) error {
	folder, err := disk.Dir(dir)
	if err != nil {
		return err
	}
	names, err := folder.List()
	for _, name := range names {
		if crypt.IsReserved(name) && isChosen(name) {
			err = errors.Join(err, folder.Remove(name))
		}
	}
	return errors.Join(err, folder.Sync())
}
