package transport

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"
	"time"
)

// The heartbeat is counted in ticks, not by the clock, so that a process that
// was paused does not wake to blame its peers for the silence. A silent link
// must end, and be made again, within the 30 seconds in which replicas converge.
//
// Beats are most of what an idle phone pays for. One that relies on its hubs needs only to know that it has some hub. So it
// leads the beat on those links: the hubs speak only when hailed, and it hails one at a time, whenever it has heard from none for
// beatTicks. If one link fails, it hails all the others. See journal/a-hub-at-peak.md.
const (
	tickTime    = 5 * time.Second
	beatTicks   = 2 // a link that has sent nothing for so long sends a beat
	silentTicks = 5 // one that has heard nothing for so long is dead
	// ledTicks takes the place of beatTicks on a link whose beat one end leads.
	ledTicks = 6
	// answerTicks is how long a peer has to answer a hail.
	answerTicks = silentTicks - beatTicks
)

// leadingHail is a hail whose sender leads the beat from then on.
var leadingHail = []byte{noteHail, 1}

// A heartbeat is a link's part in that.
type heartbeat struct {
	unsent  atomic.Int32 // ticks since anything was sent
	unheard atomic.Int32 // ticks since anything was heard
	leads   atomic.Bool  // this end leads the beat
	isLed   atomic.Bool  // the peer does
	// unansweredFor is zero unless this end has hailed since anything was heard, and then one more than the ticks since that hail.
	unansweredFor atomic.Int32

	// Bytes are dated by the tick before their reading, and heardAt has the date of the last. A tick that comes late dates
	// by the tick before itself, since what a woken process reads may have come long ago. Each is nil until it is first set.
	date, heardAt atomic.Pointer[time.Time]
	tickedAt      *time.Time // Only the ticks use it.
}

func (h *heartbeat) noteHeard() {
	h.heardAt.Store(h.date.Load())
	h.unheard.Store(0)
	h.unansweredFor.Store(0)
}

// between is the time from one moment to a later one, including any sleep of the machine, during which Go's monotonic clock stops.
func between(from, to time.Time) time.Duration {
	return max(to.Sub(from), to.Round(0).Sub(from.Round(0)))
}

// IsHeard reports whether the peer has been heard within the link's limit of silence, by the clock. A link that has not ends at
// its next tick, unless this process has been paused or asleep.
func (l *Link) IsHeard(now time.Time) bool {
	ticks := time.Duration(silentTicks)
	if l.leads.Load() || l.isLed.Load() {
		ticks += ledTicks
	}
	return between(*cmp.Or(l.heardAt.Load(), &l.opened), now) <= (ticks+1)*tickTime
}

// moveDate is called at each tick.
func (l *Link) moveDate(now time.Time) {
	last := cmp.Or(l.tickedAt, &l.opened)
	if l.tickedAt = &now; between(*last, now) > 2*tickTime {
		l.date.Store(last)
	} else {
		l.date.Store(&now)
	}
}

// keepBeat is called at each tick. A beat is data, so TCP retries it and gives up on
// it like any other, and a peer that has forgotten the link answers with a reset.
func (l *Link) keepBeat() {
	l.moveDate(time.Now())
	if l.handling.Load() {
		l.noteHeard()
	}
	unheard, unsent := l.unheard.Add(1), l.unsent.Add(1)
	isDead, isDue := unheard >= silentTicks, unsent >= beatTicks
	switch {
	case l.leads.Load():
		waited := l.unansweredFor.Load()
		isStillAwaited := waited > 0 && l.unansweredFor.CompareAndSwap(waited, waited+1)
		isDead, isDue = isStillAwaited && waited > answerTicks, max(unheard, unsent) >= ledTicks
	case l.isLed.Load():
		isDead, isDue = unheard > ledTicks+silentTicks, false
	}
	switch {
	case isDead:
		l.Close(errSilent)
	case isDue && l.leads.Load():
		l.probe()
	case isDue:
		l.sendNote(nil)
	}
}

// lead has this end lead the beat, for the rest of the link's life.
func (l *Link) lead() {
	if !l.leads.Swap(true) {
		l.probe()
	}
}

// probe hails a peer whose beat this end leads, unless an answer is due already.
func (l *Link) probe() {
	if l.unansweredFor.CompareAndSwap(0, 1) {
		l.sendNote(leadingHail)
	}
}

// noteHail answers a hail.
func (l *Link) noteHail(note []byte) {
	if slices.Equal(note, leadingHail) {
		l.isLed.Store(true)
	}
	l.sendNote(nil)
}

// probeInTurn hails the peer that has been silent for longest, if none of those whose beat this end leads has lately been heard.
func probeInTurn(links []*Link) {
	var longest *Link
	for _, l := range links {
		switch {
		case !l.leads.Load():
		case l.unheard.Load() < beatTicks:
			return
		case l.unansweredFor.Load() == 0 && (longest == nil || l.unheard.Load() > longest.unheard.Load()):
			longest = l
		}
	}
	if longest != nil {
		longest.probe()
	}
}

// probeOthers is for a link that has ended. If it has failed, the device may have moved to another network, and lost all its links.
func (m *Mesh) probeOthers(ended *Link) {
	if err := ended.Err(); !ended.leads.Load() || errors.Is(err, errSurplus) || errors.Is(err, errFull) {
		return
	}
	for _, l := range m.Links() {
		if l.leads.Load() {
			l.probe()
		}
	}
}
