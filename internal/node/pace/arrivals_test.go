package pace

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// followPusher has a phone take steps as the node's loop does, while its pusher sends a frame at even gaps.
// It returns the phone's steps, those of them that had no frame, and the frames' mean wait.
func followPusher(frames int, frameGap time.Duration, gaps Gaps) (steps, empty int, wait time.Duration) {
	var a Arrivals
	start := time.Unix(1, 0)
	arrival := func(frame int) time.Time { return start.Add(time.Duration(frame+1) * frameGap) }
	now, heardAt, wasEarly := start, start, false
	for read := 0; read < frames; steps++ {
		had := read
		for ; !arrival(read).After(now); read++ {
			wait += now.Sub(arrival(read))
		}
		sinceHeard := now.Sub(heardAt)
		if read > had {
			heardAt = now
		} else {
			empty++
		}
		a.NoteStep(now, read > had, wasEarly)
		if !a.Listens(gaps, sinceHeard) {
			now, wasEarly = now.Add(gaps.News), true
			continue
		}
		ifPushed, otherwise := a.Next(now, time.Time{}, gaps)
		wasEarly = !arrival(read).After(ifPushed)
		switch {
		case wasEarly:
			now = ifPushed
		case arrival(read).Before(otherwise):
			now = arrival(read)
		default:
			now = otherwise
		}
	}
	return steps, empty, wait / time.Duration(frames)
}

func TestAPhoneStepsAsItsPushersFramesArrive(t *testing.T) {
	const frames = 1000
	gaps := Gaps{News: limit.SolePushGap, IsLastHop: true}
	for _, frameGap := range []time.Duration{limit.SolePushGap, 3 * limit.SolePushGap / 2, 2 * limit.SolePushGap} {
		if steps, empty, wait := followPusher(frames, frameGap, gaps); steps > frames+1 || empty > 1 || wait > 0 {
			t.Errorf("with frames %v apart: %d steps, %d of them empty, and a wait of %v", frameGap, steps, empty, wait)
		}
	}
}

func TestAPusherCannotMakeAPhoneStepFasterThanItsGap(t *testing.T) {
	const frames, frameGap = 10_000, 7 * time.Millisecond
	for _, gap := range []time.Duration{limit.SolePushGap, limit.LongestLastStep} {
		most := int(frames*frameGap/gap) + mostEarly + 2
		if steps, _, _ := followPusher(frames, frameGap, Gaps{News: gap, IsLastHop: true}); steps > most {
			t.Errorf("with a gap of %v: %d steps, want at most %d", gap, steps, most)
		}
	}
}

func TestAPhoneThatListensPutsOffNothingPressing(t *testing.T) {
	var a Arrivals
	gaps, began := Gaps{News: limit.SolePushGap, IsLastHop: true}, time.Unix(1, 0)
	a.NoteStep(began, true, false)
	if _, due := a.Next(began, began.Add(gaps.News), gaps); due.Sub(began) != gaps.News {
		t.Errorf("a step that was due after one gap comes after %v", due.Sub(began))
	}
	if _, due := a.Next(began, time.Time{}, gaps); due.Sub(began) >= limit.StandbyGrace {
		t.Errorf("while the pusher is silent, the other hubs are left unread for %v", due.Sub(began))
	}
}

func TestOnlyALastHopThatHearsFramesListens(t *testing.T) {
	var a Arrivals
	if a.Listens(Gaps{News: limit.SolePushGap}, 0) {
		t.Error("a replica that relays listens")
	}
	if a.Listens(Gaps{News: limit.SolePushGap, IsLastHop: true}, time.Second) {
		t.Error("an idle phone listens, and so goes on taking steps")
	}
}
