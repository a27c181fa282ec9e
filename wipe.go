package tidewatch

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"tidewatch.example/tidewatch/internal/node"
	"tidewatch.example/tidewatch/internal/store/crypt"
	"tidewatch.example/tidewatch/internal/store/disk"
)

// Wipe hands over what only this device has, closes the DB and deletes its folder, with the device's key. Files that are not the replica's stay.
//
// It fails with [ErrConstraint], and deletes nothing, unless a trusted keeper confirms each erasable value and a linked member confirms the
// operations. It waits for as long as values are moving. It also refuses a founder without whom the founders could not act.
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

// deleteFolder removes a replica's files and lets go of their lock. The key and what unlocks it go last, so a wipe that is cut off can be repeated.
func deleteFolder(dir string, lock io.Closer) error {
	const lockFile = "lock"
	isLast := func(name string) bool { return name == "key" || strings.HasPrefix(name, "encryption") }
	inValues := filepath.Join(dir, valuesFolder)
	var err error
	if disk.HasDir(inValues) {
		err = removeOwnFiles(inValues, func(string) bool { return true })
	}
	err = errors.Join(err, disk.RemoveDir(filepath.Join(dir, scratchFolder)))
	for _, isChosen := range []func(string) bool{
		func(name string) bool { return !isLast(name) && name != lockFile },
		func(name string) bool { return name == "key" },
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
