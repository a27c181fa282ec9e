package oplog

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/local"
)

const (
	// draftPrefix comes before the names of a log that is to replace the folder's.
	draftPrefix = "draft."
	// replacingFile lists the files of a finished draft, one a line. Writing it is the
	// commit point: until then the old log stands, and from then on the draft does.
	// It also has the size of each part of both logs. A backup that deletes nothing can keep
	// it beside a later log, so the commit counts only while every part has one of those sizes.
	replacingFile = "replacing"
)

// ownName matches the names of the files of a log and of its indexes. The folder may hold the
// user's files too, so nothing is removed or renamed for the mere beginning of its name.
// A draft of version 9 also had the files times and latest.
var ownName = regexp.MustCompile(`^ops\.((log|index|times)(\.part-\d{6,})?|ids\.\d+-\d+|checkpoint(\.tmp)?|latest|damaged)$`)

// Replace puts a new log in place of the folder's, which must be closed. Fill is given
// the old one, and the new one empty. A crash or a failure leaves one or the other, whole.
func Replace(folder disk.FS, o Options, fill func(old, fresh *Log) error) error {
	old, err := Open(folder, o)
	if err != nil {
		return err
	}
	if damage := old.Damage(); damage != nil {
		return errors.Join(fmt.Errorf("%w: %v", ErrDamaged, damage), old.Close())
	}
	names, err := writeDraft(draftFolder{folder}, o, func(fresh *Log) error { return fill(old, fresh) })
	if err == nil {
		err = old.levelJournal()
	}
	if err == nil { // The journal then fits either log, and the next Open brings it level.
		err = old.journal.Rewind(local.Rewind{})
	}
	if err == nil { // What the new log leaves out is to be gone from the folder.
		err = old.journal.Scrub()
	}
	err = errors.Join(err, old.Close())
	var sizes []string
	for _, log := range []disk.FS{folder, draftFolder{folder}} {
		if err == nil {
			sizes, err = appendSizes(sizes, log)
		}
	}
	if err == nil {
		err = disk.WriteFile(folder, replacingFile, []byte(strings.Join(append(names, sizes...), "\n")))
	}
	return errors.Join(err, settleDraft(folder))
}

// appendSizes appends a line of replacingFile for each part of a folder's log.
func appendSizes(lines []string, folder disk.FS) ([]string, error) {
	names, err := folder.List()
	for _, name := range names {
		if err != nil || !ownName.MatchString(name) || !strings.HasPrefix(name, logFile) {
			continue
		}
		var file disk.File
		if file, err = folder.Open(name); err == nil {
			size, sizing := file.Size()
			lines, err = append(lines, fmt.Sprint(name, " ", size)), errors.Join(sizing, file.Close())
		}
	}
	return lines, err
}

// isOutdated reports whether the log has been written to since a commit, which was then carried out. A commit of d1b82ab3 has no sizes.
func isOutdated(folder disk.FS, commit []string) (bool, error) {
	if !strings.Contains(commit[len(commit)-1], " ") {
		return false, nil
	}
	sizes, err := appendSizes(nil, folder)
	return slices.ContainsFunc(sizes, func(line string) bool { return !slices.Contains(commit, line) }), err
}

// writeDraft makes a durable log, and returns the names of its files.
func writeDraft(draft draftFolder, o Options, fill func(*Log) error) (names []string, err error) {
	log, err := open(draft, o.withDefaults(), func() (*local.Journal, error) { return local.Unkept(), nil })
	if err != nil {
		return nil, err
	}
	if err := errors.Join(fill(log), log.Close()); err != nil {
		return nil, err
	}
	if names, err = draft.List(); err != nil {
		return nil, err
	}
	for _, name := range names {
		file, err := draft.real.Open(draftPrefix + name)
		if err != nil {
			return nil, err
		}
		if err := errors.Join(file.Sync(), file.Close()); err != nil {
			return nil, err
		}
	}
	return names, draft.real.Sync()
}

// settleDraft moves a committed draft into place, and removes one that is not committed.
// It can be repeated after a crash at any point.
func settleDraft(folder disk.FS) error {
	present, err := folder.List()
	if err != nil {
		return err
	}
	if slices.Contains(present, replacingFile) {
		return adoptDraft(folder, present)
	}
	if !slices.ContainsFunc(present, isDraft) {
		return nil
	}
	// A commit that failed may yet turn up after a crash, unless its absence is made durable.
	if err := folder.Sync(); err != nil {
		return err
	}
	for _, name := range present {
		if !isDraft(name) {
			continue
		}
		if err := folder.Remove(name); err != nil {
			return err
		}
	}
	return nil
}

func isDraft(name string) bool {
	rest, found := strings.CutPrefix(name, draftPrefix)
	return found && ownName.MatchString(rest)
}

func adoptDraft(folder disk.FS, present []string) error {
	// An earlier process may have ended before the commit was durable.
	if err := folder.Sync(); err != nil {
		return err
	}
	list, err := disk.ReadFile(folder, replacingFile)
	if err != nil {
		return err
	}
	wanted := strings.Split(string(list), "\n")
	if !slices.Contains(wanted, logFile) {
		return fmt.Errorf("the file %q is damaged; rename each file %sops.* to ops.*, and remove it", replacingFile, draftPrefix)
	}
	isOutdated, err := isOutdated(folder, wanted)
	if err != nil {
		return err
	}
	for _, name := range present {
		switch {
		case isOutdated && isDraft(name):
			err = folder.Remove(name)
		case isOutdated:
		case isDraft(name):
			err = folder.Rename(name, strings.TrimPrefix(name, draftPrefix))
		case ownName.MatchString(name) && !slices.Contains(wanted, name):
			err = folder.Remove(name)
		}
		if err != nil {
			return err
		}
	}
	if err := folder.Sync(); err != nil {
		return err
	}
	if err := folder.Remove(replacingFile); err != nil {
		return err
	}
	return folder.Sync()
}

// A draftFolder is the files of a real folder that have draftPrefix. Syncing it does
// nothing, since a draft counts for nothing until writeDraft has synced it whole.
type draftFolder struct{ real disk.FS }

type draftFile struct{ disk.File }

func (draftFile) Sync() error   { return nil }
func (draftFolder) Sync() error { return nil }

func (d draftFolder) Open(name string) (disk.File, error) {
	file, err := d.real.Open(draftPrefix + name)
	if err != nil {
		return nil, err
	}
	return draftFile{file}, nil
}

func (d draftFolder) Remove(name string) error { return d.real.Remove(draftPrefix + name) }

func (d draftFolder) Rename(from, to string) error {
	return d.real.Rename(draftPrefix+from, draftPrefix+to)
}

func (d draftFolder) List() (names []string, err error) {
	all, err := d.real.List()
	for _, name := range all {
		if isDraft(name) {
			names = append(names, strings.TrimPrefix(name, draftPrefix))
		}
	}
	return names, err
}
