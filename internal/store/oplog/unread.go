package oplog

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/store/disk"
)

// A sector that cannot be read today may be read tomorrow, and may hold the only copy of a write.
// So a file of the log that has one is never truncated. It is renamed, and a copy of its good
// beginning takes its place. Each Open tries the sector again, and salvages what it then can.

// keptSuffix follows the name of a part of the log, on the copy that is about to take its place.
const keptSuffix = ".kept"

// An unreadFile is a former part of the log. Its offsets are those of the whole log.
type unreadFile struct {
	number int   // tells apart those that agree in the rest
	from   Pos   // the first operation that was cut
	bad    int64 // its first sector that could not be read
}

const unreadFormat = SalvageFile + ".unread.%d.%d-%d"

func (u unreadFile) name() string { return fmt.Sprintf(unreadFormat, u.number, u.from, u.bad) }

func listUnread(folder disk.FS) (files []unreadFile, err error) {
	names, err := folder.List()
	for _, name := range names {
		var u unreadFile
		if _, err := fmt.Sscanf(name, unreadFormat, &u.number, &u.from, &u.bad); err == nil && name == u.name() {
			files = append(files, u)
		}
	}
	return files, err
}

// keepUnread sets aside each part that has an unreadable sector beyond the cut.
func (r *recovery) keepUnread() error {
	earlier, err := listUnread(r.fs)
	if err != nil {
		return err
	}
	number, done := 1, int64(-1)
	for _, u := range earlier {
		number = max(number, u.number+1)
	}
	for _, bad := range slices.Sorted(maps.Keys(r.sectors.bad)) {
		part := bad / r.opts.partBytes
		if bad+sectorBytes <= r.end || part == done {
			continue
		}
		done = part
		start := part * r.opts.partBytes
		u := unreadFile{number, r.saved + 1, bad}
		if err := r.log.setAside(part, u.name(), io.NewSectionReader(r.sectors, start, max(r.end-start, 0))); err != nil {
			return err
		}
	}
	return nil
}

// setAside gives a part another name, and puts in its place a file with those contents.
func (s *series) setAside(number int64, newName string, contents io.Reader) error {
	name := s.partName(number)
	err := disk.Replace(s.folder, name+keptSuffix, func(w io.Writer) error {
		_, err := io.Copy(w, contents)
		return err
	})
	if err != nil {
		return err
	}
	s.parts[number].Close() // Nothing has been written to it that matters.
	delete(s.parts, number)
	err = s.folder.Rename(name, newName)
	if err == nil {
		err = finishSettingAside(s.folder)
	}
	if err == nil {
		err = s.openPart(number)
	}
	if err != nil { // The series cannot be used now, even if the cause is only a full disk.
		return fmt.Errorf("set %s aside: %v", name, err)
	}
	return nil
}

// finishSettingAside moves a copy into the place of a part that has been renamed, and removes
// one whose part is still there. It can be repeated after a crash at any point.
func finishSettingAside(folder disk.FS) error {
	names, err := folder.List()
	for _, name := range names {
		part, isCopy := strings.CutSuffix(name, keptSuffix)
		if err != nil || !isCopy || !ownName.MatchString(part) {
			continue
		}
		err = folder.Sync()
		if err == nil && slices.Contains(names, part) {
			err = folder.Remove(name)
		} else if err == nil {
			err = folder.Rename(name, part)
		}
		err = errors.Join(err, folder.Sync())
	}
	return err
}

// rescueUnread salvages the operations of each file that has been set aside and
// can now be read to its end, and then removes that file. Whatever fails is left for the next Open.
func (r *recovery) rescueUnread() {
	files, _ := listUnread(r.fs)
	for _, u := range files {
		if r.rescueFrom(u) == nil {
			_ = r.fs.Remove(u.name())
		}
	}
}

func (r *recovery) rescueFrom(u unreadFile) error {
	file, err := r.fs.Open(u.name())
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return err
	}
	part := shiftedReader{file, u.bad - u.bad%r.opts.partBytes}
	if _, err := part.ReadAt(make([]byte, 1), u.bad); err != nil {
		return err
	}
	frames := frameReader{file: part, end: part.start + size}
	// The log may have been cut again or rewritten since, so the part's own beginning is the better
	// source of its parents' ids. Whatever is rebuilt from wrong ones fails its signature.
	var s *salvager
	s = r.newSalvager(func(visit func(frame) error) error {
		return frames.search(part.start, 0, 0, func(f frame) error {
			s.before = min(s.before, f.first()-1)
			return visit(f)
		})
	})
	s.from = u.from
	return s.saveAll()
}

// A shiftedReader reads a part of the log by the offsets of the whole.
type shiftedReader struct {
	part  io.ReaderAt
	start int64
}

func (r shiftedReader) ReadAt(b []byte, offset int64) (int, error) {
	return r.part.ReadAt(b, offset-r.start)
}
