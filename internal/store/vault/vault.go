// Package vault stores erasable values, one in each file of a folder, so that to erase a value is to remove a file.
//
// A file has a label and then the value's body. Its name ends in ".part" until all of the body has been verified and
// fsynced. A file that turns out to be damaged gets that name back, and so is mended as a cut transfer is resumed.
// Such a part has the full length of its value, by which a later run tells it from a transfer.
package vault

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/value"
	"tidewatch.example/tidewatch/internal/store/disk"
)

// ErrAbsent means that the vault does not have the whole of a value.
var ErrAbsent = errors.New("the value is not on this device")

// Folder is the name of the vault within a replica's folder.
const Folder = "values"

const partSuffix = ".part"

// A Label is what this device knows about a value that it holds.
type Label struct {
	Group string
	// Author and Sponsor are those whose quotas the value counts against.
	Author, Sponsor op.Key
	// IsShared says that a peer has said that it keeps the value.
	IsShared bool
	// Keeper is that peer, if the value is the device's own. It is zero in the labels of earlier builds.
	Keeper op.Key
	// IsCached says that the value was fetched on demand, so that no device counts on this copy.
	IsCached bool
}

// These are a label's flags. A keeper is stored in place of the sponsor, which then reads as the author.
const (
	flagShared = 1 << iota
	flagCached
	flagKeeper
)

// A label is stored as the two keys, the flags, the group's length, the padded group and a CRC-32. Its length
// is a multiple of 16, as a manifest's is, so that no block of an encrypted folder's cipher lies in two segments.
const (
	groupAt    = 2*len(op.Key{}) + 2
	labelBytes = (groupAt + limit.NameBytes + crc32.Size + 15) / 16 * 16
	checksumAt = labelBytes - crc32.Size
)

func (l Label) encode() []byte {
	b := slices.Concat(l.Author[:], l.Sponsor[:], []byte{0, byte(len(l.Group))}, []byte(l.Group), make([]byte, checksumAt-groupAt-len(l.Group)))
	if l.IsShared {
		b[groupAt-2] |= flagShared
	}
	if l.IsCached {
		b[groupAt-2] |= flagCached
	}
	if l.Keeper != (op.Key{}) {
		b[groupAt-2] |= flagKeeper
		copy(b[len(l.Author):], l.Keeper[:])
	}
	return binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b))
}

// decodeLabel gives the zero Label for one that is damaged.
func decodeLabel(b []byte) Label {
	if binary.BigEndian.Uint32(b[checksumAt:]) != crc32.ChecksumIEEE(b[:checksumAt]) || int(b[groupAt-1]) > limit.NameBytes {
		return Label{}
	}
	l := Label{Group: string(b[groupAt:][:b[groupAt-1]]), Author: op.Key(b), Sponsor: op.Key(b[len(op.Key{}):])}
	flags := b[groupAt-2]
	l.IsShared, l.IsCached = flags&flagShared != 0, flags&flagCached != 0
	if flags&flagKeeper != 0 {
		l.Keeper, l.Sponsor = l.Sponsor, l.Author
	}
	return l
}

// An Entry describes one file.
type Entry struct {
	Label
	IsWhole bool
	// IsDamaged marks a part that has been whole. It may be a last copy, and it may be sound, since a read can fail once.
	IsDamaged bool
	// Stored is about how much of the body a part had when it was last closed.
	Stored int32
}

// WasWhole reports whether the value is whole, or has been.
func (e Entry) WasWhole() bool { return e.IsWhole || e.IsDamaged }

// A Vault is safe for concurrent use, if each value has at most one Writer, and is not removed while it has.
type Vault struct {
	folder disk.FS
	// naming is held to rename or remove a file, and is shared by those who have a whole one open.
	naming sync.RWMutex

	mu      sync.Mutex
	entries map[value.Handle]Entry
	// wholeCount and wholeBytes sum up the whole values, and unshared has the values that have been whole and are not shared.
	wholeCount int
	wholeBytes int64
	unshared   map[value.Handle]Entry
	// confidential has the entries, whole or not, of the values that are for a role.
	confidential map[value.Handle]Entry
	// byGroup counts the files of each group that has any.
	byGroup map[string]int
}

// Open reads the label of each value in a folder.
func Open(folder disk.FS) (*Vault, error) {
	v := &Vault{folder: folder, entries: map[value.Handle]Entry{}, unshared: map[value.Handle]Entry{}, byGroup: map[string]int{}}
	v.confidential = map[value.Handle]Entry{}
	names, err := folder.List()
	for _, name := range names {
		text, isPart := strings.CutSuffix(name, partSuffix)
		h, isValue := value.Parse(value.Prefix + text)
		if !isValue {
			continue
		}
		if v.entries[h].IsWhole { // A crash has kept both names.
			err = errors.Join(err, folder.Remove(name))
			continue
		}
		label, size := make([]byte, labelBytes), int64(-1)
		err = errors.Join(err, v.withFile(h, !isPart, func(f disk.File) error {
			_, _ = f.ReadAt(label, 0) // What cannot be read fails the checksum.
			if found, err := f.Size(); err == nil {
				size = found
			}
			return nil
		}))
		fullSize := int64(labelBytes + h.BodyBytes())
		isCutShort := 0 <= size && size < fullSize
		wasWhole := !isPart || !isCutShort
		if isCutShort && !isPart && folder.Rename(name, name+partSuffix) == nil {
			isPart = true
			_ = v.withFile(h, false, func(f disk.File) error { return f.Truncate(fullSize) }) // Only a later run needs the length.
		}
		v.setEntry(h, Entry{decodeLabel(label), !isPart, isPart && wasWhole, int32(max(int(size)-labelBytes, 0))})
	}
	return v, errors.Join(err, folder.Sync()) // A process that was killed may have left names that are not durable.
}

func fileName(h value.Handle, isWhole bool) string {
	name := strings.TrimPrefix(h.String(), value.Prefix)
	if !isWhole {
		name += partSuffix
	}
	return name
}

func (v *Vault) withFile(h value.Handle, isWhole bool, use func(disk.File) error) error {
	f, err := v.folder.Open(fileName(h, isWhole))
	if err != nil {
		return err
	}
	defer f.Close()
	return use(f)
}

// Entry describes a value's file, if there is one.
func (v *Vault) Entry(h value.Handle) (e Entry, found bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	e, found = v.entries[h]
	return e, found
}

// Has reports whether the whole of a value is here.
func (v *Vault) Has(h value.Handle) bool {
	e, _ := v.Entry(h)
	return e.IsWhole
}

// Entries returns a copy of all the entries.
func (v *Vault) Entries() map[value.Handle]Entry {
	v.mu.Lock()
	defer v.mu.Unlock()
	return maps.Clone(v.entries)
}

// Unshared is Entries for the values that have been whole, and that no peer is known to keep.
func (v *Vault) Unshared() map[value.Handle]Entry {
	v.mu.Lock()
	defer v.mu.Unlock()
	return maps.Clone(v.unshared)
}

// Confidential is Entries for the values that are for a role.
func (v *Vault) Confidential() map[value.Handle]Entry {
	v.mu.Lock()
	defer v.mu.Unlock()
	return maps.Clone(v.confidential)
}

// Totals counts the whole values, and their bytes.
func (v *Vault) Totals() (count int, bytes int64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.wholeCount, v.wholeBytes
}

// CountByGroup counts the files, whole or not, by the groups in their labels.
func (v *Vault) CountByGroup() map[string]int {
	v.mu.Lock()
	defer v.mu.Unlock()
	return maps.Clone(v.byGroup)
}

func (v *Vault) setEntry(h value.Handle, e Entry) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.forget(h)
	v.entries[h] = e
	v.byGroup[e.Group]++
	if e.IsWhole {
		v.wholeCount++
		v.wholeBytes += int64(h.Size)
	}
	if e.WasWhole() && !e.IsShared {
		v.unshared[h] = e
	}
	if h.IsConfidential() {
		v.confidential[h] = e
	}
}

// forget removes an entry. The caller holds v.mu.
func (v *Vault) forget(h value.Handle) {
	e, isHeld := v.entries[h]
	if !isHeld {
		return
	}
	if v.byGroup[e.Group]--; v.byGroup[e.Group] == 0 {
		delete(v.byGroup, e.Group)
	}
	if e.IsWhole {
		v.wholeCount--
		v.wholeBytes -= int64(h.Size)
	}
	delete(v.entries, h)
	delete(v.unshared, h)
	delete(v.confidential, h)
}

// Remove deletes some values, durably.
func (v *Vault) Remove(handles ...value.Handle) (err error) {
	if len(handles) == 0 {
		return nil
	}
	v.naming.Lock()
	defer v.naming.Unlock()
	for _, h := range handles {
		if err := errors.Join(v.folder.Remove(fileName(h, false)), v.folder.Remove(fileName(h, true))); err != nil {
			return err
		}
		v.mu.Lock()
		v.forget(h)
		v.mu.Unlock()
	}
	return v.folder.Sync()
}

// Relabel changes a whole value's label. A crash may undo that.
func (v *Vault) Relabel(h value.Handle, label Label) error {
	return v.withWhole(h, func(f disk.File) error {
		v.setEntry(h, Entry{Label: label, IsWhole: true})
		_, err := f.WriteAt(label.encode(), 0)
		return err
	})
}

// SyncNames makes the names of all the files durable.
func (v *Vault) SyncNames() error { return v.folder.Sync() }

// Sync makes a whole value's file durable, with its label.
func (v *Vault) Sync(h value.Handle) error { return v.withWhole(h, disk.File.Sync) }

// Uncache has the next reads of a whole value show what the disk has, and not the system's copy. A system that cannot do that goes by its copy.
func (v *Vault) Uncache(h value.Handle) { _ = v.withWhole(h, disk.File.Uncache) }

// withWhole calls use with a whole value's file. If use finds damage, the file becomes a part again.
func (v *Vault) withWhole(h value.Handle, use func(disk.File) error) error {
	err := ErrAbsent
	v.naming.RLock()
	if v.Has(h) {
		err = v.withFile(h, true, use)
	}
	v.naming.RUnlock()
	if !errors.Is(err, value.ErrMismatch) {
		return err
	}
	v.naming.Lock()
	defer v.naming.Unlock()
	if e, _ := v.Entry(h); e.IsWhole && v.folder.Rename(fileName(h, true), fileName(h, false)) == nil {
		v.setEntry(h, Entry{Label: e.Label, IsDamaged: true})
	}
	return fmt.Errorf("the file of the value %s is damaged: %w", h, err)
}

// Read returns a range of a value's body. It verifies each segment that begins in the range.
func (v *Vault) Read(h value.Handle, from, to int) (b []byte, err error) {
	err = v.withWhole(h, func(f disk.File) error {
		lastFrom, end := h.Segment(to - 1)
		if lastFrom < from {
			b, err = readBody(f, from, to)
			return err
		}
		manifest, err := readSegment(f, h, 0, nil)
		if err == nil {
			b, err = readBody(f, from, end)
		}
		for at := from; at < end && err == nil; {
			begin, next := h.Segment(at)
			if begin == at {
				err = h.Verify(at, b[at-from:next-from], manifest)
			}
			at = next
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return b[:to-from], nil
}

// readBody counts what cannot be read as damage.
func readBody(f disk.File, from, to int) ([]byte, error) {
	b := make([]byte, to-from)
	if n, err := f.ReadAt(b, int64(labelBytes+from)); n < len(b) {
		return nil, fmt.Errorf("%w: %v", value.ErrMismatch, err)
	}
	return b, nil
}

func readSegment(f disk.File, h value.Handle, from int, manifest []byte) ([]byte, error) {
	_, to := h.Segment(from)
	segment, err := readBody(f, from, to)
	if err != nil {
		return nil, err
	}
	return segment, h.Verify(from, segment, manifest)
}

// A Writer takes in a value's body from Offset on, and stores each segment once it has verified it.
type Writer struct {
	vault  *Vault
	handle value.Handle
	label  Label
	file   disk.File
	// isMending is set if the value has been whole before.
	isMending bool

	// verified is the length of the body's sound beginning in the file. It is at the boundary of a segment.
	verified int
	// manifest is nil until the first segment has been verified.
	manifest []byte
	// begun has the bytes so far of the next segment.
	begun []byte
}

// Resume begins to store a value that is not whole, after whatever sound beginning is here. The caller must Close the Writer.
func (v *Vault) Resume(h value.Handle, label Label) (*Writer, error) {
	f, err := v.folder.Open(fileName(h, false))
	if err != nil {
		return nil, err
	}
	before, _ := v.Entry(h)
	v.setEntry(h, Entry{Label: label, IsDamaged: before.IsDamaged})
	w := &Writer{vault: v, handle: h, label: label, file: f, isMending: before.IsDamaged}
	for !w.IsComplete() {
		segment, err := readSegment(f, h, w.verified, w.manifest)
		if err != nil {
			break
		}
		w.advance(segment)
	}
	if _, err := f.WriteAt(label.encode(), 0); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return w, nil
}

func (w *Writer) advance(segment []byte) {
	if w.verified == 0 {
		w.manifest = slices.Clone(segment)
	}
	w.verified += len(segment)
}

// Offset is the place in the body of the next byte to write.
func (w *Writer) Offset() int { return w.verified + len(w.begun) }

// IsComplete reports whether all of the body has been verified.
func (w *Writer) IsComplete() bool { return w.verified == w.handle.BodyBytes() }

// Write fails with value.ErrMismatch if it completes a wrong segment. After any failure, only Close may be called.
func (w *Writer) Write(b []byte) (n int, err error) {
	for n < len(b) && !w.IsComplete() {
		_, end := w.handle.Segment(w.verified)
		taken := min(len(b)-n, end-w.Offset())
		w.begun, n = append(w.begun, b[n:n+taken]...), n+taken
		if w.Offset() < end {
			break
		}
		if err := w.handle.Verify(w.verified, w.begun, w.manifest); err != nil {
			return n, err
		}
		if _, err := w.file.WriteAt(w.begun, int64(labelBytes+w.verified)); err != nil {
			return n, err
		}
		w.advance(w.begun)
		w.begun = w.begun[:0]
	}
	if n < len(b) {
		return n, io.ErrShortWrite
	}
	return n, nil
}

// Close makes a complete value durable and whole. It leaves an incomplete one for the next Resume.
func (w *Writer) Close() error {
	v, part, whole := w.vault, fileName(w.handle, false), fileName(w.handle, true)
	if !w.IsComplete() {
		v.setEntry(w.handle, Entry{Label: w.label, IsDamaged: w.isMending, Stored: int32(w.verified)})
		return w.file.Close()
	}
	if err := w.file.Sync(); err != nil {
		return errors.Join(err, w.file.Uncache(), w.file.Close()) // The next Resume must see what the disk has.
	}
	if err := errors.Join(w.file.Close(), v.folder.Rename(part, whole)); err != nil {
		return err
	}
	if err := v.folder.Sync(); err != nil {
		return errors.Join(err, v.folder.Rename(whole, part))
	}
	v.setEntry(w.handle, Entry{Label: w.label, IsWhole: true})
	return nil
}
