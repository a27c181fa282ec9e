package crypt

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"

	"tidewatch.example/tidewatch/internal/store/disk"
)

// A folder is encrypted in three stages. Each file is copied to an encrypted draft, the key file is written, and the drafts
// replace their originals. A draft's name has a tag, which is a hash of the key's id and of the original. After a crash, a draft
// replaces a file only if the tag still fits. So a draft that a backup has kept from an earlier try never replaces anything.

const draftSuffix = "~encrypted"

// draftName matches a draft's original and its tag. The drafts of d1b82ab3 have no tag.
var draftName = regexp.MustCompile(`^([^~]+)(?:~([0-9a-f]{32}))?` + draftSuffix + `$`)

// A draft is the encrypted copy of a file.
type draft struct {
	folder              disk.FS
	name, original, tag string
}

// Encrypt encrypts a plain folder and its subfolders, and unlocks it. The caller holds the folder's lock.
func Encrypt(secret []byte, plain disk.FS, subfolders ...disk.FS) error {
	var key Key
	rand.Read(key[:])
	sealed := seal(key, secret)
	err := Tidy(plain, subfolders...)
	var drafts []draft
	for _, folder := range append(subfolders, plain) {
		if err == nil {
			drafts, err = appendDrafts(drafts, folder, sealed, key)
		}
	}
	if err == nil {
		err = sealed.write(plain)
	}
	if err == nil {
		err = adopt(drafts, append(subfolders, plain))
	}
	if err != nil && IsEncrypted(plain) {
		return fmt.Errorf("the folder needs its new passphrase or key from now on, and the next start finishes encrypting it: %w", err)
	} else if err != nil {
		return errors.Join(err, Tidy(plain, subfolders...))
	}
	unlocked.Store(sealed.id(), key)
	return nil
}

// Tidy ends an Encrypt that a crash has cut short, as far as that needs no secret. The caller holds the folder's lock.
func Tidy(plain disk.FS, subfolders ...disk.FS) error {
	drafts, err := listDrafts(append(subfolders, plain))
	if err != nil || len(drafts) == 0 {
		return err
	}
	sealed, err := readSealed(plain)
	if errors.Is(err, ErrPlain) {
		return changeEach(drafts, func(d draft) error { return d.folder.Remove(d.name) })
	} else if err != nil {
		return err
	}
	if drafts, err = fitting(drafts, sealed); err != nil {
		return err
	}
	return adopt(drafts, append(subfolders, plain))
}

// HasDrafts reports whether Tidy may have anything to do.
func HasDrafts(plain disk.FS, subfolders ...disk.FS) bool {
	drafts, _ := listDrafts(append(subfolders, plain))
	return len(drafts) > 0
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
	drafts, err := listDrafts(append(subfolders, plain))
	for i, d := range drafts {
		if err == nil && d.tag == "" {
			drafts[i].tag, err = tagOf(Wrap(d.folder, key), d.name, sealed)
		}
	}
	if err == nil {
		drafts, err = fitting(drafts, sealed)
	}
	switch {
	case err != nil:
		return err
	case isHeld:
		_ = sealed.write(plain) // A failure to mend a key file, as on a full disk, is no reason to refuse.
		if err := adopt(drafts, append(subfolders, plain)); err != nil {
			return err
		}
	case len(drafts) > 0:
		return disk.ErrLocked
	}
	unlocked.Store(sealed.id(), key)
	return nil
}

func listDrafts(folders []disk.FS) (drafts []draft, err error) {
	for _, folder := range folders {
		names, err := folder.List()
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			if match := draftName.FindStringSubmatch(name); match != nil && IsOwnFile(match[1]) {
				drafts = append(drafts, draft{folder, name, match[1], match[2]})
			}
		}
	}
	return drafts, nil
}

// fitting picks the drafts whose tags fit the folder's key, and their originals as those are now.
func fitting(drafts []draft, sealed sealedKey) (picked []draft, err error) {
	var names []string
	for i, d := range drafts {
		if i == 0 || d.folder != drafts[i-1].folder {
			if names, err = d.folder.List(); err != nil {
				return nil, err
			}
		}
		if _, exists := slices.BinarySearch(names, d.original); !exists {
			continue
		}
		tag, err := tagOf(d.folder, d.original, sealed)
		if err != nil {
			return nil, err
		}
		if tag == d.tag {
			picked = append(picked, d)
		}
	}
	return picked, nil
}

// adopt puts drafts in the places of their originals.
func adopt(drafts []draft, folders []disk.FS) error {
	for _, folder := range folders { // A process that was killed may have written the key file or adopted drafts, and not synced the names.
		if err := folder.Sync(); err != nil {
			return err
		}
	}
	return changeEach(drafts, func(d draft) error { return d.folder.Rename(d.name, d.original) })
}

// changeEach renames or removes each draft, and syncs each folder's names.
func changeEach(drafts []draft, change func(draft) error) error {
	for i, d := range drafts {
		err := change(d)
		if isFoldersLast := i == len(drafts)-1 || drafts[i+1].folder != d.folder; isFoldersLast || err != nil {
			err = errors.Join(err, d.folder.Sync())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// appendDrafts writes the drafts of one folder.
func appendDrafts(drafts []draft, plain disk.FS, sealed sealedKey, key Key) ([]draft, error) {
	names, err := plain.List()
	if err != nil {
		return nil, err
	}
	names = slices.DeleteFunc(names, plainFiles.MatchString)
	for _, name := range names {
		if !IsOwnFile(name) {
			return nil, fmt.Errorf("%q %w", name, ErrForeignFile)
		}
	}
	for _, name := range names {
		tag, err := tagOf(plain, name, sealed)
		d := draft{plain, name + "~" + tag + draftSuffix, name, tag}
		if err == nil {
			err = d.write(key)
		}
		if err != nil {
			return nil, fmt.Errorf("encrypting %s: %w", name, err)
		}
		drafts = append(drafts, d)
	}
	return drafts, plain.Sync()
}

func (d draft) write(key Key) error {
	file, err := Wrap(d.folder, key).Open(d.name)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := copyFile(io.NewOffsetWriter(file, 0), d.folder, d.original); err != nil {
		return err
	}
	return file.Sync()
}

func tagOf(folder disk.FS, name string, sealed sealedKey) (string, error) {
	hash := sha256.New()
	hash.Write([]byte(sealed.id()))
	err := copyFile(hash, folder, name)
	return fmt.Sprintf("%.16x", hash.Sum(nil)), err
}

func copyFile(to io.Writer, folder disk.FS, name string) error {
	file, err := folder.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.CopyBuffer(to, io.NewSectionReader(file, 0, 1<<62), make([]byte, pieceBytes))
	return err
}
