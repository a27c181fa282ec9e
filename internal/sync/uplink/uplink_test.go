package uplink

import (
	"maps"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/dag"
)

// A line is an uplink with one queue, and readers that each want all that they can get.
type line struct {
	Uplink
	now, free time.Time
	rate      float64 // bytes a second
	piece     int     // the size of a message
	got       map[*Link]int
	mute      map[*Link]bool // these send no receipts
	live      bool           // what is sent is live traffic, and not backlog
	pongs     []pong
	nonce     uint32
}

type pong struct {
	at    time.Time
	link  *Link
	nonce uint32
}

func newLine(rate float64, readers int) *line {
	l := &line{now: time.Unix(1e9, 0), rate: rate, piece: 500, got: map[*Link]int{}, mute: map[*Link]bool{}}
	for range readers {
		l.SetWants(l.Add(), true)
	}
	l.run(200*time.Millisecond, 0) // as the links' greetings would, this times their round trips
	return l
}

func (l *line) ping(link *Link) {
	l.nonce++
	l.Pinged(l.now, link, l.nonce)
	if !l.mute[link] {
		l.pongs = append(l.pongs, pong{l.free.Add(100 * time.Millisecond), link, l.nonce})
	}
}

func (l *line) room(link *Link) int {
	if l.live {
		return l.LiveRoom(l.now)
	}
	return l.BacklogRoom(l.now, link)
}

// run takes steps in which each reader takes up to that many bytes a second.
func (l *line) run(length time.Duration, appetite int) {
	const step = 20 * time.Millisecond
	for end := l.now.Add(length); l.now.Before(end); l.now = l.now.Add(step) {
		for len(l.pongs) > 0 && !l.pongs[0].at.After(l.now) {
			l.OnPong(l.now, l.pongs[0].link, l.pongs[0].nonce)
			l.pongs = l.pongs[1:]
		}
		if l.free.Before(l.now) {
			l.free = l.now
		}
		l.Review(l.now)
		for _, link := range slices.SortedStableFunc(slices.Values(l.links), func(a, b *Link) int { return a.Place() - b.Place() }) {
			sent := 0
			for ; sent < appetite/50 && l.room(link) > 0; sent += l.piece {
				l.Sent(link, l.piece, !l.live)
				l.free = l.free.Add(time.Duration(float64(l.piece) / l.rate * float64(time.Second)))
			}
			l.got[link] += sent
			if l.WantsPing(l.now, link, sent > 0) {
				l.ping(link)
			}
		}
	}
}

// countServed is run, and returns how many readers were sent anything.
func (l *line) countServed(length time.Duration, appetite int) (served int) {
	before := maps.Clone(l.got)
	l.run(length, appetite)
	for link, got := range l.got {
		if got > before[link] {
			served++
		}
	}
	return served
}

func TestAFullUplinkServesOneReaderAtATime(t *testing.T) {
	l := newLine(90_000, 20)
	l.run(3*time.Second, 1e6)
	for range 50 {
		served := l.countServed(100*time.Millisecond, 1e6)
		if served > 2 || l.free.Sub(l.now) > 2*time.Second {
			t.Fatalf("%d readers are served, behind a queue of %v", served, l.free.Sub(l.now))
		}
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
	if served := l.countServed(100*time.Millisecond, 100_000); served != 10 || l.Narrow(l.now) {
		t.Errorf("%d of the 10 readers that send receipts are served; narrow: %t", served, l.Narrow(l.now))
	}
	for link := range l.mute {
		if got := l.got[link]; got == 0 || got > 2*limit.UplinkBytes {
			t.Errorf("a reader that sends no receipts was sent %d bytes", got)
		}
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
		holder, held := l.holder, true
		for i := range dag.Index(12) {
			holder.Served(1 + i)
			l.run(500*time.Millisecond, 1e6)
			held = held && l.Holds(holder)
			if spreads {
				l.Listed(l.now, l.links[4], 1+i)
			}
		}
		if held != spreads {
			t.Errorf("spreading: %t; holding: %t", spreads, held)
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
		for _, link := range slices.Clone(l.links[1:]) {
			if !l.Holds(link) && !link.began.at.IsZero() { // it has had a turn
				l.Remove(link)
				l.SetWants(l.Add(), true)
			}
		}
	}
	if got, fair := l.got[honest]-before, rate*seconds/readers; got < fair/2 {
		t.Errorf("the honest reader got %d bytes, where a fair share is %d", got, fair)
	}
}

// Under CUBIC, loss makes each link narrow. A leaf reads only a few, and those cannot carry the peak rate.
func TestALineThatReceivesMuchIsNotNarrow(t *testing.T) {
	for received, narrow := range map[int]bool{0: true, 50_000: false} {
		l := newLine(90_000, 20)
		l.live = true
		for range 100 {
			l.Received(l.now, received)
			l.run(100*time.Millisecond, 25_000)
		}
		if l.Narrow(l.now) != narrow {
			t.Errorf("receiving %d bytes ten times a second, narrow is %t", received, !narrow)
		}
	}
}

func TestAStarvedDeviceDoesNotBlameItsLine(t *testing.T) {
	for _, isStarved := range []bool{false, true} {
		l := newLine(90_000, 20)
		l.live, l.IsStarved = true, isStarved
		l.run(10*time.Second, 25_000)
		if isSparing := l.Thrifty(l.now) || l.Narrow(l.now); isSparing == isStarved {
			t.Errorf("starved: %t; it spares its line: %t", isStarved, isSparing)
		}
	}
}

func TestSuspectsTogetherGetTheTurnsOfOneReader(t *testing.T) {
	const rate, seconds = 90_000, 60
	l := newLine(rate, 10)
	for _, link := range l.links[1:] {
		link.Suspect = true
	}
	l.run(seconds*time.Second, 1e6)
	if got := l.got[l.links[0]]; got < rate*seconds/3 {
		t.Errorf("the honest reader got %d bytes of %d", got, rate*seconds)
	}
}

func TestOnlyTheHolderIsServedWhileItFeedsTheOthers(t *testing.T) {
	l := newLine(90_000, 5)
	l.run(500*time.Millisecond, 1e6)
	holder := l.holder
	for i := range dag.Index(8) {
		holder.Served(1 + i)
		l.Listed(l.now, l.links[4], 1+i)
		l.headroom = limit.UplinkBytes
		if served := l.countServed(500*time.Millisecond, 1e6); i > 0 && served != 1 {
			t.Fatalf("%d readers are served", served)
		}
	}
}

func TestLargeOperationsFillANarrowUplink(t *testing.T) {
	const rate, seconds = 90_000, 20
	l := newLine(rate, 1)
	l.piece, l.narrowTill = 30_000, l.now.Add(time.Hour)
	l.run(seconds*time.Second, 1e6)
	if got := l.got[l.links[0]]; got < rate*seconds*9/10 {
		t.Errorf("the reader got %d bytes of %d", got, rate*seconds)
	}
}

func TestEveryReaderHasAWindowWhileTheNetworkIsBehind(t *testing.T) {
	var u Uplink
	now, slow, last := time.Unix(1, 0), u.Add(), u.Add()
	u.Received(now, limit.NarrowBytes)
	u.Sent(slow, 1<<20, true)
	for _, u.Interleaved = range []bool{false, true} {
		if room := u.BacklogRoom(now, last); (room > 0) != u.Interleaved || u.BacklogRoom(now, slow) > 0 {
			t.Errorf("interleaved: %t; the last reader has room for %d bytes", u.Interleaved, room)
		}
	}
}

func TestAHubsWindowMovesHoweverManyPingsAreOnTheirWay(t *testing.T) {
	const readers, appetite = 8 * mostOpen, 50_000
	l := newLine(1e9, readers)
	l.live = true
	l.run(2*time.Second, appetite)
	before := l.sent
	l.run(time.Second, appetite)
	if share := float64(l.sent-before) / (readers * appetite); share < 0.9 {
		t.Errorf("the readers of an empty line get %.2f of what they want", share)
	}
}

func TestAHubSeesItsQueueHoweverManyPingsAreOnTheirWay(t *testing.T) {
	l := newLine(1e9, 8*mostOpen)
	for i, link := range l.links {
		if i%(mostOpen/16) == 0 {
			l.now = l.now.Add(10 * time.Millisecond)
			l.Review(l.now)
		}
		l.Pinged(l.now, link, 0)
	}
	if !l.Full(l.now) {
		t.Error("no receipt has come for over a second, and the uplink does not count as full")
	}
}
