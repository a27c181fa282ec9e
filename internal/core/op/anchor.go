package op

import (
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
}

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
		b = append(codec.AppendInt(b, a.Time), a.Op[:]...)
		b = codec.AppendInt(b, a.To-a.Time)
	}
	return b
}

// ReadAnchors undoes AppendAnchors, and appends the result to a list.
func ReadAnchors(r *codec.Reader, anchors []Anchor) []Anchor {
	count := r.Count(limit.Anchors, len(ID{})+2, "the number of anchors")
	if count == 0 {
		r.Failf("a list of anchors is empty")
	}
	for range count {
		a := Anchor{Time: int64(r.AtMost(limit.Time, "an anchor's time"))}
		copy(a.Op[:], r.Take(len(a.Op)))
		a.To = a.Time + int64(r.AtMost(uint64(limit.Time-a.Time), "an anchor's excess"))
		anchors = append(anchors, a)
	}
	return anchors
}
