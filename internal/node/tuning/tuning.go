// Package tuning fits the Go runtime to a process that is nearly always lightly
// loaded, on a small device, and now and then has a backlog to clear.
//
// At rest it runs on one thread, since every further one is woken to look for
// work and finds none, and it keeps little garbage. Under load it takes every core
// and more room. Load shows as collections in quick succession, so nothing polls.
//
// The settings are the whole process's, so only a command should call Start.
package tuning

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
)

const (
	restThreads = 1
	restRoom    = 8 << 20  // bytes of garbage between collections
	spareRoom   = 16 << 20 // and at most this much more, while the live heap is below its peak
	busyRoom    = 48 << 20
	// levelHeap is about the live heap of a replica that keeps up. What is beyond it is a
	// backlog, which is slow to scan, and gets as much room again so that it can be cleared.
	levelHeap = 45 << 20
	leastRoom = 15 // percent of the live heap, so that a large one is not scanned too often

	busyRate  = 40 << 20 // bytes allocated a second; following 2,000 writes a second takes about half
	rateBytes = 32 << 20 // the least that the rate is taken over: more than a checkpoint allocates
	busyTime  = 2 * time.Second
	busyGap   = 400 * time.Millisecond // between collections, at the least, while there is room
)

// A Governor holds the runtime's settings.
type Governor struct {
	threads, room bool // which of them it may change

	mu        sync.Mutex
	busy      bool
	busySince time.Time
	busyFrom  uint64 // bytes allocated by then
	calm      *time.Timer
	surged    time.Time
	rated     time.Time // when the rate was last taken
	ratedAt   uint64    // bytes allocated by then
	peak      uint64    // of the live heap, fading
	crest     uint64    // the same, fading more slowly than checkpoints come
	samples   [2]metrics.Sample
}

// Start governs the runtime from now on. GOMAXPROCS and GOGC, if set, still hold.
func Start() *Governor {
	loosenTimers()
	g := &Governor{
		threads: os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > restThreads,
		room:    os.Getenv("GOGC") == "",
		// Opening a folder may be a long job.
		busy: true, busySince: time.Now(), rated: time.Now(),
		samples: [2]metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}},
	}
	g.mu.Lock()
	g.calm = time.AfterFunc(busyTime, g.rest)
	g.mu.Unlock()
	g.afterCollection()
	started.Store(g)
	return g
}

// Hurry says that there is work for more cores, of a kind that makes no garbage.
func (g *Governor) Hurry() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.hurry()
}

var started atomic.Pointer[Governor]

// Hurry is that of the governor that was started, if any.
func Hurry() {
	if g := started.Load(); g != nil {
		g.Hurry()
	}
}

// longJob is about how long one job may take turns with all the others on one thread.
const longJob = 30 * time.Millisecond

// Watch keeps every core from when a job has turned out to be long until done is called.
func Watch() (done func()) {
	var finished atomic.Bool
	var remind func()
	remind = func() {
		if !finished.Load() {
			Hurry()
			time.AfterFunc(busyTime/2, remind)
		}
	}
	first := time.AfterFunc(longJob, remind)
	return func() {
		finished.Store(true)
		first.Stop()
	}
}

// Surge says that a large job is starting which others wait for, and that it should
// have the cores and the memory at once. It does nothing unless Start was called.
func Surge() {
	g := started.Load()
	if g == nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.hurry()
	g.surged = time.Now()
	g.fitRoom()
}

func (g *Governor) hurry() {
	if !g.busy {
		if g.busy, g.busySince, g.busyFrom = true, time.Now(), g.samples[0].Value.Uint64(); g.threads {
			runtime.SetDefaultGOMAXPROCS()
		}
	}
	g.calm.Reset(busyTime)
}

func (g *Governor) rest() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.busy = false; g.threads {
		runtime.GOMAXPROCS(restThreads)
	}
	g.fitRoom()
}

func (g *Governor) afterCollection() {
	g.mu.Lock()
	defer g.mu.Unlock()
	metrics.Read(g.samples[:])
	if allocated := g.samples[0].Value.Uint64(); allocated-g.ratedAt >= rateBytes {
		if float64(allocated-g.ratedAt) > busyRate*time.Since(g.rated).Seconds() {
			g.hurry()
		}
		g.rated, g.ratedAt = time.Now(), allocated
	}
	g.fitRoom()
	runtime.AddCleanup(new([64]byte), (*Governor).afterCollection, g) // the next collection frees it
}

func (g *Governor) fitRoom() {
	room, live := uint64(restRoom), g.samples[1].Value.Uint64()
	// A burst, such as a checkpoint, gets the cores but not the memory.
	if long := time.Since(g.busySince); g.busy && long > 2*busyTime {
		// Nor does a load that is only just busy, which hostile peers can keep up.
		rate := float64(g.samples[0].Value.Uint64()-g.busyFrom) / long.Seconds()
		room = min(max(uint64(rate*busyGap.Seconds()), max(live, levelHeap)-levelHeap, restRoom), busyRoom)
	}
	if time.Since(g.surged) < busyTime {
		room = busyRoom
	}
	// The percentage will apply to the next live heap, which in a backlog may be
	// half as large again as the last. So it is taken from the recent peak.
	g.peak = max(g.peak-g.peak/64, live)
	g.crest = max(g.crest-g.crest/512, live)
	if room == restRoom {
		// At rest the live heap climbs from each checkpoint to the next. The process
		// holds the memory for the top of that anyway, so garbage may use it.
		g.crest = min(g.crest, live+spareRoom)
		g.peak, room = live, room+g.crest-live
	}
	if g.room {
		debug.SetGCPercent(int(min(max(100*room/(g.peak+1), leastRoom), 100)))
	}
}
