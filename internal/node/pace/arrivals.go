package pace

import "time"

// Arrivals times a last hop's steps by the frames of its pusher, the hub that sends it everything.
//
// A busy hub leaves limit.SolePushGap between frames, so an operation has waited for its batch once already. A phone that then
// looked for frames on a clock of its own would have it wait again, and would often wake for nothing. So the phone listens: it steps
// as a frame arrives, and its gap counts only from the last such step. The other hubs' lists wait for that step.
//
// A phone goes by its own clock while the frames come faster than it would step, since waking for each would then be wasted.
// See journal/what-a-wake-up-costs.md.
type Arrivals struct {
	gapFrom time.Time // when the last step began that had the pusher's frames, or admitted anything
	early   int       // how many steps in a row have had frames that came within the gap
}

const (
	// patience is how long after its last step a phone that listens takes the next, if the pusher sends nothing. It is under limit.StandbyGrace.
	patience = 250 * time.Millisecond
	// mostEarly is how often in a row frames may come early by chance, as after a lost packet.
	mostEarly = 2
	// jitterShare is the part of the gap by which a frame may come early, and yet be read at once.
	jitterShare = 8
)

// NoteStep takes in a step that began at a time. The step was early if frames had to wait for it.
func (a *Arrivals) NoteStep(began time.Time, wasPushed, wasEarly bool) {
	if wasPushed {
		a.gapFrom = began
	}
	if wasPushed && wasEarly {
		a.early++
	} else {
		a.early = 0
	}
}

// Listens reports whether the next step should wait for the pusher, so long after the last step before this one that had any frame.
// A phone that has heard nothing for a while waits for every link alike, and so takes no steps while idle.
func (a *Arrivals) Listens(gaps Gaps, sinceHeard time.Duration) bool {
	return gaps.IsLastHop && a.early <= mostEarly && sinceHeard <= 2*patience
}

// Next is for a phone that listens, whose last step began at a time and would have the next at due, which may be zero.
// It returns the earliest time for a step that has the pusher's frames, and the time for one that has none.
func (a *Arrivals) Next(began, due time.Time, gaps Gaps) (ifPushed, otherwise time.Time) {
	if isPressing := !due.IsZero() && due.Sub(began) <= gaps.News; !isPressing {
		due = began.Add(max(patience, gaps.News))
	}
	return a.gapFrom.Add(gaps.News - gaps.News/jitterShare), due
}
