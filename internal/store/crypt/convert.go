package crypt

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"

	"tidewatch.example/tidewatch/internal/store/disk"
)

// A folder is encrypted in three stages. Each file is copied to an encrypted draft, the key file is
// written, and the drafts replace their originals. A crash before the key file leaves a plain folder
// with stray drafts, which the next try removes. After a later crash, Unlock finishes the last stage.

const draftSuffix = "~encrypted"

var (
	// ownFiles matches the files that a replica reads through its FS.
	ownFiles = regexp.MustCompile(`^([0-9a-f]{64}|key|new-key|ops|draft\.ops|journal|tables|salvage|dropped|replacing|loans|requests|first-received|notices|` +
		`database-id|api-token|sql-history|erasure|(invites|joined|peers|successions|catching-up|request-warnings)\.json)($|\.)`)
	// plainFiles matches those that are never encrypted. They hold marks, and the addresses of a running process.
	plainFiles = regexp.MustCompile(`^(encryption|lock|listen|origin(-stamp|-pulse|-tickets)?|api-(addr|run|spare)|\.DS_Store)($|\.)`)
)

// ErrForeignFile means that a folder has a file that is not the replica's, and that would be of no use if it were encrypted.
var ErrForeignFile = errors.New("is not one of the replica's files; move it out of the folder first")

// IsOwnFile reports whether an encrypted folder's file of this name is encrypted.
func IsOwnFile(name string) bool { return ownFiles.MatchString(name) }

// Encrypt encrypts a plain folder and its subfolders, and unlocks it. The caller holds the folder's lock.
func Encrypt(secret []byte, plain disk.FS, subfolders ...disk.FS) error {
	var key Key
	rand.Read(key[:])
	folders := append(subfolders, plain)
	removeDrafts := func() error { return eachDraft(folders, disk.FS.Remove) }
	if err := removeDrafts(); err != nil {
		return err
	}
	for _, folder := range folders {
		if err := writeDrafts(folder, key); err != nil {
			return errors.Join(err, removeDrafts())
		}
	}
	sealed := seal(key, secret)
	if err := finish(sealed, plain, subfolders); err != nil {
		return err
	}
	unlocked.Store(sealed.id(), key)
	return nil
}

// Unlock lets this process Open an encrypted folder. If isHeld says that the caller has the folder's lock, Unlock first
// finishes what a crash has cut short. Otherwise it fails with disk.ErrLocked while the folder is being encrypted.
func Unlock(secret []byte, isHeld bool, plain disk.FS, subfolders ...disk.FS) error {
	sealed, err := readSealed(plain)
	if err != nil {
		return err
	}
	key, err := sealed.open(secret)
	if err != nil {
		return err
	}
	unfinished := disk.ErrLocked
	if isHeld {
		unfinished = finish(sealed, plain, subfolders)
	}
	// A failure to mend a key file, as on a full disk, is no reason to refuse.
	if err := eachDraft([]disk.FS{plain}, func(disk.FS, string) error { return unfinished }); err != nil {
		return err
	}
	unlocked.Store(sealed.id(), key)
	return nil
}

// finish runs the last two stages. The top folder comes last, so it has a draft for as long as any folder does.
func finish(sealed sealedKey, plain disk.FS, subfolders []disk.FS) error {
	// A process that was killed may have written the key file, and not synced its name.
	if err := errors.Join(sealed.write(plain), plain.Sync()); err != nil {
		return err
	}
	return eachDraft(append(subfolders, plain), func(folder disk.FS, draft string) error {
		return folder.Rename(draft, strings.TrimSuffix(draft, draftSuffix))
	})
}

// eachDraft calls do with the drafts of one folder after another, and syncs each folder's names.
func eachDraft(folders []disk.FS, do func(folder disk.FS, draft string) error) error {
	for _, folder := range folders {
		names, err := folder.List()
		for _, name := range names {
			if err == nil && strings.HasSuffix(name, draftSuffix) {
				err = do(folder, name)
			}
		}
		if err := errors.Join(err, folder.Sync()); err != nil {
			return err
		}
	}
	return nil
}

func writeDrafts(plain disk.FS, key Key) error {
	names, err := plain.List()
	for _, name := range names {
		if !IsOwnFile(name) && !plainFiles.MatchString(name) {
			return fmt.Errorf("%q %w", name, ErrForeignFile)
		}
	}
	for _, name := range names {
		if err == nil && IsOwnFile(name) {
			err = writeDraft(plain, key, name)
		}
	}
	return errors.Join(err, plain.Sync())
}

func writeDraft(plain disk.FS, key Key, name string) error {
	original, err := plain.Open(name)
	if err != nil {
		return err
	}
	defer original.Close()
	draft, err := Wrap(plain, key).Open(name + draftSuffix)
	if err != nil {
		return err
	}
	defer draft.Close()
	if _, err := io.CopyBuffer(io.NewOffsetWriter(draft, 0), io.NewSectionReader(original, 0, 1<<62), make([]byte, pieceBytes)); err != nil {
		return fmt.Errorf("encrypting %s: %w", name, err)
	}
	return draft.Sync()
}
