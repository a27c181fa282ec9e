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
// sequence number counts. It has the place of the top of a tree. Each page of the tree
// lists the places of the pages one level down. The lowest level is the map, which
// lists the places of the database's pages, and those above it are the directory.
// All numbers are little-endian.
const (
	magic         = "tidewatch pages3"
	rootBytes     = 4096 // a disk block of its own, so a torn write spares the other
	placeBytes    = 16
	placesPerPage = Size / placeBytes
)

// A root describes one checkpoint.
type root struct {
	Magic    [len(magic)]byte
	PageSize uint32
	Cookie   uint32
	Sequence uint64
	Bytes    int64
	Chunks   uint32 // pages in the map
	Top      [placeBytes]byte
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
		string(r.Magic[:]) == magic && r.PageSize == Size && r.Bytes >= 0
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
	b = b[:0]
	for _, p := range places {
		b = binary.LittleEndian.AppendUint32(b, p.slot)
		b = binary.LittleEndian.AppendUint32(b, p.sum)
		b = binary.LittleEndian.AppendUint32(b, p.patchSlot)
		b = binary.LittleEndian.AppendUint16(b, p.counts)
		b = append(b, p.patchOffset, byte(p.room))
	}
}

func appendPlaces(places []place, b []byte) []place {
	for ; len(b) >= placeBytes; b = b[placeBytes:] {
		p := place{slot: binary.LittleEndian.Uint32(b), sum: binary.LittleEndian.Uint32(b[4:])}
		p.patchSlot, p.counts = binary.LittleEndian.Uint32(b[8:]), binary.LittleEndian.Uint16(b[12:])
		p.patchOffset, p.room = b[14], room(b[15])
		places = append(places, p)
	}
	return places
}

// load reads the last checkpoint's map, and makes it epoch 1.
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
	s.slots.length = int(size / Size)
	if err := s.loadMap(r, size/Size); err != nil {
		return err
	}
	s.latest = &Snapshot{store: s, shape: shape{r.Bytes, r.Cookie}, schema: schemas.Add(1), epoch: 1, chunks: s.versions.chunks.Len()}
	s.latest.refs.Store(1)
	s.saved = s.latest.Retain()
	s.durable.sequence = r.Sequence
	return nil
}

func (s *Store) loadMap(r *root, slotsInFile int64) error {
	if int64(r.Chunks) > slotsInFile {
		return fmt.Errorf("%w: the map is larger than the file", ErrDamaged)
	}
	l := loader{slots: s.slots, slotsInFile: slotsInFile}
	d := &s.durable
	d.maps = l.level(appendPlaces(nil, r.Top[:]), int(r.Chunks), &d.directory)
	var places []place
	s.versions.chunks.Extend(len(d.maps))
	for c, at := range d.maps {
		places = l.list(places[:0], at)
		for i, p := range places {
			if p.slot != 0 && l.claim(p) {
				s.versions.chunks.At(c)[i] = version{place: p, epoch: 1}
			}
		}
	}
	return l.err
}

// A loader reads the tree of places, and counts the references to each slot. After an
// error it reads nothing more.
type loader struct {
	slots       *slots
	slotsInFile int64
	buf         page
	err         error
}

// level returns the places of the level of the tree that has n pages. It adds those
// of the levels above to directory.
func (l *loader) level(top []place, n int, directory *[]place) (places []place) {
	if n <= 1 {
		return top[:n]
	}
	above := l.level(top, (n+placesPerPage-1)/placesPerPage, directory)
	*directory = append(*directory, above...)
	for _, at := range above {
		places = l.list(places, at)
	}
	return places[:min(n, len(places))]
}

// list appends the places in one page of the tree.
func (l *loader) list(places []place, at place) []place {
	if !l.claim(at) {
		return places
	}
	l.err = l.slots.read(&l.buf, at)
	if l.err != nil {
		return places
	}
	return appendPlaces(places, l.buf[:])
}

func (l *loader) claim(p place) bool {
	inFile := func(slot uint32) bool { return slot >= firstSlot && int64(slot) < l.slotsInFile }
	if l.err == nil && (!inFile(p.slot) || p.patchSlot != 0 && !inFile(p.patchSlot)) {
		l.err = fmt.Errorf("%w: the page in slot %d is outside the file", ErrDamaged, p.slot)
	}
	if l.err == nil {
		l.slots.retain(p)
	}
	return l.err == nil
}
