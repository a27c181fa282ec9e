package pages

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
)

// The file starts with two roots, written in turn. The valid one with the greater
// sequence number counts. It lists the places of the directory's pages, which
// list the places of the map's pages, which list the places of the database's.
// All numbers are little-endian.
const (
	magic         = "tidewatch pages1"
	rootBytes     = 4096 // a disk block of its own, so a torn write spares the other
	placeBytes    = 8
	placesPerPage = Size / placeBytes
	maxDirectory  = 500 // places that fit in a root
)

// A root describes one checkpoint.
type root struct {
	Magic     [len(magic)]byte
	PageSize  uint32
	Cookie    uint32
	Sequence  uint64
	Bytes     int64
	Chunks    uint32 // pages in the map
	Directory [maxDirectory * placeBytes]byte
}

func (r *root) offset() int64 { return int64(r.Sequence%2) * rootBytes }

// encode gives the root's block, which starts with a checksum of the rest.
func (r *root) encode() []byte {
	copy(r.Magic[:], magic)
	r.PageSize = Size
	block := make([]byte, rootBytes)
	if _, err := binary.Encode(block[4:], binary.LittleEndian, r); err != nil {
		panic(err) // a root has a fixed size that fits
	}
	binary.LittleEndian.PutUint32(block, crc32.Checksum(block[4:], castagnoli))
	return block
}

func decodeRoot(block []byte) (*root, bool) {
	r := new(root)
	_, err := binary.Decode(block[4:], binary.LittleEndian, r)
	return r, err == nil && binary.LittleEndian.Uint32(block) == crc32.Checksum(block[4:], castagnoli) &&
		string(r.Magic[:]) == magic && r.PageSize == Size && r.Bytes >= 0 && r.Chunks <= maxDirectory*placesPerPage
}

// readRoot finds the last checkpoint's root: an empty one if there has been none.
func readRoot(f io.ReaderAt) (*root, error) {
	blocks := make([]byte, 2*rootBytes)
	if _, err := f.ReadAt(blocks, 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	var best *root
	for block := range slices.Chunk(blocks, rootBytes) {
		if r, ok := decodeRoot(block); ok && (best == nil || r.Sequence > best.Sequence) {
			best = r
		}
	}
	switch {
	case best != nil:
		return best, nil
	case bytes.Count(blocks[:rootBytes], []byte{0}) == rootBytes: // the first checkpoint writes the second block
		return new(root), nil
	}
	return nil, fmt.Errorf("%w: neither root is valid", ErrDamaged)
}

func putPlaces(b []byte, places []place) {
	for i, p := range places {
		binary.LittleEndian.PutUint32(b[i*placeBytes:], p.slot)
		binary.LittleEndian.PutUint32(b[i*placeBytes+4:], p.sum)
	}
}

func appendPlaces(places []place, b []byte) []place {
	for ; len(b) >= placeBytes; b = b[placeBytes:] {
		places = append(places, place{binary.LittleEndian.Uint32(b), binary.LittleEndian.Uint32(b[4:])})
	}
	return places
}

// packPlaces spreads places over as many pages as they need.
func packPlaces(places []place) (bufs []*page) {
	for part := range slices.Chunk(places, placesPerPage) {
		buf := new(page)
		putPlaces(buf[:], part)
		bufs = append(bufs, buf)
	}
	return bufs
}

// load reads the last checkpoint's map, and makes it generation 1.
func (s *Store) load() error {
	// After a mere crash of the process, the newest root may not be on the disk
	// yet. It must be, before the slots of the one before it are written over.
	if err := s.slots.file.Sync(); err != nil {
		return fmt.Errorf("sync: %w", err)
	}
	size, err := s.slots.file.Size()
	if err != nil {
		return fmt.Errorf("size: %w", err)
	}
	r, err := readRoot(s.slots.file)
	if err != nil {
		return err
	}
	if err := s.loadMap(r, size/Size); err != nil {
		return err
	}
	s.latest = &Snapshot{store: s, shape: shape{r.Bytes, r.Cookie}, schema: schemas.Add(1), generation: 1, chunks: len(s.versions)}
	s.latest.refs.Store(1)
	s.saved = s.latest.Retain()
	s.durable.sequence = r.Sequence
	return nil
}

func (s *Store) loadMap(r *root, slotsInFile int64) error {
	claim := func(p place) error {
		if p.slot < firstSlot || int64(p.slot) >= slotsInFile || !s.slots.claim(p.slot) {
			return fmt.Errorf("%w: slot %d is outside the file, or used twice", ErrDamaged, p.slot)
		}
		return nil
	}
	buf := new(page)
	list := func(places []place, at place) ([]place, error) {
		if err := claim(at); err != nil {
			return nil, err
		}
		err := s.slots.read(buf, at)
		return appendPlaces(places, buf[:]), err
	}

	d := &s.durable
	d.directory = appendPlaces(nil, r.Directory[:(r.Chunks+placesPerPage-1)/placesPerPage*placeBytes])
	var err error
	for _, at := range d.directory {
		if d.maps, err = list(d.maps, at); err != nil {
			return err
		}
	}
	d.maps = d.maps[:r.Chunks]
	var places []place
	for _, at := range d.maps {
		if places, err = list(places[:0], at); err != nil {
			return err
		}
		c := new(chunk)
		for i, p := range places {
			if p.slot == 0 {
				continue
			}
			if err := claim(p); err != nil {
				return err
			}
			c[i] = version{frame: frame{place: p}, generation: 1}
		}
		s.versions = append(s.versions, c)
	}
	return nil
}
