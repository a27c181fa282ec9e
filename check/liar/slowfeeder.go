package liar

import (
	"context"
	"crypto/sha256"
	"time"

	"tidewatch.example/tidewatch/check/wire"
)

// A Tactic is a way to feed a replica so as to keep it from catching up with anyone else.
type Tactic struct {
	Name      string
	Own       bool          // it feeds valid writes of its own, without end, and not the real backlog
	Announces int           // entries a second, or 0 for all that it may
	Answers   int           // pulls a second
	Bait      int           // so many are first answered at once, to earn the reader's trust
	Holes     int           // of so many entries, one is never sent
	Misnames  bool          // the entries have real authors and seqs, and false ids
	Level     bool          // it claims to have no backlog, rather than a huge one
	Life      time.Duration // after which it comes back under another key, if not 0
	Sybils    *Tactic       // of many more liars, who come once these have taken their places
}

// Tactics lists them all. Those that add to the history come last. The rates are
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
}

const (
	firstWindow = 2048
	haveEntries = 1024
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
func FeedSlowly(ctx context.Context, db wire.ID, target Target, tactic Tactic, script func() Script) (tally Tally) {
	for ; ctx.Err() == nil; time.Sleep(tick) {
		s := &slowFeeder{Tactic: tactic, Script: script(), tally: &tally}
		for _, op := range s.Opening {
			s.payloads = append(s.payloads, pack(op))
		}
		if l, err := dialAs(ctx, s.Key, db, target, nil, s); err == nil {
			s.run(ctx, l)
		}
	}
	return tally
}

// A slowFeeder is the feeder of one link. The link's lock guards it.
type slowFeeder struct {
	Tactic
	Script
	tally    *Tally
	payloads []payload // every Start lists them from the first
	asked    bool      // a Start is due
	limit    int       // of entries
	pulls    []int     // entries yet to be answered
	paid     int       // answers beyond the opening
}

func (s *slowFeeder) run(ctx context.Context, l *link) {
	if s.Life > 0 {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, s.Life)
		defer cancel()
	}
	defer l.host.Close()
	defer context.AfterFunc(ctx, func() { l.host.Close() })() // ends a write that blocks
	l.stream.SetDeadline(time.Time{})
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for n := 0; ctx.Err() == nil && !l.hungUp(); n++ {
		// share is this tick's part of a rate.
		share := func(rate int) int {
			return int(time.Duration((n+1)*rate)*tick/time.Second - time.Duration(n*rate)*tick/time.Second)
		}
		l.mu.Lock()
		messages := append(s.start(l), s.announce(l, share(s.Announces))...)
		messages = append(messages, s.answer(l, share(s.Answers))...)
		l.mu.Unlock()
		if share(1) > 0 {
			messages = append(messages, nil, nil) // a beat
		}
		l.send(messages...)
		<-ticker.C
	}
}

func (s *slowFeeder) start(l *link) []wire.Buffer {
	if !s.asked {
		return nil
	}
	l.begun = len(l.entries)
	s.asked = false
	s.pulls = nil
	s.limit = max(s.limit, l.begun+firstWindow)
	if s.Level {
		return []wire.Buffer{wire.Buffer{tagStart}.Uint(0).Bytes(nil), {tagLevel}}
	}
	return []wire.Buffer{wire.Buffer{tagStart}.Uint(hugeBacklog).Bytes(nil)}
}

// announce lists what the window allows, of which at most fresh are new if the tactic sets a rate.
func (s *slowFeeder) announce(l *link, fresh int) []wire.Buffer {
	from := len(l.entries) - l.begun
	to := from + min(s.limit-len(l.entries), haveEntries)
	if s.Announces == 0 {
		fresh = haveEntries
	}
	if n := min(to-len(s.payloads), fresh); n > 0 {
		for _, op := range s.Next(n) {
			p := pack(op)
			if s.Misnames {
				p.id = sha256.Sum256(append(p.id[:], s.Key.Seed()...))
			}
			if s.Holes > 0 && len(s.payloads)%s.Holes == s.Holes-1 {
				p.bytes = nil
			}
			s.payloads = append(s.payloads, p)
		}
	}
	to = min(to, len(s.payloads))
	if to <= from {
		return nil
	}
	have := wire.Buffer{tagHave}.Count(to - from)
	sum := uint64(0)
	for _, p := range s.payloads[from:to] {
		// Half of the keys name entries as briefly as an honest feeder does.
		have = l.entry(have, p, s.Misnames || s.Key.Seed()[0]%2 == 0)
		sum = sum + l.hash(p.id)
	}
	l.entries = append(l.entries, s.payloads[from:to]...)
	s.tally.Announced += to - from
	return []wire.Buffer{have.U64(sum)}
}

// answer answers pulls in order: the opening and the bait, and so many more.
func (s *slowFeeder) answer(l *link, more int) (answers []wire.Buffer) {
	for ; len(s.pulls) > 0; s.pulls = s.pulls[1:] {
		entry := s.pulls[0]
		if entry-l.begun >= len(s.Opening) {
			if s.paid >= s.Bait {
				more--
				if more < 0 {
					break
				}
			}
			s.paid++
		}
		if p := l.entries[entry]; p.bytes != nil {
			answers = append(answers, wire.Buffer{tagFull}.Count(entry).Bytes(p.bytes))
			s.tally.Answered++
		} else { // "one is yet to come"
			answers = append(answers, wire.Buffer{tagCompact}.Count(entry).Count(0).Count(0).Count(0).Uint(0).Bytes(nil))
		}
	}
	return answers
}
