package oplog

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	"tidewatch.example/tidewatch/internal/store/disk"
)

// partSuffix and a number follow the name of every part of a series but the first.
const partSuffix = ".part-"

// A series is a disk.File that is stored as several files of bounded size, its
// parts. Part n holds the bytes from n × partBytes on. A part that is missing or
// short, and is not the last, reads as zeros, as a hole in one file would.
type series struct {
	folder    disk.FS
	name      string
	partBytes int64

	// Reads and writes share layout. Making or removing a part takes it alone.
	layout sync.RWMutex
	parts  map[int64]disk.File // by number; part 0 is always there
	last   int64               // the greatest number in parts

	mu           sync.Mutex     // guards the next two fields
	unsynced     map[int64]bool // the parts that have changed since their last fsync
	namesChanged bool           // a part has been made or removed since the folder's last fsync
}

// openSeries opens or creates a series. An earlier process may have left any
// part unsynced, so the first Sync covers them all.
func openSeries(folder disk.FS, name string, partBytes int64) (*series, error) {
	names, err := folder.List()
	if err != nil {
		return nil, err
	}
	s := &series{folder: folder, name: name, partBytes: partBytes, parts: map[int64]disk.File{}, unsynced: map[int64]bool{}}
	numbers := []int64{0}
	for _, file := range names {
		number, err := strconv.ParseUint(strings.TrimPrefix(file, name+partSuffix), 10, 31)
		if err == nil && file == s.partName(int64(number)) {
			numbers = append(numbers, int64(number))
		}
	}
	for _, number := range numbers {
		if err := s.openPart(number); err != nil {
			return nil, errors.Join(err, s.Close())
		}
	}
	return s, nil
}

func (s *series) partName(number int64) string {
	if number == 0 {
		return s.name
	}
	return fmt.Sprintf("%s%s%06d", s.name, partSuffix, number)
}

// openPart opens or creates a part, unless it is open already.
func (s *series) openPart(number int64) error {
	s.layout.Lock()
	defer s.layout.Unlock()
	if s.parts[number] != nil {
		return nil
	}
	part, err := s.folder.Open(s.partName(number))
	if err != nil {
		return err
	}
	s.parts[number] = part
	s.last = max(s.last, number)
	s.noteChange(number, number > 0)
	return nil
}

func (s *series) noteChange(number int64, names bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unsynced[number] = true
	s.namesChanged = s.namesChanged || names
}

// within cuts b, which starts at offset, to what lies in one part. It also
// returns that part's number, and the offset in it.
func (s *series) within(b []byte, offset int64) (piece []byte, number, start int64) {
	number, start = offset/s.partBytes, offset%s.partBytes
	return b[:min(int64(len(b)), s.partBytes-start)], number, start
}

func (s *series) ReadAt(b []byte, offset int64) (int, error) {
	s.layout.RLock()
	defer s.layout.RUnlock()
	for done := 0; done < len(b); {
		piece, number, start := s.within(b[done:], offset+int64(done))
		n, err := 0, io.EOF
		if part := s.parts[number]; part != nil {
			n, err = part.ReadAt(piece, start)
		}
		isHole := number < s.last && errors.Is(err, io.EOF)
		if n < len(piece) && !isHole {
			return done + n, err
		}
		clear(piece[n:])
		done += len(piece)
	}
	return len(b), nil
}

func (s *series) WriteAt(b []byte, offset int64) (int, error) {
	for done := 0; done < len(b); {
		piece, number, start := s.within(b[done:], offset+int64(done))
		part, err := s.part(number)
		if err != nil {
			return done, err
		}
		n, err := part.WriteAt(piece, start)
		s.noteChange(number, false)
		done += n
		if err != nil {
			return done, err
		}
	}
	return len(b), nil
}

// part returns a part, which it creates if need be.
func (s *series) part(number int64) (disk.File, error) {
	s.layout.RLock()
	part := s.parts[number]
	s.layout.RUnlock()
	if part != nil {
		return part, nil
	}
	if err := s.openPart(number); err != nil {
		return nil, err
	}
	return s.part(number)
}

func (s *series) Size() (int64, error) {
	s.layout.RLock()
	defer s.layout.RUnlock()
	size, err := s.parts[s.last].Size()
	return s.last*s.partBytes + size, err
}

// Truncate may not run beside a write or a Sync.
func (s *series) Truncate(size int64) error {
	number := max(size-1, 0) / s.partBytes
	part, err := s.part(number)
	if err != nil {
		return err
	}
	s.layout.Lock()
	defer s.layout.Unlock()
	for s.last > number {
		if err := s.removeLast(); err != nil {
			return err
		}
	}
	s.noteChange(number, false)
	return part.Truncate(size - number*s.partBytes)
}

// removeLast removes the last part. If it cannot, that part stays in the series.
func (s *series) removeLast() error {
	name := s.partName(s.last)
	s.parts[s.last].Close() // Nothing in the part is wanted, so a failure loses nothing.
	s.noteChange(s.last, true)
	if err := s.folder.Remove(name); err != nil {
		if part, openErr := s.folder.Open(name); openErr == nil {
			s.parts[s.last] = part
		}
		return err
	}
	delete(s.parts, s.last)
	s.last = slices.Max(slices.Collect(maps.Keys(s.parts)))
	return nil
}

// Sync makes the parts durable in ascending order, and then their names.
func (s *series) Sync() error {
	s.mu.Lock()
	numbers, names := slices.Sorted(maps.Keys(s.unsynced)), s.namesChanged
	clear(s.unsynced)
	s.namesChanged = false
	s.mu.Unlock()

	err := s.syncParts(numbers)
	if err == nil && names {
		err = s.folder.Sync()
	}
	if err != nil {
		for _, number := range numbers {
			s.noteChange(number, names)
		}
	}
	return err
}

func (s *series) syncParts(numbers []int64) error {
	for _, number := range numbers {
		s.layout.RLock()
		part := s.parts[number]
		s.layout.RUnlock()
		if part == nil {
			continue // Truncate has removed it.
		}
		if err := part.Sync(); err != nil {
			return err
		}
	}
	return nil
}

func (s *series) Uncache() (err error) {
	s.layout.RLock()
	defer s.layout.RUnlock()
	for _, part := range s.parts {
		err = errors.Join(err, part.Uncache())
	}
	return err
}

func (s *series) Close() (err error) {
	s.layout.Lock()
	defer s.layout.Unlock()
	for _, part := range s.parts {
		err = errors.Join(err, part.Close())
	}
	return err
}
