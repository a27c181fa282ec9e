package push

import "time"

// A Promptness says whether a link lists most operations about as soon as they are admitted here. Only such links
// count towards an operation's being widespread. The others are leaves, are behind, or lie, and
// would have every operation wait as long as it may. The zero Promptness is that of a new link, which does not count.
type Promptness struct {
	prompt bool // in the last period
	// These describe the period that is being counted.
	began            time.Time
	expected, listed int
}

// A period lasts a second, and until this many operations have been admitted.
const leastExpected = 4

// Expect counts an operation that has just been admitted, which the link may have listed already.
// It reports whether the link counts.
func (d *Promptness) Expect(now time.Time, listed bool) bool {
	if d.expected >= leastExpected && now.Sub(d.began) >= time.Second {
		*d = Promptness{prompt: 2*d.listed >= d.expected}
	}
	if d.expected == 0 {
		d.began = now
	}
	d.expected++
	if listed {
		d.listed++
	}
	return d.prompt
}

// Prompt reports whether the link counted in the last period.
func (d *Promptness) Prompt() bool { return d.prompt }

// Listed counts an entry for a young operation that was held already.
func (d *Promptness) Listed() { d.listed++ }
