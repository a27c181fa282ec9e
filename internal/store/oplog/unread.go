package oplog

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/store/disk"
)

// A sector that cannot be read today may be read tomorrow, and may hold the only copy of a write. So a file of the log with such a
// sector is never truncated. The file is renamed, and a copy of its good beginning takes its place. Each Open tries the sector again,
// and salvages what it can.

// keptSuffix follows the name of a part of the log, or of SalvageFile, on the copy that is about to take its place.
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
	var files []unreadFile
	for _, bad := range slices.Sorted(maps.Keys(r.sectors.bad)) {
		part := bad / r.opts.partBytes
		if bad+sectorBytes <= r.end || part == done {
			continue
		}
		done = part
		u := unreadFile{number, r.saved + 1, bad}
		if err := r.keepMargins(u); err != nil {
			return err
		}
		files = append(files, u)
	}
	for _, u := range files {
		start := r.startOf(u)
		if err := r.parts.setAside(start/r.opts.partBytes, u.name(), io.NewSectionReader(r.sectors, start, max(r.end-start, 0))); err != nil {
			return err
		}
	}
	return nil
}

// startOf is the offset in the log at which a former part began.
func (r *recovery) startOf(u unreadFile) int64 { return u.bad - u.bad%r.opts.partBytes }

// These follow the name of an unreadFile, on copies of the bytes that came just before and after it.
const (
	beforeSuffix = ".before"
	afterSuffix  = ".after"
)

// keepMargins copies as much of the neighbouring parts as a frame can reach into from this one.
func (r *recovery) keepMargins(u unreadFile) error {
	keep := func(suffix string, from, to int64) error {
		if from >= to {
			return nil
		}
		return disk.Replace(r.fs, u.name()+suffix, func(w io.Writer) error {
			_, err := io.Copy(w, io.NewSectionReader(r.sectors, from, to-from))
			return err
		})
	}
	start := r.startOf(u)
	if err := keep(beforeSuffix, max(start-int64(maxFrame), r.end), start); err != nil {
		return err
	}
	end := start + r.opts.partBytes
	return keep(afterSuffix, end, min(end+int64(maxFrame), r.sectors.size))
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
		if err != nil || !isCopy || !ownName.MatchString(part) && part != SalvageFile {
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
		if r.rescueFrom(u) != nil || r.fs.Remove(u.name()) != nil {
			continue
		}
		_ = r.fs.Remove(u.name() + beforeSuffix)
		_ = r.fs.Remove(u.name() + afterSuffix)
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
	part := &formerPart{file: file, start: r.startOf(u), size: size}
	if _, err := part.ReadAt(make([]byte, 1), u.bad); err != nil {
		return err
	}
	if err := part.checkVersion(); err != nil {
		return err
	}
	if part.before, err = readMargin(r.fs, u.name()+beforeSuffix); err != nil {
		return err
	}
	if part.after, err = readMargin(r.fs, u.name()+afterSuffix); err != nil {
		return err
	}
	frames := frameReader{file: part, end: part.start + size + int64(len(part.after))}
	// The log may have been cut again or rewritten since, so the part's own beginning is the better
	// source of its parents' ids. Whatever is rebuilt from wrong ones fails its signature.
	var s *salvager
	s = r.newSalvager(func(visit func(frame) error) error {
		return frames.search(part.start-int64(len(part.before)), 0, 0, func(f frame) error {
			s.before = min(s.before, f.first()-1)
			return visit(f)
		})
	})
	s.from = u.from
	return s.save()
}

// readMargin returns nothing if the part had no such neighbour.
func readMargin(folder disk.FS, name string) ([]byte, error) {
	b, err := disk.ReadFile(folder, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return b, err
}

// A formerPart reads an unreadFile and its margins, by the offsets of the whole log.
type formerPart struct {
	file          io.ReaderAt
	start, size   int64
	before, after []byte
}

func (p *formerPart) ReadAt(b []byte, offset int64) (n int, err error) {
	offset -= p.start
	if offset < 0 {
		n = copy(b, p.before[int64(len(p.before))+offset:])
	}
	if want := min(int64(len(b)), p.size-offset); int64(n) < want {
		got, err := p.file.ReadAt(b[n:want], offset+int64(n))
		n += got
		if int64(n) < want {
			return n, err
		}
	}
	if at := offset + int64(n) - p.size; 0 <= at && at < int64(len(p.after)) {
		n += copy(b[n:], p.after[at:])
	}
	if n < len(b) {
		return n, io.EOF
	}
	return n, nil
}

// checkVersion refuses the first part of another version's log, whose header was unreadable when it was set aside.
func (p *formerPart) checkVersion() error {
	if p.start > 0 {
		return nil
	}
	got := make([]byte, logHeader)
	if _, err := p.ReadAt(got, 0); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	return refuseOtherVersion(got)
}
