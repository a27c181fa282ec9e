package merge

import (
	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A SoleLife is the history of a key that was inserted once, and then only updated, and deleted at most once. All those writes are live.
type SoleLife struct {
	Insert Stamp
	Delete Stamp // or zero
	// Writers has the operations of the insert and the updates.
	Writers []bitmap.Pos

	notes []Item // the insert's
}

// ReadSoleLife fills in l, whose memory it reuses, and reports false if the row's history is of any other kind.
func (r *Row) ReadSoleLife(l *SoleLife, a Archive, log Log) (isSole bool, err error) {
	if r.divided || r.bonded || r.movedIn || r.replaced || r.anchored != 0 || r.Parted != "" {
		return false, nil
	}
	*l, isSole = SoleLife{Writers: l.Writers[:0], notes: l.notes[:0]}, true
	var write, earliest Stamp
	err = r.scanAll(a, func(e *entry) {
		write, l.Writers = e.Stamp, append(l.Writers, e.Pos)
		isSole = isSole && len(e.anchors) == 0 && log.Live(e.Pos)
		if earliest.Pos == 0 || earliest.After(write, log) {
			earliest = write
		}
	}, func(it Item) {
		isSole = isSole && !it.lives.areSpelt
		switch {
		case it.isInsert():
			isSole = isSole && l.Insert.Pos == 0 && it.Slot == inserts && it.entry() == op.First && !it.keeps() && len(it.Note) <= 1
			l.Insert = write
		case it.isDelete():
			isSole = isSole && l.Delete.Pos == 0
			l.Delete, l.Writers = write, l.Writers[:len(l.Writers)-1]
		case it.Effect == Note && it.Slot >= FirstSlot:
			l.notes = append(l.notes, it)
		}
	})
	return isSole && err == nil && l.Insert.Pos != 0 && l.Insert == earliest, err
}

// WasOnlyReplaced reports whether a row has had one life, which its earliest write began and any later insert has replaced.
// Its writes must all be live, and none may be a delete or bear on a counter. Each of them is then in the row, if that shows.
func (r *Row) WasOnlyReplaced(a Archive, log Log) (isPlain bool, err error) {
	if !r.IsFirstUse() || r.bonded || r.movedIn || r.anchored != 0 || r.Parted != "" {
		return false, nil
	}
	isPlain = true
	var write, earliest, began Stamp
	err = r.scanAll(a, func(e *entry) {
		write, isPlain = e.Stamp, isPlain && len(e.anchors) == 0 && log.Live(e.Pos)
		if earliest.Pos == 0 || earliest.After(write, log) {
			earliest = write
		}
	}, func(it Item) {
		isPlain = isPlain && !it.lives.areSpelt && !it.Effect.hasAmount() && it.Slot != retypings
		if it.isInsert() && !(it.keeps() && it.entry() == op.Replace) {
			isPlain, began = isPlain && began.Pos == 0 && it.entry() == op.First && !it.keeps(), write
		}
	})
	return isPlain && err == nil && began.Pos != 0 && began == earliest, err
}

// Named is the inserts of a parent that the life names in the slot of a foreign key. The row is the one that it was read from.
func (l *SoleLife) Named(r *Row, slot int) op.Seen {
	for _, it := range l.notes {
		if it.Slot == slot {
			return op.Seen(it.Note)
		}
	}
	return op.Seen(r.Value(slot, op.Value{}).Text())
}

// IsElided reports whether the state of a deleted row has left out a slot's value.
func (r *Row) IsElided(slot int) bool { return slot < len(r.slots) && r.slots[slot].isElided }

// HasOnlyCancelledWrites reports whether no write of the row is live.
func (r *Row) HasOnlyCancelledWrites(a Archive, log Log) (areCancelled bool, err error) {
	if r.Winner(Existence).Pos != 0 {
		return false, nil
	}
	areCancelled = true
	err = r.scanAll(a, func(e *entry) { areCancelled = areCancelled && !log.IsJudgedLive(e.Pos) }, nil)
	return areCancelled && err == nil, err
}

// Glance reads from an encoded row whether it shows, and the position of the earliest write that its own part of the history has, or else 0.
func Glance(encoded []byte) (shows bool, earliest bitmap.Pos) {
	in := codec.NewReader(encoded)
	shows = in.Uvarint()&isShown != 0
	if tail := codec.NewReader(in.Bytes(in.Len(), "the length of a history")); tail.Len() > 0 {
		earliest = readStamp(&tail, Stamp{}).Pos
	}
	return shows, earliest
}
