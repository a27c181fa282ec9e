package oplog

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"

	"tidewatch.example/tidewatch/internal/store/disk"
)

// An idKey is the first four bytes of an id, and then how far its position is
// past the start of its run.
type idKey uint64

func (k idKey) prefix() uint32 { return uint32(k >> 32) }
func (k idKey) offset() Pos    { return Pos(uint32(k)) }

// longestRun is the length beyond which runs are not merged. It keeps a key's
// offset within its four bytes.
const longestRun = 1 << 30

// A run's file is pages of ascending keys, each ending in a checksum. The last
// is filled up with noKey. Then come the digest of the log at the run's end,
// each page's first prefix, and a checksum of those.
//
// The first prefixes stay in memory, so a search reads one page however the ids
// are spread. Interpolating would save that memory, but a liar can grind ids.
const (
	pageKeys  = 127
	pageBytes = 8*pageKeys + 4
	noKey     = idKey(math.MaxUint64)
)

type page [pageBytes]byte

func (p *page) key(i int) idKey { return idKey(le.Uint64(p[8*i:])) }

// A run is an immutable file of the keys of the positions after+1 to end.
type run struct {
	after, end Pos
	file       disk.File
	name       string
	fences     []uint32
}

func openRun(folder disk.FS, after, end Pos) (*run, error) {
	r := &run{after: after, end: end, name: fmt.Sprintf("%s%d-%d", runPrefix, after+1, end)}
	var err error
	r.file, err = folder.Open(r.name)
	return r, err
}

func (r *run) len() int { return int(r.end - r.after) }

// loadFences reads the end of the file, which must be of a log with that digest.
func (r *run) loadFences(digest Digest) error {
	pages := (r.len() + pageKeys - 1) / pageKeys
	b := make([]byte, len(digest)+4*pages+4)
	if _, err := r.file.ReadAt(b, int64(pages)*pageBytes); err != nil && !errors.Is(err, io.EOF) {
		return fmt.Errorf("read %s: %w", r.name, err)
	}
	body, ok := checked(b, int64(r.after))
	if !ok || Digest(body) != digest {
		return fmt.Errorf("%s: %w", r.name, errCorrupt)
	}
	r.fences = make([]uint32, pages)
	for i := range r.fences {
		r.fences[i] = le.Uint32(body[len(digest)+4*i:])
	}
	return nil
}

// search yields the positions whose ids' prefixes are low to high, while more are wanted.
func (r *run) search(buf *page, low, high uint32, yield func(Pos) bool) (more bool, err error) {
	number, _ := slices.BinarySearch(r.fences, low)
	for number = max(number-1, 0); number < len(r.fences) && r.fences[number] <= high; number++ {
		if err := readChecked(r.file, r.name, buf[:], number); err != nil {
			return false, err
		}
		for i := range pageKeys {
			switch k := buf.key(i); {
			case k.prefix() < low:
			case k.prefix() > high || k == noKey:
				return true, nil
			case !yield(r.after + k.offset()):
				return false, nil
			}
		}
	}
	return true, nil
}

// A cursor reads sorted keys: those in keys, and then those of run, if any.
type cursor struct {
	keys   []idKey
	run    *run
	rebase idKey // what to add to the run's keys, for them to count from the start of the merged run
	next   int   // the number of the run's next page
	buf    page
	page   [pageKeys]idKey
}

// fill makes keys[0] the next key, or noKey at the end.
func (c *cursor) fill() error {
	if len(c.keys) > 0 {
		return nil
	}
	if c.run == nil || c.next == len(c.run.fences) {
		c.keys = []idKey{noKey}
		return nil
	}
	if err := readChecked(c.run.file, c.run.name, c.buf[:], c.next); err != nil {
		return err
	}
	for i := range c.page {
		c.page[i] = c.buf.key(i)
		if c.page[i] != noKey {
			c.page[i] += c.rebase
		}
	}
	c.keys, c.next = c.page[:], c.next+1
	return nil
}

// least takes the least key from the cursors, or returns noKey.
func least(cursors []*cursor) (idKey, error) {
	best := cursors[0]
	for _, c := range cursors {
		if err := c.fill(); err != nil {
			return 0, err
		}
		if c.keys[0] < best.keys[0] {
			best = c
		}
	}
	k := best.keys[0]
	best.keys = best.keys[1:]
	return k, nil
}

// write durably fills the run's file with the keys of the cursors.
func (r *run) write(cursors []*cursor, digest Digest) error {
	w := bufio.NewWriterSize(io.NewOffsetWriter(r.file, 0), 64<<10)
	footer := slices.Clone(digest[:])
	buf := make([]byte, 0, pageBytes)
	for number := 0; number*pageKeys < r.len(); number++ {
		buf = buf[:0]
		for i := range pageKeys {
			k, err := least(cursors)
			if err != nil {
				return err
			}
			if i == 0 {
				r.fences, footer = append(r.fences, k.prefix()), le.AppendUint32(footer, k.prefix())
			}
			buf = le.AppendUint64(buf, uint64(k))
		}
		if _, err := w.Write(appendChecksum(buf, 0, int64(number))); err != nil {
			return err
		}
	}
	w.Write(appendChecksum(footer, 0, int64(r.after))) // Flush reports the error
	if err := w.Flush(); err != nil {
		return err
	}
	return r.file.Sync()
}

// A runSet covers a prefix of the log, with each run at least twice as long as
// the next. One goroutine at a time may extend it while another searches.
type runSet struct {
	mu   sync.Mutex // guards buf, and changes to runs against searches
	runs []*run
	buf  page
}

// end is the last position covered.
func (s *runSet) end() Pos {
	if len(s.runs) == 0 {
		return 0
	}
	return s.runs[len(s.runs)-1].end
}

func (s *runSet) search(low, high uint32, yield func(Pos) bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range slices.Backward(s.runs) {
		if more, err := r.search(&s.buf, low, high, yield); !more {
			return err
		}
	}
	return nil
}

// extend covers all of log, with a new run that absorbs the short ones. Their
// files stay until the caller sweeps, for the last checkpoint names them.
func (s *runSet) extend(log *Reader) error {
	after := s.end()
	if after == log.len {
		return nil
	}
	kept := len(s.runs)
	for kept > 0 && s.runs[kept-1].absorbedBy(log.len-after) {
		kept--
		after = s.runs[kept].after
	}
	keys, err := log.sortedKeys(s.end(), after)
	if err != nil {
		return err
	}
	cursors := []*cursor{{keys: keys}}
	for _, absorbed := range s.runs[kept:] {
		cursors = append(cursors, &cursor{run: absorbed, rebase: idKey(absorbed.after - after)})
	}
	merged, err := openRun(log.fs, after, log.len)
	if err != nil {
		return err
	}
	if err := merged.write(cursors, log.Digest(log.len)); err != nil {
		if errors.Is(err, errCorrupt) {
			log.fail(err)
		}
		return errors.Join(err, merged.file.Close(), log.fs.Remove(merged.name))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, absorbed := range s.runs[kept:] {
		absorbed.file.Close()
	}
	s.runs = append(s.runs[:kept], merged)
	return nil
}

// absorbedBy reports whether the run should be merged with that many newer positions.
func (r *run) absorbedBy(newer Pos) bool {
	length := r.end - r.after
	return length < 2*newer && length+newer <= longestRun
}

// sortedKeys returns the keys of the positions past after, for a run that starts past base.
func (r *Reader) sortedKeys(after, base Pos) ([]idKey, error) {
	keys := make([]idKey, 0, r.len-after)
	for p, e := range r.Entries(after+1, r.len) {
		keys = append(keys, idKey(prefixOf(&e.ID))<<32|idKey(p-base))
	}
	if len(keys) < int(r.len-after) {
		return nil, r.Err()
	}
	slices.Sort(keys)
	return keys, nil
}

func (s *runSet) close() {
	for _, r := range s.runs {
		r.file.Close()
	}
}
