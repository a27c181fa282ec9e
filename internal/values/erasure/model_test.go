package erasure

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/value"
)

// The model has a hub and some phones, each with a real Countdown, and it alone knows the true time. Rows are deleted, and
// revocations bring some back. Phones sleep, crash, restart, lose rows with a damaged log, and have a wrong clock, a lying peer or both.

var seeds = flag.Uint64("seeds", 150, "how many stories the model of erasure tries")

const (
	day      = 24 * time.Hour
	tick     = 6 * time.Hour
	wait     = 14 * day
	troubled = 60 * day
	// In the quiet days that follow, clocks are right and each phone syncs daily.
	quiet = wait + 4*day
)

var firstDay = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// A variant is the design, or a simpler one that must fail.
type variant string

const (
	design            variant = "the design"
	calendarAlone     variant = "go by the calendar"
	runningTimeAlone  variant = "go by own running time alone"
	peersAlone        variant = "believe a peer against the calendar"
	withoutUptime     variant = "believe a peer and the calendar against the uptime"
	withoutSync       variant = "count a peer's time before syncing"
	withoutWholeness  variant = "erase while rows are missing"
	withoutNewWait    variant = "keep a wait going while the value is named again"
	withEarlyReadings variant = "count a peer's time from before the wait"
)

type replica struct {
	isHub, hasWrongClock, hasLiar bool
	countdown                     Countdown
	running, clockError, bootedAt time.Duration
	lacksRows                     bool
	// named is the rows as it last synced them, and namedAt the true time at which it last saw each value named.
	named, held map[value.Handle]bool
	namedAt     map[value.Handle]time.Duration
	lastReading time.Duration
	saved       []byte
}

type saved struct {
	Running   time.Duration
	Countdown Countdown
}

type world struct {
	variant
	rng      *rand.Rand
	now      time.Duration
	handles  []value.Handle
	named    map[value.Handle]bool
	replicas []*replica
	// areBrowsers takes the uptime from each replica, and gives it a site.
	areBrowsers bool
}

func (w *world) oneIn(n int) bool { return w.now < troubled && w.rng.IntN(n) == 0 }

// tell runs one story, and returns the first promise that it breaks.
func tell(seed uint64, v variant) error {
	w := &world{variant: v, rng: rand.New(rand.NewPCG(seed, 48)), named: map[value.Handle]bool{}, areBrowsers: seed%2 == 0}
	for i := range 5 {
		w.handles = append(w.handles, value.Handle{Size: i})
		w.named[w.handles[i]] = true
		w.replicas = append(w.replicas, &replica{
			isHub: i == 0, hasWrongClock: i < 2 || i == 4, hasLiar: i == 2 || i == 4, named: map[value.Handle]bool{}, held: map[value.Handle]bool{},
			namedAt: map[value.Handle]time.Duration{},
		})
	}
	for ; w.now < troubled+quiet; w.now += tick {
		for _, h := range w.handles {
			w.named[h] = w.named[h] != w.oneIn(50)
		}
		for i, r := range w.replicas {
			if isDaily := w.now >= troubled && w.now%day == 0; r.isHub || isDaily || w.oneIn(3+int(seed%20)) {
				if err := w.wake(r); err != nil {
					return fmt.Errorf("seed %d, day %d, replica %d: %w", seed, w.now/day, i, err)
				}
			}
		}
	}
	for i, r := range w.replicas {
		for h := range r.held {
			if mayBeLate := r.hasWrongClock && !r.isHub; !w.named[h] && !mayBeLate {
				return fmt.Errorf("seed %d: replica %d has kept a value for too long", seed, i)
			}
		}
	}
	return nil
}

// wake runs a replica for a tick if it is the hub, and for ten minutes if it is a phone.
func (w *world) wake(r *replica) error {
	ran := 10 * time.Minute
	if r.isHub {
		ran = tick
	}
	r.running += ran
	if w.oneIn(30) && r.saved != nil {
		var s saved
		if err := json.Unmarshal(r.saved, &s); err != nil {
			return err
		}
		r.running, r.countdown = s.Running, s.Countdown
		r.bootedAt = w.now
	}
	if r.hasWrongClock && w.oneIn(10) {
		r.clockError = time.Duration(w.rng.IntN(200)-100) * day
	}
	isLinked := r.isHub || !w.oneIn(4)
	isSynced := r.isHub || isLinked && !w.oneIn(3)
	r.lacksRows = !isSynced && (r.lacksRows || w.oneIn(5))
	if r.lacksRows && w.oneIn(20) { // It lies in a drawer, switched on.
		r.running += wait
		for _, h := range w.handles {
			r.namedAt[h] -= wait
		}
	}

	unnamed := map[value.Handle]bool{}
	for _, h := range w.handles {
		if isSynced {
			if r.named[h] = w.named[h]; r.named[h] {
				r.held[h] = true
			}
		}
		if r.named[h] { // A row that the replica has only lost still counts.
			r.namedAt[h] = w.now
		}
		if r.named[h] && !r.lacksRows {
			if w.variant == withoutNewWait {
				unnamed[h] = false
			}
		} else if r.held[h] {
			unnamed[h] = !r.lacksRows || w.variant == withoutWholeness
		}
	}
	for _, h := range w.sweep(r, unnamed, isLinked, isSynced) {
		switch delete(r.held, h); {
		case r.named[h]:
			return fmt.Errorf("it has erased a value whose row it had only lost")
		case w.now-r.namedAt[h] < wait:
			return fmt.Errorf("it has erased a value after %v", w.now-r.namedAt[h])
		case w.named[h]:
			return fmt.Errorf("it has erased a value whose row came back while it was not synced")
		}
	}
	return nil
}

func (w *world) sweep(r *replica, unnamed map[value.Handle]bool, isLinked, isSynced bool) []value.Handle {
	hub, liar, calendar := op.Key{1}, op.Key{2}, op.Key{3}
	now := Moment{r.running, (w.now + r.clockError).Milliseconds(), w.now - r.bootedAt + time.Minute}
	if w.areBrowsers || w.variant == withoutUptime {
		now.Uptime = 0
	}
	hasChanged := r.countdown.Update(now, wait, unnamed)
	if w.variant == withEarlyReadings {
		r.countdown.Hear(hub, r.lastReading)
	}
	if isLinked && !r.isHub && w.variant != runningTimeAlone {
		r.lastReading = w.replicas[0].running
		r.countdown.Hear(hub, r.lastReading)
	}
	switch {
	case w.variant == withoutUptime || w.variant == calendarAlone || w.variant == peersAlone: // These designs have no third measure.
		r.countdown.HearSite(firstDay)
		r.countdown.HearSite(firstDay.Add(wait))
	case isLinked && w.areBrowsers:
		r.countdown.HearSite(firstDay.Add(w.now))
	}
	if r.hasLiar {
		r.countdown.Hear(liar, time.Duration(w.rng.Uint64()))
	}
	switch w.variant {
	case calendarAlone:
		r.countdown.Hear(calendar, w.now+r.clockError)
	case peersAlone:
		now.CalendarMs += 1000 * day.Milliseconds()
	}
	if hasChanged || w.rng.IntN(8) == 0 {
		r.saved, _ = json.Marshal(saved{r.running, r.countdown})
	}
	due := r.countdown.Due(now, wait, func(value.Handle) bool { return true })
	return slices.DeleteFunc(due, func(h value.Handle) bool { return !unnamed[h] || !isSynced && w.variant != withoutSync })
}

func TestTheDesignKeepsItsPromises(t *testing.T) {
	for seed := range *seeds {
		if err := tell(seed, design); err != nil {
			t.Fatal(err)
		}
	}
}

func TestEachSimplerDesignBreaksOne(t *testing.T) {
	for _, v := range []variant{calendarAlone, runningTimeAlone, peersAlone, withoutUptime, withoutSync, withoutWholeness, withoutNewWait, withEarlyReadings} {
		var err error
		for seed := uint64(0); err == nil && seed < 2000; seed++ {
			err = tell(seed, v)
		}
		if t.Logf("%s: %v", v, err); err == nil {
			t.Errorf("the model does not catch this mistake: %s", v)
		}
	}
}
