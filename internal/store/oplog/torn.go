package oplog

import (
	"cmp"
	"io"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/opfile"
)

// This file is about a last Sync that is not whole, and that nothing shows to have been saved.
// Nearly always a crash has torn it. But it may have been saved and have decayed, if its receipt and latestFile have both been lost.

// atomicBytes is the least that a disk writes whole or not at all.
const atomicBytes = 512

// tornPrefix and the id of its first operation name an export file of what keepTorn has kept.
const tornPrefix = SalvageFile + ".torn."

// hasDecayed reports whether the frame at offset is bad in a way that no torn write leaves. Such a
// write lacks whole sectors or its end, and there the file has what it had before.
func (r *recovery) hasDecayed(offset int64) bool {
	f, ok, _ := r.file.try(offset) // A failure stays in r.sectors.
	if ok {
		return false
	}
	if r.endsAtBadBit {
		return true
	}
	size := int64(frameHeader + minRecord)
	if head, _ := r.file.peek(offset, frameHeader); head != nil && frame(head).plausible() {
		size = max(size, frame(head).size())
	}
	b, _ := r.file.peek(offset, size)
	spansParts := offset%r.opts.partBytes+size > r.opts.partBytes // and so could lack the end of either
	if b == nil || spansParts {
		return false
	}
	endsAsBefore := r.isAsBefore(b[size-1:], offset+size-1)
	if endsAsBefore && (int64(len(f)) != size || f.mayLackItsEnd(offset)) {
		return false
	}
	for len(b) > 0 {
		sector := b[:min(int64(len(b)), atomicBytes-offset%r.opts.partBytes%atomicBytes)]
		if r.isAsBefore(sector, offset) {
			return false
		}
		b, offset = b[len(sector):], offset+int64(len(sector))
	}
	return true
}

// hasOneBadBit reports whether the unsound frame at offset has one inverted bit, which no torn write
// explains. The earlier frames of its Sync must be staged.
func (r *recovery) hasOneBadBit(f frame, offset int64) bool {
	if f.size() != int64(len(f)) { // Its header has read differently the second time.
		return false
	}
	bit, found := f.badBit(offset)
	if !found || f.count() == 0 || r.mayBeUnwritten(f, offset, bit/8) {
		return false
	}
	firstSector := f[:min(f.size(), atomicBytes-offset%r.opts.partBytes%atomicBytes)]
	if bit/8 < int64(len(firstSector)) && r.isAsBefore(firstSector, offset) {
		return false // It is what is left of the earlier receipt.
	}
	mended := slices.Clone(f)
	mended[bit/8] ^= 1 << (bit % 8)
	if mended.size() != f.size() {
		return false
	}
	if mended.count() > 1 {
		return true
	}
	// A frame of one record may have so many bits that one fits a torn frame's checksum by chance.
	_, _, o := r.assembleRecord(mended.record(r.len+1), r.len+1)
	if o == nil {
		return false
	}
	_, err := op.Verify(o)
	return err == nil
}

// mayBeUnwritten reports whether byte i of the frame at offset is a zero that a torn write could have left.
// Such a write lacks the byte's whole sector, or all from the byte to the end of the frame or of its part.
func (r *recovery) mayBeUnwritten(f frame, offset, i int64) bool {
	if f[i] != 0 {
		return false
	}
	isAsBefore := func(from, to int64) bool {
		from, to = max(from, 0), min(to, f.size())
		return r.isAsBefore(f[from:to], offset+from)
	}
	inPart := (offset + i) % r.opts.partBytes
	sector, partEnd := i-inPart%atomicBytes, i-inPart+r.opts.partBytes
	return isAsBefore(sector, min(sector+atomicBytes, partEnd)) || isAsBefore(i, partEnd)
}

// isAsBefore reports whether bytes at an offset could have been there before the last Sync, which
// was written over zeros, or over the receipt of the one before it.
func (r *recovery) isAsBefore(b []byte, offset int64) bool {
	receipt := appendReceipt(nil, r.saved, r.end)
	for i, got := range b {
		at := offset + int64(i) - r.end
		isReceipt := at < frameHeader && got == receipt[at]
		if got != 0 && !isReceipt {
			return false
		}
	}
	return true
}

// keepTorn sets aside the device's own sound operations in a Sync that is about to be dropped as
// torn. They were hardly answered, so nothing imports them. A full disk does not hold up the start.
func (r *recovery) keepTorn() error {
	var own []*op.Op
	s := r.newSalvager(nil)
	err := r.file.survivors(r.end, r.saved, func(f frame) error {
		for p, b := range f.records() {
			own = append(own, s.rebuild(b, p))
		}
		return nil
	})
	own = slices.DeleteFunc(own, func(o *op.Op) bool { return o == nil })
	if err != nil || len(own) == 0 {
		return err
	}
	err = disk.Replace(r.fs, tornPrefix+own[0].ID.Short(), func(out io.Writer) error {
		w := opfile.NewWriter(out, cmp.Or(own[0].DB, own[0].ID))
		for _, o := range own {
			if err := w.Write(o); err != nil {
				return err
			}
		}
		return w.Close()
	})
	if disk.IsFull(err) {
		return nil
	}
	return err
}
