package local

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tidewatch.example/tidewatch/check/agent"
	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/liar"
	"tidewatch.example/tidewatch/check/record"
	"tidewatch.example/tidewatch/check/wire"
)

// honestDelay is added to the honest links, each way. The liars are next door.
const honestDelay = 50 * time.Millisecond

// TacticNames lists the rounds of the eclipse attack.
func TacticNames() (names []string) {
	for _, t := range liar.Tactics {
		names = append(names, t.Name)
	}
	return names
}

// An eclipse is one replica, and the members who try to keep it behind.
type eclipse struct {
	*scenario
	victim, peer *agent.Agent
	liars        []app.Author
	enrolment    *wire.Op // of the liars
	used         atomic.Int64
}

// eclipse brings one replica back to a large backlog, from a backup or with only its key, once for each
// tactic. Liars reach it first, and go on until the honest operations have arrived or are overdue.
func (t *scenario) eclipse() error {
	s := &eclipse{scenario: t, victim: t.anyone()}
	s.peer = t.other(s.victim)
	s.liars, s.enrolment = s.volunteers(4096)
	if err := errors.Join(s.peer.Import(t.ctx, s.enrolment), t.reaches(s.enrolment.ID(), t.agents...)); err != nil {
		return err
	}
	if err := errors.Join(t.backUpOne(t.ctx, s.victim), t.synced(s.victim), s.fill()); err != nil {
		return err
	}
	var rounds []eclipseRound // all are drawn first, so that each is the same whichever others are played
	for _, tactic := range liar.Tactics {
		rounds = append(rounds, s.plan(tactic))
	}
	rounds = slices.DeleteFunc(rounds, func(a eclipseRound) bool { return !strings.Contains(a.name, t.Size.Tactics) })
	return t.repeat(len(rounds), func(round int) error { return s.play(rounds[round]) })
}

// An eclipseRound is one round of an eclipse attack.
type eclipseRound struct {
	name       string
	tactics    []liar.Tactic // of each liar
	sybils     []liar.Tactic // of those that come halfway through the lead
	lead       time.Duration // that the liars have over the honest peers
	fromBackup bool
}

func (s *eclipse) plan(tactic liar.Tactic) eclipseRound {
	a := eclipseRound{name: tactic.Name, lead: 2*time.Second + s.upTo(5*time.Second), fromBackup: s.rng.IntN(2) == 0}
	a.tactics = slices.Repeat([]liar.Tactic{tactic}, []int{4, 8, 12}[s.rng.IntN(3)])
	if tactic.Name == liar.Mixed {
		a.tactics = slices.DeleteFunc(slices.Clone(liar.Tactics), func(t liar.Tactic) bool { return t.Name == liar.Mixed })
	} else if tactic.Sybils != nil { // with the honest peers, about the 30 links that a device may have
		a.tactics = a.tactics[:4]
		a.sybils = slices.Repeat([]liar.Tactic{*tactic.Sybils}, 22)
	}
	return a
}

// fill adds the honest backlog.
func (s *eclipse) fill() error {
	authors, enrolment := s.volunteers(40)
	ops := []*wire.Op{enrolment}
	for n := range 2 * s.Size.Batch {
		i := s.rng.IntN(len(authors))
		entry := app.Entry(app.Org(i), fmt.Sprint("news", s.rng.IntN(1000)), fmt.Sprint(n))
		ops = append(ops, authors[i].Write(&wire.Op{Kind: wire.Rows, Parents: []wire.ID{ops[n].ID()}, Changes: []wire.Change{entry}}))
	}
	return errors.Join(s.peer.Import(s.ctx, ops...), s.reaches(ops[len(ops)-1].ID(), s.agents...))
}

func (s *eclipse) play(a eclipseRound) error {
	if err := s.renewKeyIfForked(s.ctx, s.victim); err != nil {
		return err
	}
	heal := sync.OnceFunc(s.cutOff(s.victim))
	defer heal()
	if err := s.restore(s.victim, a.fromBackup); err != nil {
		return err
	}
	opening, backlog, err := s.lacks(a.fromBackup)
	if err != nil {
		return err
	}
	tactics := slices.Concat(a.tactics, a.sybils)
	s.logf("%s: %d liars at replica %d, which lacks %d operations", a.name, len(tactics), s.victim.Index, len(backlog))
	defer s.victim.Record.Span(record.Event{Kind: record.Fault, Name: record.FalseTips})()
	if slices.ContainsFunc(tactics, func(t liar.Tactic) bool { return t.Level }) {
		defer s.victim.Record.Span(record.Event{Kind: record.Fault, Name: record.FalseLevel})()
	}
	if err := s.victim.Start(s.ctx); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(s.ctx)
	target := liar.Target{Listen: s.victim.Addr(), Key: s.victim.Key().ID()}
	announced := make([]int, len(tactics))
	answered := make([]int, len(tactics))
	var liars sync.WaitGroup
	for i, tactic := range tactics {
		liars.Go(func() {
			if i >= len(a.tactics) {
				pause(ctx, a.lead/2)
			}
			tally := liar.FeedSlowly(ctx, s.world, target, tactic, func() liar.Script { return s.script(tactic, opening, backlog) })
			announced[i], answered[i] = tally.Announced, tally.Answered
		})
	}
	pause(ctx, a.lead)
	s.net.slow(honestDelay)
	s.reconnect(a.name, heal)
	s.net.slow(-honestDelay)
	stop()
	liars.Wait()
	s.logf("the liars announced %v, and sent %v", announced, answered)
	if slices.Max(announced) <= len(opening) {
		return errors.New("no liar got to feed the replica")
	}
	s.quiesce()
	return nil
}

// lacks gives what a peer has and the stopped victim has not. The opening makes the liars members.
func (s *eclipse) lacks(fromBackup bool) (opening, backlog []*wire.Op, err error) {
	held := []*wire.Op{s.world.Founding[0], s.enrolment}
	if !fromBackup {
		opening = held
	} else if held, err = s.victim.Holdings(); err != nil {
		return nil, nil, err
	}
	has := map[wire.ID]bool{}
	for _, op := range held {
		has[op.ID()] = true
	}
	backlog, err = s.peer.Export(s.ctx, nil, nil)
	for _, op := range backlog {
		s.world.History.Add(op.ID(), op) // so that the liars can name them
	}
	return opening, slices.DeleteFunc(backlog, func(op *wire.Op) bool { return has[op.ID()] }), err
}

// script takes the next of the liars' keys.
func (s *eclipse) script(tactic liar.Tactic, opening, backlog []*wire.Op) liar.Script {
	i := int(s.used.Add(1)) % len(s.liars)
	author := s.liars[i]
	author.Skew = -time.Hour // so that its writes pass for a backlog
	next := func(n int) (ops []*wire.Op) {
		if !tactic.Own {
			n = min(n, len(backlog))
			ops, backlog = backlog[:n], backlog[n:]
			return ops
		}
		for j := range n {
			ops = append(ops, author.Rows(app.Entry(app.Org(i), fmt.Sprint("filler", i), fmt.Sprint(j))))
		}
		s.victim.Record.Add(record.Event{Kind: record.Valid, Kept: record.Shorts(ops)})
		return ops
	}
	return liar.Script{Key: author.Key, Opening: opening, Next: next}
}

// reconnect stops the honest writes, lets the honest peers through, and records how long
// it takes until every replica shows what any of them showed then.
func (s *eclipse) reconnect(name string, heal func()) {
	s.pauseClients(true)
	defer s.pauseClients(false)
	var heads []wire.ID
	for _, a := range s.agents {
		heads = append(heads, a.Heads(s.ctx)...)
	}
	event := record.Event{Kind: record.Quiesce, Name: "eclipse, " + name, Begin: s.victim.Record.Now()}
	heal()
	event.Synced = s.showEverywhere(heads)
	s.logf("caught up %v, after %.1f s; it answers: %v", event.Synced, float64(s.victim.Record.Now()-event.Begin)/1e6, s.victim.Serving())
	s.victim.Record.Add(event)
}
