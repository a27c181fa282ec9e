// Package simnet is a simulated clock and network, for any protocol that trades frames over
// links. Everything follows from one seed, and happens on the goroutine that calls Run.
//
// A link behaves as a TCP connection does: it has a congestion window and socket buffers, and
// a lost packet holds up all behind it until it is sent again. A host's links share its uplink
// and its downlink, each with one queue. A host has a processor too, and reads nothing while
// that is busy. The package is never linked into the product.
package simnet

import (
	"math/rand/v2"
	"time"
)

// Epoch is when every simulation begins.
var Epoch = time.Unix(1_800_000_000, 0)

// A Clock runs functions at simulated times. Those due at one time run in the order given.
type Clock struct {
	Rand *rand.Rand

	now     time.Duration // since Epoch
	events  []event       // a binary heap
	count   uint64
	stopped bool
}

type event struct {
	at    time.Duration
	order uint64
	do    func()
}

func (e *event) before(other *event) bool {
	return e.at < other.at || e.at == other.at && e.order < other.order
}

// Now is the simulated time.
func (c *Clock) Now() time.Time { return Epoch.Add(c.now) }

// At runs do at t, or now if t has passed.
func (c *Clock) At(t time.Time, do func()) { c.at(t.Sub(Epoch), do) }

// After runs do when d has passed.
func (c *Clock) After(d time.Duration, do func()) { c.at(c.now+d, do) }

func (c *Clock) at(t time.Duration, do func()) {
	c.count++
	e := event{max(t, c.now), c.count, do}
	i := len(c.events)
	c.events = append(c.events, e)
	for i > 0 && e.before(&c.events[(i-1)/2]) {
		c.events[i] = c.events[(i-1)/2]
		i = (i - 1) / 2
	}
	c.events[i] = e
}

func (c *Clock) pop() event {
	size := len(c.events) - 1
	first, last := c.events[0], c.events[size]
	i := 0
	for child := 1; child < size; child = 2*i + 1 {
		if child+1 < size && c.events[child+1].before(&c.events[child]) {
			child++
		}
		if !c.events[child].before(&last) {
			break
		}
		c.events[i], i = c.events[child], child
	}
	c.events[i] = last
	c.events[size] = event{}
	c.events = c.events[:size]
	return first
}

// Run lets d pass.
func (c *Clock) Run(d time.Duration) {
	end := c.now + d
	for !c.stopped && len(c.events) > 0 && c.events[0].at <= end {
		e := c.pop()
		c.now = e.at
		e.do()
	}
	c.now = end
}

// Stop makes this and every later Run return without running anything more.
func (c *Clock) Stop() { c.stopped = true }

// UpTo is a random duration from zero to d.
func (c *Clock) UpTo(d time.Duration) time.Duration {
	return time.Duration(c.Rand.Int64N(int64(d) + 1))
}

// Poisson calls do at random times, perSecond on average, until end.
func (c *Clock) Poisson(perSecond float64, end time.Time, do func()) {
	next := c.Now().Add(seconds(c.Rand.ExpFloat64() / perSecond))
	if next.Before(end) {
		c.At(next, func() {
			do()
			c.Poisson(perSecond, end, do)
		})
	}
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
