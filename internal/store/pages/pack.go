package pages

import (
	"cmp"
	"hash/crc32"
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// A packer writes pages as patches where it can, many to a slot. A patch is always
// against a whole page, and replaces any earlier one, so reading a page takes at most two
// reads. Once the patch has grown too long, the page is written whole again.
//
// A packer is for one goroutine at a time.
type packer struct {
	slots   *slots
	differ  differ
	scratch page
	frames  []frame // what write is to write
	places  []place
	bytes   []byte // the patches, end to end
	patches []packed
}

// A packed is a patch in packer.bytes, and the place that is to point at it.
type packed struct {
	from, size int
	place      *place
}

// write puts p.frames, which are in memory, on disk, without syncing. On failure it keeps
// none. The result is good until the next call. Bases may be nil.
func (p *packer) write(bases *baseRing) (_ []place, err error) {
	p.bytes, p.patches = p.bytes[:0], p.patches[:0]
	p.places = append(p.places[:0], make([]place, len(p.frames))...)
	frames, places := p.frames, p.places
	defer clear(frames)
	for i := 0; i < len(frames) && err == nil; i++ {
		places[i].sum = crc32.Checksum(frames[i].buf[:], castagnoli)
		if !p.diff(frames[i], bases, &places[i]) {
			places[i].slot, err = p.slots.writeSlot(frames[i].buf)
		}
	}
	slices.SortFunc(p.patches, func(a, b packed) int { return cmp.Compare(a.size, b.size) })
	for rest := p.patches; len(rest) > 0 && err == nil; {
		rest, err = p.writeBlock(rest)
	}
	if err != nil {
		p.slots.release(places...)
		return nil, err
	}
	return places, nil
}

// diff reports whether the frame has a base, and a patch against it that is short enough.
// A base that cannot be read is no loss, since the page can be written whole.
func (p *packer) diff(fr frame, bases *baseRing, to *place) bool {
	if fr.slot == 0 {
		return false
	}
	base := bases.find(fr.slot)
	if base == nil {
		base = &p.scratch
		if p.slots.readAt(base[:], fr.slot, 0) != nil {
			return false
		}
	}
	from := len(p.bytes)
	var fits bool
	p.bytes, fits = p.differ.appendPatch(p.bytes, base, fr.buf, limit.PagePatchBytes)
	if !fits {
		return false
	}
	to.slot = fr.slot
	p.slots.retain(*to)
	if size := len(p.bytes) - from; size > 0 {
		p.patches = append(p.patches, packed{from, size, to})
	}
	return true
}

// writeBlock fills a slot with the longest of the patches, tops it up with the
// shortest, and returns those that are left. They are sorted by size.
func (p *packer) writeBlock(patches []packed) (rest []packed, err error) {
	long, short, room := len(patches), 0, Size
	for long > 0 && patches[long-1].size <= room {
		long--
		room -= patches[long].size
	}
	for short < long && patches[short].size <= room {
		room -= patches[short].size
		short++
	}
	chosen := [2][]packed{patches[:short], patches[long:]}
	block := p.scratch[:0]
	for _, some := range chosen {
		for _, patch := range some {
			block = append(block, p.bytes[patch.from:][:patch.size]...)
		}
	}
	clear(p.scratch[len(block):])
	slot, err := p.slots.writeSlot(&p.scratch)
	if err != nil {
		return nil, err
	}
	defer p.slots.release(place{slot: slot})
	offset := 0
	for _, some := range chosen {
		for _, patch := range some {
			patch.place.patch = extent{slot, uint16(offset), uint16(patch.size)}
			p.slots.retain(place{slot: slot})
			offset += patch.size
		}
	}
	return patches[short:long], nil
}
