package liar

import (
	"context"
	"slices"
	"sync"
	"time"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/wire"
)

// A Flood is a growing list of valid operations, each after its parents. The zero value is empty.
// It is safe for concurrent use.
type Flood struct {
	mu       sync.Mutex
	payloads []payload
}

// Add appends some operations.
func (f *Flood) Add(ops ...*wire.Op) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, op := range ops {
		f.payloads = append(f.payloads, pack(op))
	}
}

func (f *Flood) all() []payload {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clip(f.payloads)
}

// Feed offers the flood to a replica until ctx ends, as fast as the replica takes it. It breaks no rule of the
// protocol, so the replica has nothing to blame it for. It links again whenever the replica hangs up.
func (f *Flood) Feed(ctx context.Context, world *app.World, key wire.Key, target Target) {
	for ; ctx.Err() == nil; time.Sleep(tick) {
		feeder := &flooder{flood: f}
		if l, err := dial(ctx, key, world, target, feeder); err == nil {
			l.everyTick(ctx, func(n int) { feeder.step(l, n) })
		}
	}
}

// A flooder is the behaviour of one link that offers a Flood. The link's lock guards it.
type flooder struct {
	flood   *Flood
	listing bool // whether a list is open
	level   bool // whether that list has reached the flood's end
}

func (f *flooder) step(l *link, n int) {
	f.react(l, 0, wire.Reader{})
	if n%int(time.Second/tick) == 0 {
		l.beat()
	}
}

func (f *flooder) react(l *link, _ byte, _ wire.Reader) {
	payloads := f.flood.all()
	var messages []wire.Buffer
	if l.startDue {
		f.listing = true
		f.level = false
		messages = append(messages, l.start())
	}
	if f.listing {
		messages = append(messages, f.list(l, payloads)...)
	}
	for len(l.pulls) > 0 {
		messages = append(messages, l.answer()...)
	}
	if l.wanted != nil {
		messages = append(messages, l.ancestors(payloads, ancestorsCount))
	}
	l.send(messages...)
}

// list announces as many of the payloads as the replica's window allows. Every Start lists them from the first.
func (f *flooder) list(l *link, payloads []payload) (messages []wire.Buffer) {
	left := payloads[len(l.entries)-l.first:]
	for len(left) > 0 && l.room() > 0 {
		n := min(len(left), l.room())
		messages = append(messages, l.announce(left[:n], style{withIDs: true}, len(left)-n))
		left = left[n:]
	}
	if len(left) == 0 && !f.level {
		f.level = true
		messages = append(messages, wire.Buffer{tagLevel})
	}
	return messages
}
