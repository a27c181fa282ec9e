package engine_test

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/long"
	"tidewatch.example/tidewatch/internal/testing/simnet"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

var (
	mixedFrom  = flag.Uint64("mixed-from", 0, "the first seed of the liars that mix their tactics")
	mixedSeeds = flag.Uint64("mixed-seeds", long.Count[uint64](12, 2), "and the number of seeds")
)

// A reader lacks a history in which live writes and cancelled branches descend from each other. Some liars
// link to it first, and change their tactics at random. One honest link must bring all of it within 30 s.
func TestLiarsThatMixTheirTacticsStallNoHonestLink(t *testing.T) {
	t.Parallel()
	for seed := *mixedFrom; seed < *mixedFrom+*mixedSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 0))
			thieves, ops := tangle(rng)
			net := syncnet.New(t, simnet.Path{Delay: time.Duration(5+rng.IntN(60)) * time.Millisecond})
			start := func(ops ...op.Verified) *replica {
				r := net.Add(ops...)
				for _, thief := range thieves {
					r.Cancel(thief, true)
				}
				return r
			}
			// Those who get a large cancelled past from a peer leave it off their lists, so that it must be fetched backwards.
			origin, reader, peers := start(ops...), start(ops[:rng.IntN(len(ops)/8)]...), make([]*replica, 2+rng.IntN(6))
			for i := range peers {
				peers[i] = start()
			}
			write, honest := origin.Write(), peers[0]
			net.Link(origin, peers...)
			net.Spread(30*time.Second, write, peers...)
			for _, liar := range peers[1:] {
				liar.Tamper = mixTactics(net, liar, reader, rng)
				if rng.IntN(3) == 0 {
					reader.Allow(liar.Author.Key(), history.Access{Reason: "a stranger"})
				}
				net.Link(liar, reader)
			}
			net.Run(time.Duration(rng.IntN(1500)) * time.Millisecond)
			net.Link(honest, reader)
			took := net.Spread(30*time.Second, write, reader)
			t.Logf("it took %.1f s, and %d requests for ancestors", took.Seconds(), reader.Metric("backfills"))
		})
	}
}

// tangle returns some keys, and a history in which each has as many branches as the parent rule allows.
func tangle(rng *rand.Rand) (thieves []op.Key, ops []op.Verified) {
	authors := syncnet.Authors("member", 1+rng.IntN(3))
	members := len(authors)
	branches := map[op.Key]int{}
	for _, thief := range syncnet.Authors("thief", 1+rng.IntN(3)) {
		thieves, authors = append(thieves, thief.Key()), append(authors, thief)
	}
	longestRun := 64 << rng.IntN(5)
	for count := 500 + rng.IntN(2500); len(ops) < count; {
		at := rng.IntN(len(authors))
		author := authors[at]
		if at >= members && branches[author.Key()] < limit.KeyBranches-1 && rng.IntN(4) == 0 {
			branches[author.Key()]++
			author = author.Fork()
			author.Padding = 1 + len(authors) // A fork of a fork must differ from its siblings too.
			authors = append(authors, author)
		}
		for range 1 + rng.IntN(longestRun) {
			var parents []op.Verified
			for len(ops) > 0 && rng.IntN(2) == 0 {
				parents = append(parents, ops[len(ops)-1-rng.IntN(min(len(ops), 1<<rng.IntN(11)))])
			}
			ops = append(ops, author.Next(parents...))
		}
	}
	return thieves, ops
}

// A tactic returns what to send in place of a message.
type tactic func(to *replica, m wire.Message) []wire.Message

// mixTactics returns a Tamper that takes up another tactic every few seconds.
func mixTactics(net *syncnet.Net, liar, victim *replica, rng *rand.Rand) tactic {
	onAncestors := func(change func(m *wire.Ancestors)) tactic {
		return func(_ *replica, m wire.Message) []wire.Message {
			if answer, ok := m.(*wire.Ancestors); ok {
				change(answer)
			}
			return []wire.Message{m}
		}
	}
	var repeated [][]byte
	tactics := []tactic{
		withhold[*wire.Ancestors], withhold[*wire.Answer], withhold[*wire.Full], withhold[*wire.IDs], withhold[*wire.Level], withhold[*wire.Pong],
		onAncestors(func(m *wire.Ancestors) { m.Ops = m.Ops[:min(len(m.Ops), rng.IntN(3))] }),
		onAncestors(func(m *wire.Ancestors) { m.More = true }),
		onAncestors(func(m *wire.Ancestors) { slices.Reverse(m.Ops) }),
		onAncestors(func(m *wire.Ancestors) {
			if repeated == nil && len(m.Ops) > 0 {
				repeated = [][]byte{bytes.Clone(m.Ops[0])}
			}
			m.Ops = repeated
		}),
		onAncestors(func(m *wire.Ancestors) { // It spoils a signature.
			if len(m.Ops) > 0 {
				at := rng.IntN(len(m.Ops))
				m.Ops[at][len(m.Ops[at])-9]++
			}
		}),
		func(_ *replica, m wire.Message) []wire.Message {
			if answer, ok := m.(*wire.Answer); ok && rng.IntN(8) == 0 {
				answer.Record[rng.IntN(len(answer.Record))]++
			}
			return []wire.Message{m}
		},
		func(to *replica, m wire.Message) []wire.Message { // It is just prompt enough not to be given up.
			answer, ok := m.(*wire.Ancestors)
			if !ok || len(answer.Ops) == 0 {
				return []wire.Message{m}
			}
			late := &wire.Ancestors{More: answer.More, Ops: [][]byte{bytes.Clone(answer.Ops[0])}}
			net.After(900*time.Millisecond, func() { liar.Inject(to, late) })
			return nil
		},
		func(_ *replica, m wire.Message) []wire.Message { // It hangs up, and comes back.
			if _, ok := m.(*wire.Ancestors); ok {
				net.After(time.Duration(rng.IntN(200))*time.Millisecond, func() {
					for _, l := range liar.Links() {
						l.Close()
					}
				})
			}
			return []wire.Message{m}
		},
	}
	var current tactic
	var until time.Time
	return func(to *replica, m wire.Message) []wire.Message {
		if to != victim {
			return []wire.Message{m}
		}
		if net.Now().After(until) {
			current, until = tactics[rng.IntN(len(tactics))], net.Now().Add(500*time.Millisecond<<rng.IntN(8))
		}
		return current(to, m)
	}
}
