package gossip

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/gossip/message"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// ErrMisbehaved marks the dropping of a peer that no honest one could be.
var ErrMisbehaved = errors.New("peer misbehaved")

type pos = oplog.Pos

// Config is an Engine's fixed setting.
type Config struct {
	Signer *op.Signer // signs the merges that vouch for operations
	Seed   [32]byte   // secret, and the only source of randomness
	Logger *slog.Logger
	// Verify replaces op.Verifier, so that simulated replicas can share answers.
	Verify func([]*op.Op) []op.Verified
	// Outstanding, if set, is how many of a link's bytes are on their way, beyond
	// those that Flush is told are queued. A socket swallows a second of a slow uplink.
	Outstanding func(LinkID) int
	// AlwaysCut makes small differences take the path meant for large ones, in
	// small steps, so that a simulated network exercises it.
	AlwaysCut bool
	// Postpone, if set, is asked before a revocation or withdrawal is staged. If it
	// says yes, this step admits no more, and the next asks again.
	Postpone func(ledger.Valid) bool
}

// An Output is a frame to send on a link, or the reason to close it.
type Output struct {
	Link  LinkID
	Frame []byte
	Drop  error
}

// An Engine is one replica's side of all its links.
type Engine struct {
	Config
	ledger *ledger.Ledger
	log    *oplog.Log
	rand   *rand.Rand

	links       []*link // in a fixed order, so that runs repeat
	byID        map[LinkID]*link
	reputations map[op.Key]*reputation
	departed    []peerHoldings // of the links that closed last, oldest first
	authors     authors
	routed      []*author // those with a route
	reroutes    []*author // those whose route is stale
	pool        pool
	standing    standing
	forks       forks
	vouching    vouching
	pace        pace
	line        line
	inflow      inflow
	bestRate    float64 // of any source, in this step
	cut         *cut    // the one being made
	counters    counters
	checking    *lot // at work since the last step, if any
	spare       spare
	warmed      int  // see warm.go
	serial      bool // Verify may be called only during a step

	now        time.Time
	step       uint64    // counts steps
	stepping   bool      // Admit found a step due, and Flush has yet to finish it
	postponed  bool      // this step admits no more
	stepped    time.Time // when the last step began
	wake       time.Time // when the next is due; zero if never
	seen       pos       // the saved prefix that observe has been through
	generation uint64    // the ledger's, when access was last judged
}

// New makes an engine with no links.
func New(c Config, l *ledger.Ledger) *Engine {
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
	serial := c.Verify != nil
	if !serial {
		c.Verify = new(op.Verifier).Verify
	}
	g := &Engine{
		Config: c, ledger: l, log: l.Log(), rand: rand.New(rand.NewChaCha8(c.Seed)),
		byID: map[LinkID]*link{}, reputations: map[op.Key]*reputation{},
		authors: newAuthors(l.Log()), pool: newPool(), pace: pace{stretch: 1},
		line:   line{pace: new(gauge).pace(0, true)},
		serial: serial,
		seen:   l.Log().Saved(), generation: l.Generation(),
	}
	for a := range oplog.Author(g.log.Authors()) {
		if g.log.Forked(a) {
			g.observeFork(g.authors.of(a))
		}
	}
	g.routeOf(g.authors.named(c.Signer.Key())).distance = 0
	return g
}

// Deadline is when the next step is due, or zero if there is nothing to do.
func (g *Engine) Deadline() time.Time { return g.wake }

// Urgent reports whether a frame should be received at once, instead of
// waiting for a step that is already due within a Tick.
func Urgent(frame []byte) bool { return message.OpensFeed(frame) }

// wakeBy asks for a step at t, or at the next tick if that is later.
func (g *Engine) wakeBy(t time.Time) {
	if tick := g.stepped.Add(g.Tick()); t.Before(tick) {
		t = tick
	}
	if g.wake.IsZero() || t.Before(g.wake) {
		g.wake = t
	}
}

func (g *Engine) wakeSoon() { g.wakeBy(g.now) }
func (g *Engine) wakeNow()  { g.wake = g.now }

// reached reports whether t has come, and otherwise asks for a step then.
func (g *Engine) reached(t time.Time) bool {
	if g.now.Before(t) {
		g.wakeBy(t)
		return false
	}
	return true
}

// beginStep starts a step if one is due, and reports whether one is under way.
// Whatever still waits asks again during the step, so wake starts out clear.
func (g *Engine) beginStep() bool {
	if !g.stepping && !g.wake.IsZero() && !g.now.Before(g.wake) {
		g.stepping, g.stepped, g.wake = true, g.now, time.Time{}
		g.step++
	}
	return g.stepping
}

// Receive takes in one frame from a link.
func (g *Engine) Receive(now time.Time, id LinkID, frame []byte) {
	g.now = now
	l := g.byID[id]
	if l == nil {
		return
	}
	g.inflow.bytes += len(frame)
	g.observe()
	g.wakeSoon()
	if Urgent(frame) && l.conduct.clean(now) && !l.source.levelled {
		g.wakeNow()
	}
	for len(frame) > 0 && l.drop == nil {
		m, rest, err := g.spare.decoder.Next(frame)
		if len(frame)-len(rest) < limit.ChatterBytes && !l.chatter.take(now, limit.Chatter, 1) {
			err = errors.New("a flood of short messages")
		}
		if err == nil {
			err = g.handle(l, m)
		}
		if err != nil {
			g.expel(l, reasonProtocol, err)
		}
		frame = rest
	}
	if g.pool.fresh >= limit.StepOps/2 {
		g.wakeNow()
	}
}

// handle returns an error if no honest peer could have sent m.
func (g *Engine) handle(l *link, m message.Message) error {
	switch m := m.(type) {
	case *message.Sync:
		g.onSync(l, m, nil)
	case *message.Locate:
		g.onSync(l, &m.Sync, m.Marks)
	case *message.Landmarks:
		return g.onLandmarks(l, m)
	case *message.SyncBelow:
		g.onSyncBelow(l, m)
	case *message.Had:
		g.onHad(l, m)
	case *message.Tips:
		g.onTips(l, m)
	case *message.Credentials:
		return g.onCredentials(l, m)
	case *message.Credit:
		return l.feed.onCredit(m)
	case *message.Pull:
		return g.onPull(l, m)
	case *message.Subscribe:
		return g.onSubscribe(l, m)
	case *message.Routes:
		return g.onRoutes(l, m)
	case *message.Vouch:
		g.onVouch(l, m)
	case *message.WantAncestors:
		l.feed.asked(g.now)
		l.feed.ancestors = m
	case *message.Retry:
		return g.onRetry(l, m)
	case *message.Refuse:
		g.onRefuse(l, m)
	case *message.Start:
		return g.onStart(l, m)
	case *message.Again:
		l.source.resyncBy(g.now)
	case *message.Have:
		return g.onHave(l, m)
	case *message.Level:
		l.source.onLevel()
	case *message.Compact:
		return g.onCompact(l, m)
	case *message.Full:
		return g.onFull(l, m)
	case *message.Ancestors:
		return g.onAncestors(l, m)
	case *message.Offer:
		return g.onOffer(l, m)
	case *message.ForkProof:
		return g.onForkProof(l, m)
	}
	return nil
}

// Screen is the first half of Admit: it checks signatures, and stages nothing. The
// caller may then commit operations of its own, but must Admit before it Flushes.
func (g *Engine) Screen(now time.Time) {
	if g.now = now; !g.stepping && g.beginStep() {
		g.verify()
	}
}

// Admit verifies and validates what has arrived, and stages it in the ledger.
func (g *Engine) Admit(now time.Time) {
	if g.Screen(now); !g.stepping {
		return
	}
	g.admit()
	g.vouch()
}

// Abort forgets what was staged, after the ledger failed to save it. Every
// feed starts again after a pause, and serving peers goes on meanwhile.
func (g *Engine) Abort(now time.Time) {
	g.now = now
	for _, l := range g.links {
		g.abandon(l)
		l.source.resyncBy(now.Add(time.Second))
	}
	g.pool, g.vouching.covered = newPool(), 0
	g.wakeSoon()
}

// Flush returns what to send. It asks queued how many of a link's bytes have
// yet to leave.
func (g *Engine) Flush(now time.Time, queued func(LinkID) int) []Output {
	g.now = now
	for _, l := range g.links {
		l.unsent = queued(l.id)
		l.queued = l.unsent
		l.drain.review(now, l.unsent)
		l.load.review(now, g.weigh(l))
	}
	g.observe()
	if g.stepping {
		g.read()
		g.makeCuts()
		g.reroute()
		g.reviewPace()
		g.judgeAccess()
		for _, l := range g.links {
			if !g.farBehind(l) {
				g.tell(l)
			}
		}
		g.sweep()
	}
	g.serve(g.stepping)
	g.stepping = false
	return g.collect()
}

// observe goes through what has been saved since last time, by any route.
func (g *Engine) observe() {
	if g.seen == g.log.Saved() {
		return
	}
	g.authors.saved = oplog.Author(g.log.Authors())
	for g.seen < g.log.Saved() {
		if g.seen++; g.seen%warmOps == 0 {
			g.warmSaved(g.seen)
		}
		e := g.log.Entry(g.seen)
		a := g.authors.of(e.Author)
		g.pool.settle(a, e.Seq, e.ID, g.seen)
		if g.log.Forked(e.Author) {
			g.observeFork(a)
		}
		g.hasten(a, e)
		if e.Kind == op.KindRevocation || e.Kind == op.KindWithdrawal {
			g.expedite(g.seen, e)
		}
	}
	if len(g.links) > 0 && !g.stepping {
		g.wakeSoon()
	}
}

// collect hands over every link's frames, and forgets the links it drops.
func (g *Engine) collect() []Output {
	var out []Output
	for _, l := range g.links {
		if l.queued > limit.QueueDropBytes {
			g.close(l, errors.New("the peer does not read"))
		}
		for _, frame := range l.frames {
			out = append(out, Output{Link: l.id, Frame: l.release(frame)})
		}
		g.queuedOn(l)
		clear(l.frames)
		l.frames = l.frames[:0]
	}
	for _, l := range slices.Backward(g.links) {
		if l.drop != nil {
			out = append(out, Output{Link: l.id, Drop: l.drop})
			g.Disconnect(g.now, l.id)
		}
	}
	return out
}

// inTurn yields the links starting from a different one in each step, so that
// none is always first to a shared budget.
func (g *Engine) inTurn(yield func(*link) bool) {
	for i := range g.links {
		if l := g.links[(g.step+uint64(i))%uint64(len(g.links))]; l.drop == nil && !yield(l) {
			return
		}
	}
}
