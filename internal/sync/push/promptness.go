package push

import "time"

// A Promptness says whether a link lists most operations about as soon as they are admitted here. The others
// are leaves, are behind, or lie, so a leaf does not choose them for its writes. The zero Promptness is that of a new link.
type Promptness struct {
	prompt bool // in the last period
	// These describe the period that is being counted.
	ends             time.Time
	expected, listed int
}

// A period lasts a second, and until this many operations have been admitted.
const leastExpected = 4

// Expect counts an operation that has just been admitted, which the link may have listed already.
func (d *Promptness) Expect(now time.Time, listed bool) {
	if d.expected >= leastExpected && !now.Before(d.ends) {
		*d = Promptness{prompt: 2*d.listed >= d.expected}
	}
	if d.expected == 0 {
		d.ends = now.Add(time.Second)
	}
	d.expected++
	if listed {
		d.listed++
	}
}

// Prompt reports whether the link was prompt in the last period.
func (d *Promptness) Prompt() bool { return d.prompt }

// Listed counts an entry for a young operation that was held already.
func (d *Promptness) Listed() { d.listed++ }
