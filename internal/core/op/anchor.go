package op

import (
	"encoding/binary"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
)

// An Anchor is a lift that holds only while another write to the same row is live. So a change
// can follow a write from a fast clock without taking on that time for good.
type Anchor struct {
	// Time and Op name the other write. Time is its operation's time plus its Lift.
	Time int64
	Op   ID
	// To is the time that the change then has at least. It is not less than Time.
	To int64
	// Author, unless it is 0, takes the place of Op from rules 2 on, and is the tag of an author's key. The change then
	// comes just after that author's latest live write to the row, and no later than To, which is just after Time.
	Author uint64
}

// AnchorOn is the anchor that follows an author's writes up to a time.
func AnchorOn(author uint64, time int64) Anchor {
	return Anchor{Time: time, To: min(time, limit.Time-1) + 1, Author: author}
}

// NamesAuthor reports whether the anchor is on an author, and not on one write.
func (a Anchor) NamesAuthor() bool { return a.Author != 0 }

// shortestAnchor is the length of one on an author.
const shortestAnchor = 18

// flagAuthor is added to the time of an anchor on an author.
const flagAuthor = 1 << 63

// flagAnchors is added to the lift of a change that has anchors.
const flagAnchors = 1 << 63

func (c *Change) appendLift(b []byte) []byte {
	if len(c.Anchors) == 0 {
		return codec.AppendInt(b, c.Lift)
	}
	return AppendAnchors(codec.AppendInt(b, uint64(c.Lift)|flagAnchors), c.Anchors)
}

// lift reads what appendLift wrote, in an operation with that time.
func (d *decoder) lift(time int64) (lift int64, anchors []Anchor) {
	number := d.Uvarint()
	lift = int64(number &^ flagAnchors)
	if lift > limit.Time-time {
		d.Failf("a change's lift takes it beyond the greatest time")
		return 0, nil
	}
	if number&flagAnchors != 0 {
		anchors = ReadAnchors(&d.Reader, nil)
	}
	return lift, anchors
}

// AppendAnchors appends the encoding of one or more anchors.
func AppendAnchors(b []byte, anchors []Anchor) []byte {
	b = codec.AppendInt(b, len(anchors))
	for _, a := range anchors {
		if a.NamesAuthor() {
			b = binary.BigEndian.AppendUint64(codec.AppendInt(b, uint64(a.Time)|flagAuthor), a.Author)
			continue
		}
		b = append(codec.AppendInt(b, a.Time), a.Op[:]...)
		b = codec.AppendInt(b, a.To-a.Time)
	}
	return b
}

// ReadAnchors undoes AppendAnchors, and appends the result to a list.
func ReadAnchors(r *codec.Reader, anchors []Anchor) []Anchor {
	count := r.Count(limit.AllAnchors, shortestAnchor, "the number of anchors")
	if count == 0 {
		r.Failf("a list of anchors is empty")
	}
	onWrites := 0
	for range count {
		time := r.Uvarint()
		if time&flagAuthor != 0 {
			anchors = append(anchors, AnchorOn(nonzero(r, "an anchor's author"), int64(time&^flagAuthor)))
			continue
		}
		if onWrites++; onWrites > limit.Anchors {
			r.Failf("a change has more than %d anchors on writes", limit.Anchors)
		}
		a := Anchor{Time: int64(time)}
		copy(a.Op[:], r.Take(len(a.Op)))
		a.To = a.Time + int64(r.AtMost(uint64(limit.Time-a.Time), "an anchor's excess"))
		anchors = append(anchors, a)
	}
	return anchors
}
