package uplink

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// A line is an uplink with one queue, and readers that each want all that they can get.
type line struct {
	Uplink
	now, free time.Time
	rate      float64 // bytes a second
	links     []*Link
	got       map[*Link]int
	mute      map[*Link]bool // these send no receipts
	pongs     []pong
	nonce     uint32
}

type pong struct {
	at    time.Time
	link  *Link
	nonce uint32
}

func newLine(rate float64, readers int) *line {
	l := &line{now: time.Unix(1e9, 0), rate: rate, got: map[*Link]int{}, mute: map[*Link]bool{}}
	for range readers {
		l.links = append(l.links, new(Link))
	}
	return l
}

func (l *line) ping(link *Link) {
	l.nonce++
	l.Pinged(l.now, link, l.nonce)
	if !l.mute[link] {
		l.pongs = append(l.pongs, pong{l.free.Add(100 * time.Millisecond), link, l.nonce})
	}
}

// run takes steps in which each reader takes up to that many bytes a second.
func (l *line) run(length time.Duration, appetite int) {
	const step, piece = 20 * time.Millisecond, 500
	for end := l.now.Add(length); l.now.Before(end); l.now = l.now.Add(step) {
		for len(l.pongs) > 0 && !l.pongs[0].at.After(l.now) {
			l.OnPong(l.now, l.pongs[0].link, l.pongs[0].nonce)
			l.pongs = l.pongs[1:]
		}
		if l.free.Before(l.now) {
			l.free = l.now
		}
		l.Review(l.now, l.links)
		for _, link := range l.links {
			sent := 0
			for ; sent < appetite/50 && l.BacklogRoom(l.now, link) > 0; sent += piece {
				l.Sent(link, piece, true)
				l.free = l.free.Add(time.Duration(piece / l.rate * float64(time.Second)))
			}
			l.got[link] += sent
			if l.WantsPing(l.now, link, sent > 0) {
				l.ping(link)
			}
		}
	}
}

func TestAFullUplinkServesOneReaderAtATime(t *testing.T) {
	l := newLine(90_000, 20)
	l.run(3*time.Second, 1e6)
	for range 50 {
		l.run(100*time.Millisecond, 1e6)
		if len(l.holders) > 2 || l.free.Sub(l.now) > 2*time.Second {
			t.Fatalf("%d readers are served, behind a queue of %v", len(l.holders), l.free.Sub(l.now))
		}
	}
	if !l.Narrow(l.now) {
		t.Error("it is not found to be narrow")
	}
	l.run(time.Minute, 1e6)
	for i, link := range l.links {
		if l.got[link] == 0 {
			t.Errorf("reader %d has had no turn", i)
		}
	}
}

func TestAnUplinkWithRoomServesEveryReader(t *testing.T) {
	l := newLine(6e6, 20)
	for _, link := range l.links[:10] {
		l.mute[link] = true
	}
	l.run(15*time.Second, 100_000)
	if len(l.holders) != len(l.links) || l.Narrow(l.now) {
		t.Errorf("%d readers are served; narrow: %t", len(l.holders), l.Narrow(l.now))
	}
	if got := l.got[l.links[0]]; got > 2*limit.UplinkBytes {
		t.Errorf("a reader that sends no receipts was sent %d bytes", got)
	}
}

func TestAReceiptCannotBeGuessed(t *testing.T) {
	l := newLine(1, 1)
	link := l.links[0]
	l.Sent(link, limit.UplinkBytes, false)
	l.Pinged(l.now, link, 7)
	l.OnPong(l.now, link, 8)
	if l.LiveRoom(l.now) > 0 {
		t.Fatal("a wrong nonce opened the window")
	}
	l.OnPong(l.now, link, 7)
	if l.LiveRoom(l.now) <= 0 {
		t.Error("the right one did not")
	}
}

func TestAReaderKeepsItsSlotWhileOthersAnnounceWhatItWasSent(t *testing.T) {
	for _, spreads := range []bool{false, true} {
		l := newLine(90_000, 5)
		l.run(100*time.Millisecond, 1e6)
		holder := l.holders[0]
		l.ServedBacklog(holder, 10)
		if spreads {
			l.Listed(l.now, l.links[4], 10)
		}
		l.run(limit.LongTurn*3/4, 1e6)
		if holder.holds != spreads {
			t.Errorf("spreading: %t; holding: %t", spreads, holder.holds)
		}
	}
}

func TestReadersThatReconnectDoNotKeepAnotherWaiting(t *testing.T) {
	const rate, readers, seconds = 90_000, 6, 120
	l := newLine(rate, readers)
	honest := l.links[0]
	l.run(15*time.Second, 1e6)
	before := l.got[honest]
	for range 10 * seconds {
		l.run(time.Second/10, 1e6)
		for i, link := range l.links[1:] {
			if !link.holds && link.sent > 0 { // it has been served
				l.Remove(link)
				l.links[1+i] = new(Link)
			}
		}
	}
	if got, fair := l.got[honest]-before, rate*seconds/readers; got < fair/2 {
		t.Errorf("the honest reader got %d bytes, where a fair share is %d", got, fair)
	}
}

// Under CUBIC, loss makes each link narrow. A leaf reads only a few, and those cannot carry the peak rate.
func TestALineThatReceivesMuchIsNotNarrow(t *testing.T) {
	l := newLine(90_000, 20)
	for range 100 {
		l.Received(l.now, 50_000)
		l.run(100*time.Millisecond, 1e6)
	}
	if l.Narrow(l.now) {
		t.Error("it is found to be narrow")
	}
}
