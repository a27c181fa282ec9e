package backfill

import "time"

const (
	// mostDoublings is more than could be earned in a century, and longestWait is longer than the wait
	// that follows so many. They keep a clock that leaps from causing an overflow.
	mostDoublings = 25
	longestWait   = 140 * 365 * 24 * time.Hour

	// leastRun is the least that a run counts for, if the account is refused in it.
	leastRun = time.Second
)

// A wait is how long an account has been without room for a loan.
//
// It is a sum of the clock's steps forward, and not the time since some moment. So it grows with
// each run, also on a device whose clock starts at the same time in all of them.
type wait struct {
	length time.Duration
	until  time.Time // the clock's reading when length was last brought up to date

	isRestored bool // until is from an earlier run
	// inRun is the part of length that has passed since the first refusal of this run, and savedInRun
	// is what that was when the wait was last worth saving.
	inRun, savedInRun time.Duration
}

// extend brings the wait up to date, and returns its length.
func (w *wait) extend(now time.Time) time.Duration {
	step := min(max(now.Sub(w.until), 0), longestWait)
	if w.isRestored {
		step, w.inRun = max(step, leastRun), leastRun
	} else {
		w.inRun = min(w.inRun+step, longestWait)
	}
	w.length = min(w.length+step, longestWait)
	w.until, w.isRestored = now, false
	return w.length
}

// isWorthSaving reports whether this run's part of the wait has grown by an eighth since it was last
// saved. So a crash loses little of it, and a run of a year saves it about a hundred times.
func (w *wait) isWorthSaving() bool {
	return w.inRun-w.savedInRun >= max(w.savedInRun/8, leastRun)
}
