package push

import "time"

// A Diligence says whether a link lists most operations while they are young. Only such links
// count towards an operation's being widespread. The others are leaves, are behind, or lie, and
// would have every operation wait as long as it may.
type Diligence struct {
	diligent bool // in the last period
	// These describe the period that is being counted.
	began            time.Time
	expected, listed int
}

// A period lasts a second, and until this many operations have been admitted.
const leastExpected = 4

// NewDiligence is that of a link which has listed nothing yet.
func NewDiligence(presumed bool) Diligence { return Diligence{diligent: presumed} }

// Expect counts an operation that has just been admitted, which the link may have listed already.
// It reports whether the link counts.
func (d *Diligence) Expect(now time.Time, listed bool) bool {
	if d.expected >= leastExpected && now.Sub(d.began) >= time.Second {
		*d = Diligence{diligent: 2*d.listed >= d.expected}
	}
	if d.expected == 0 {
		d.began = now
	}
	d.expected++
	if listed {
		d.listed++
	}
	return d.diligent
}

// Diligent reports whether the link counted in the last period.
func (d *Diligence) Diligent() bool { return d.diligent }

// Listed counts an entry for a young operation that was held already.
func (d *Diligence) Listed() { d.listed++ }
