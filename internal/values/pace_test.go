package values

import (
	"math/rand/v2"
	"testing"
	"time"
)

// Operations come in bursts that take over half of the link, and one message in fifty is lost, and holds up the rest for a round trip.
func TestSmallValuesKeepUpOnABusyLossyLink(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		const count = 1000
		author, phone, rng := n.add(), n.add(), rand.New(rand.NewPCG(1, 1))
		for range count {
			author.name(must(author.Put("north", photo[:300])), "north")
		}
		uplink := n.connect(author, phone, nil)
		delay := func(d time.Duration) { uplink.freeAt = time.Now().Add(max(time.Until(uplink.freeAt), 0) + d) }
		uplink.mu.Lock()
		uplink.alter = func(*message) bool {
			if rng.IntN(50) == 0 {
				delay(2 * linkDelay)
			}
			return true
		}
		uplink.mu.Unlock()
		began := time.Now()
		for held := 0; held < count && time.Since(began) < time.Hour; held, _ = phone.vault.Totals() {
			uplink.mu.Lock()
			delay(time.Duration(rng.IntN(26)) * time.Millisecond)
			uplink.mu.Unlock()
			time.Sleep(20 * time.Millisecond)
		}
		if t.Log("by the test's clock, they took", time.Since(began)); time.Since(began) > 30*time.Second {
			t.Error("the values have not come in the time in which rows converge")
		}
	})
}

func TestAQueryWaitsForTheSmallValuesThatAreOnTheirWay(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author, phone := n.add(), n.add()
		h := author.name(must(author.Put("north", photo[:300])), "north")
		if phone.AwaitSmall(t.Context()) {
			t.Error("a value has come with no link")
		}
		n.connect(author, phone, nil)
		if !phone.AwaitSmall(t.Context()) || phone.contentsOf(h) == nil {
			t.Error("the wait has ended without the value")
		}
	})
}

// A path answers a pace's requests in order, on a clock of its own.
type path struct {
	pace
	now, freeAt time.Time
	roundTrip   time.Duration
	// wakeAt says when an answer that has arrived at some time is noticed.
	wakeAt  func(arrival time.Time) time.Time
	pending []pathAnswer
}

type pathAnswer struct {
	sentAt, cameAt time.Time
	length         int
}

// run keeps asking for a time, while the path has some rate. It gives the bytes a second that came, and the longest wait in the path's queue.
func (p *path) run(length time.Duration, rate int) (perSecond float64, worstWait time.Duration) {
	const tick = 100 * time.Microsecond
	bytes := 0
	for end := p.now.Add(length); p.now.Before(end); p.now = p.now.Add(tick) {
		for ; len(p.pending) > 0 && !p.pending[0].cameAt.After(p.now); p.pending = p.pending[1:] {
			a := p.pending[0]
			p.answered(a.sentAt, a.cameAt, a.length, true)
			bytes += a.length
		}
		for len(p.pending) < mostRequests && p.hasRoom() && !p.nextAt.After(p.now) {
			size, wait := p.sliceBytes(), max(p.freeAt.Sub(p.now), 0)
			p.asked(p.now, size)
			p.freeAt, worstWait = p.now.Add(wait+time.Duration(size)*time.Second/time.Duration(rate)), max(worstWait, wait)
			p.pending = append(p.pending, pathAnswer{p.now, p.wakeAt(p.freeAt.Add(p.roundTrip)), size})
		}
	}
	return float64(bytes) / length.Seconds(), worstWait
}

// The peer runs for 4 ms at a time, with pauses of up to 100 ms.
func TestAPeerThatIsShortOfProcessorTimeIsNotTakenForAFullLink(t *testing.T) {
	rng, began := rand.New(rand.NewPCG(1, 1)), time.Unix(1, 0)
	runsAt := began
	p := path{now: began, roundTrip: 300 * time.Microsecond, wakeAt: func(arrival time.Time) time.Time {
		for arrival.Sub(runsAt) > 4*time.Millisecond {
			runsAt = runsAt.Add(time.Duration(4+rng.IntN(100)) * time.Millisecond)
		}
		return runsAt.Add(max(arrival.Sub(runsAt), 0))
	}}
	perSecond, _ := p.run(30*time.Second, 100<<20)
	if t.Log(int(perSecond), "bytes a second"); perSecond < 1<<20 {
		t.Error("the largest value would take over half a minute")
	}
}

func TestAPaceBacksOffWhenItsPathSlows(t *testing.T) {
	p := path{now: time.Unix(1, 0), roundTrip: 2 * time.Millisecond, wakeAt: func(arrival time.Time) time.Time { return arrival }}
	p.run(10*time.Second, 2<<20)
	_, atFirst := p.run(15*time.Second, linkRate)
	perSecond, later := p.run(30*time.Second, linkRate)
	if t.Log(atFirst, later, int(perSecond)); later > 100*time.Millisecond || perSecond < linkRate*2/3 {
		t.Error("the pace keeps a queue on the slow path, or leaves it idle")
	}
}
