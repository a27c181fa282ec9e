package liar

import (
	"context"
	"crypto/sha256"
	"math"
	"slices"
	"time"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/wire"
)

// A Tactic is a way to feed a replica so as to keep it from catching up with anyone else.
type Tactic struct {
	Name      string
	Own       bool          // it feeds valid writes of its own, without end, and not the real backlog
	Announces int           // entries a second, or 0 for all that it may
	Answers   int           // pulls a second
	Bait      int           // so many are first answered at once, to earn the reader's trust
	Holes     int           // of so many operations, one is never listed, nor given as an ancestor
	Spoilt    bool          // its records all fail, so that the replica has to pull each full form as well
	Backwards int           // it lists only the last operation, and gives so many ancestors a second
	Restarts  bool          // it voids its list every second
	Misnames  bool          // the entries have real authors and seqs, and false ids
	Level     bool          // it claims to have no backlog, rather than a huge one
	Life      time.Duration // after which it comes back under another key, if not 0
	Sybils    *Tactic       // of many more liars, who come once these have taken their places
}

// Mixed names the round in which each liar has another tactic.
const Mixed = "mixed"

// Tactics lists them all. A tactic's place seeds its round, so add new ones at the end. The rates are
// high enough to pass for an honest peer on a slow link.
var Tactics = []Tactic{
	{Name: "real trickle", Announces: 1000, Answers: 1000},
	{Name: "real slow answers", Answers: 600},
	{Name: "real holes", Answers: 3000, Holes: 500},
	{Name: "silence", Life: 3 * time.Second},
	{Name: "bait", Bait: 3000, Answers: 2},
	{Name: "false ids", Misnames: true},
	{Name: "false level", Level: true, Answers: 400},
	{Name: "own trickle", Own: true, Announces: 400, Answers: 800},
	{Name: "own slow answers", Own: true, Answers: 400},
	{Name: "own holes", Own: true, Answers: 3000, Holes: 1000},
	{Name: "own fresh keys", Own: true, Bait: 500, Answers: 400, Life: 4 * time.Second},
	{Name: "own haste", Own: true, Answers: 1500},
	{Name: "crowd", Own: true, Answers: 400, Sybils: &Tactic{Answers: 1}},
	{Name: "churn", Own: true, Answers: 400, Sybils: &Tactic{Answers: 1, Life: 2 * time.Second}},
	{Name: Mixed},
	{Name: "spoilt records", Spoilt: true, Answers: 1200},
	{Name: "backwards", Backwards: 600, Answers: 600},
	{Name: "restarts", Restarts: true, Answers: 1000},
}

const (
	hugeBacklog = 10_000_000
	tick        = 50 * time.Millisecond
)

// A Script is what one key feeds.
type Script struct {
	Key wire.Key
	// Opening is fed honestly. It shows the replica that the key is a member's.
	Opening []*wire.Op
	// Next gives up to n more operations, each after its parents.
	Next func(n int) []*wire.Op
}

// A Tally counts what stalling feeders got done.
type Tally struct{ Announced, Answered int }

// FeedSlowly feeds a replica by a tactic until ctx ends. It takes a new script for each link.
func FeedSlowly(ctx context.Context, world *app.World, target Target, tactic Tactic, script func() Script) (tally Tally) {
	for ; ctx.Err() == nil; time.Sleep(tick) {
		s := &slowFeeder{Tactic: tactic, Script: script(), tally: &tally}
		for _, op := range s.Opening {
			s.payloads = append(s.payloads, pack(op))
		}
		if s.Backwards > 0 {
			s.extend(math.MaxInt)
			last := max(len(s.payloads)-1, len(s.Opening))
			s.hidden = slices.Clone(s.payloads)
			s.payloads = slices.Delete(s.payloads, len(s.Opening), last)
		}
		if l, err := dial(ctx, s.Key, world, target, s); err == nil {
			s.run(ctx, l)
		}
	}
	return tally
}

// A slowFeeder is the behaviour of one such link. The link's lock guards it.
type slowFeeder struct {
	Tactic
	Script
	tally    *Tally
	payloads []payload // Every Start lists them from the first.
	hidden   []payload // what it gives as ancestors
	made     int       // how many operations it has taken from the script
	answered int       // how many answers it has given beyond the opening
	listing  bool      // whether a list is open
}

// react does nothing: a slow feeder acts only on its own ticks.
func (*slowFeeder) react(*link, byte, wire.Reader) {}

func (s *slowFeeder) run(ctx context.Context, l *link) {
	if s.Life > 0 {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, s.Life)
		defer cancel()
	}
	l.everyTick(ctx, func(n int) { s.step(l, n) })
}

// everyTick calls step with the link's lock held, until ctx ends or the replica hangs up. It then closes the link.
func (l *link) everyTick(ctx context.Context, step func(n int)) {
	defer l.close()
	stop := context.AfterFunc(ctx, l.close) // This ends a write that blocks.
	defer stop()
	l.stream.SetDeadline(time.Time{})
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for n := 0; ctx.Err() == nil && !l.hungUp(); n++ {
		l.locked(func() { step(n) })
		<-ticker.C
	}
}

// step sends what is due at the nth tick.
func (s *slowFeeder) step(l *link, n int) {
	// share is this tick's part of a rate.
	share := func(rate int) int {
		return int(time.Duration((n+1)*rate)*tick/time.Second - time.Duration(n*rate)*tick/time.Second)
	}
	var messages []wire.Buffer
	if l.startDue {
		s.listing = true
		messages = append(messages, l.start())
		if s.Level {
			messages = append(messages, wire.Buffer{tagLevel})
		}
	}
	if s.listing {
		messages = append(messages, s.announce(l, share(s.Announces))...)
		messages = append(messages, s.answer(l, share(s.Answers))...)
	}
	if l.wanted != nil {
		messages = append(messages, l.ancestors(s.hidden, share(s.Backwards)))
	}
	endOfSecond := share(1) > 0
	if endOfSecond && s.Restarts && s.listing {
		s.listing = false
		messages = append(messages, wire.Buffer{tagAgain})
	}
	l.send(messages...)
	if endOfSecond {
		l.beat()
	}
}

// extend takes up to n more operations from the script.
func (s *slowFeeder) extend(n int) {
	for _, op := range s.Next(n) {
		p := pack(op)
		if s.Misnames {
			p.id = sha256.Sum256(append(p.id[:], s.Key.Seed()...))
		}
		s.made++
		if s.Holes == 0 || s.made%s.Holes != 0 {
			s.payloads = append(s.payloads, p)
		}
	}
}

// announce lists what the window allows, of which at most fresh are new if the tactic sets a rate.
func (s *slowFeeder) announce(l *link, fresh int) []wire.Buffer {
	from := len(l.entries) - l.first
	to := from + l.room()
	if s.Announces == 0 {
		fresh = entriesPerMessage
	}
	if n := min(to-len(s.payloads), fresh); n > 0 {
		s.extend(n)
	}
	to = min(to, len(s.payloads))
	if to <= from {
		return nil
	}
	backlog := hugeBacklog
	if s.Level {
		backlog = 0
	}
	// Half of the keys name entries as briefly as an honest sender does.
	style := style{withIDs: s.Misnames || s.Key.Seed()[0]%2 == 0, wrongDepth: s.Spoilt}
	s.tally.Announced += to - from
	return []wire.Buffer{l.announce(s.payloads[from:to], style, backlog)}
}

// answer answers pulls in order: the opening and the bait, and so many more.
func (s *slowFeeder) answer(l *link, more int) (answers []wire.Buffer) {
	for len(l.pulls) > 0 {
		if l.pulls[0].entry-l.first >= len(s.Opening) {
			if s.answered >= s.Bait {
				if more == 0 {
					break
				}
				more--
			}
			s.answered++
		}
		answers = append(answers, l.answer()...)
		s.tally.Answered++
	}
	return answers
}
