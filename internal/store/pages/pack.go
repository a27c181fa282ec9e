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

// footprint is the patch's size in a slot, where each begins at a grain.
func (p packed) footprint() int { return (p.size + grain - 1) / grain * grain }

// write puts p.frames, which have buffers or edits, on disk, without syncing. On failure it keeps
// none. The result is good until the next call.
func (p *packer) write() (_ []place, err error) {
	p.bytes, p.patches = p.bytes[:0], p.patches[:0]
	p.places = append(p.places[:0], make([]place, len(p.frames))...)
	frames, places := p.frames, p.places
	defer clear(frames)
	for i := 0; i < len(frames) && err == nil; i++ {
		err = p.add(frames[i], &places[i])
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

// add makes a patch for a frame, or else writes its page whole.
func (p *packer) add(fr frame, to *place) (err error) {
	if fr.buf == nil && fr.patchBytes()+len(fr.edits) <= limit.PagePatchBytes {
		return p.extend(fr, to)
	}
	if fr.buf == nil {
		if err := p.slots.readFrame(&p.scratch, fr, cacheNone); err != nil {
			return err
		}
		fr = frame{content: content{buf: &p.scratch}}
	}
	*to = placeOf(fr.buf)
	if !p.diff(fr, to) {
		to.slot, err = p.slots.writeSlot(fr.buf)
	}
	return err
}

// extend makes a patch of a frame's last one and its edits. It reads neither the page nor checks the
// old patch: damage to those is still caught by the checksum, which is only carried on.
func (p *packer) extend(fr frame, to *place) (err error) {
	from := len(p.bytes)
	if p.bytes, err = p.slots.appendPatch(p.bytes, fr.place); err != nil {
		return p.slots.asDamage(fr.place, err)
	}
	added := len(p.bytes)
	p.bytes = appendEdits(p.bytes, fr.edits)
	*to = place{slot: fr.slot, sum: crc32.Update(fr.sum, castagnoli, p.bytes[added:])}
	to.setSlack(fr.slackLeft())
	p.slots.retain(*to)
	p.patches = append(p.patches, packed{from, len(p.bytes) - from, to})
	return nil
}

// diff reports whether the frame has a base, and a patch against it that is short enough.
// A base that cannot be read is no loss, since the page can be written whole.
func (p *packer) diff(fr frame, to *place) bool {
	base := &p.scratch
	if fr.slot == 0 || p.slots.readAt(base[:], fr.slot, 0) != nil {
		return false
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
		room -= patches[long].footprint()
	}
	for short < long && patches[short].size <= room {
		room -= patches[short].footprint()
		short++
	}
	chosen := [2][]packed{patches[:short], patches[long:]}
	block := p.scratch[:0]
	for _, some := range chosen {
		for _, patch := range some {
			block = append(block, p.bytes[patch.from:][:patch.size]...)
			block = append(block, make([]byte, patch.footprint()-patch.size)...)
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
			patch.place.patchSlot, patch.place.patchOffset = slot, uint8(offset/grain)
			patch.place.counts |= uint16(patch.size)
			p.slots.retain(place{slot: slot})
			offset += patch.footprint()
		}
	}
	return patches[short:long], nil
}
