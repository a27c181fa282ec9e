package engine_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/simnet"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// race has a liar list some operations just before an honest peer does, and returns how long the
// victim then takes to get them.
func race(t *testing.T, ops []op.Verified, tamper func(*replica, wire.Message) []wire.Message) time.Duration {
	net := syncnet.New(t, syncnet.Lossless)
	victim, honest, liar := net.Add(), net.Add(), net.Add()
	net.Link(victim, honest, liar)
	net.Run(time.Second)
	liar.Tamper = tamper
	liar.Import(ops...)
	net.Run(3 * syncnet.Step)
	honest.Tamper = withhold[*wire.Push]
	honest.Import(ops...)
	return net.Spread(time.Minute, last(ops), victim)
}

// records returns a Tamper that changes every record.
func records(change func(record []byte) []byte) func(*replica, wire.Message) []wire.Message {
	return func(_ *replica, m wire.Message) []wire.Message {
		switch m := m.(type) {
		case *wire.Push:
			m.Record = change(m.Record)
		case *wire.Answer:
			m.Record = change(m.Record)
		}
		return []wire.Message{m}
	}
}

func blamed(r *replica) bool {
	return slices.ContainsFunc(r.Dropped, func(err error) bool { return errors.Is(err, engine.ErrMisbehaved) })
}

func TestALinkThatListsAndNeverAnswersIsHedged(t *testing.T) {
	took := race(t, weave("member", 10, 10), withhold[*wire.Answer])
	atMost(t, "time", took, 6*roundTrip)
}

func TestASpoiltCopyDoesNotBlockTheTrueOne(t *testing.T) {
	took := race(t, weave("member", 10, 100), records(spoilSignature))
	atMost(t, "time", took, 4*roundTrip)
}

func spoilSignature(record []byte) []byte {
	record[len(record)-20]++
	return record
}

// Only the liar's own full form can convict it, so it escapes if an honest copy comes before that.
func TestASpoiltCopyIsBlamedOnceItsFullFormComes(t *testing.T) {
	net := syncnet.New(t, syncnet.Lossless)
	victim, liar := net.Add(), net.Add()
	line(net, victim, liar)
	liar.Tamper = records(spoilSignature)
	liar.Import(weave("member", 10, 100)...)
	net.Until(10*roundTrip, "the liar is blamed", func() bool { return blamed(victim) })
}

// Every copy names a parent that the liar has listed first, and never sends. It pushes its copies,
// and then never owes them.
func TestACopyWhoseParentNeverComesDoesNotBlockTheTrueOne(t *testing.T) {
	ghost := wire.Name{Prefix: 1 << 60, Length: 3, Seq: 1}
	haunt := records(func(b []byte) []byte {
		var record wire.Record
		record.Decode(b, 1)
		record.Far = append(record.Far, ghost)
		return record.Append(nil, 1)
	})
	took := race(t, weave("member", 20, 20), func(to *replica, m wire.Message) []wire.Message {
		switch m := m.(type) {
		case *wire.Entries:
			m.Entries = slices.Insert(m.Entries, 0, wire.Entry{Name: ghost})
		case *wire.Answer, *wire.Full:
			return nil
		}
		return haunt(to, m)
	})
	atMost(t, "time", took, 8*roundTrip)
}

func TestAnInvalidOperationIsALie(t *testing.T) {
	net := syncnet.New(t, syncnet.Lossless)
	victim, liar := net.Add(), net.Add()
	liar.Tamper = unchanged
	line(net, victim, liar)
	victim.Invalid[liar.Write().Op().ID] = true
	net.Until(time.Second, "the liar is blamed", func() bool { return blamed(victim) })
}

// An operation cannot be validated until its ancestors are admitted, and an invalid one is charged to nobody.
func TestAnInvalidDescendantBringsInCancelledOperationsOnlyOnce(t *testing.T) {
	thief, colluder := syncnet.NewAuthor("thief"), syncnet.NewAuthor("colluder")
	net := syncnet.New(t, syncnet.Lossless)
	victim := net.Add()
	victim.Cancel(thief.Key(), true)
	for range 5 {
		branch := chainOf(thief.Fork(), 10)
		carrier := colluder.Fork().Next(last(branch))
		victim.Invalid[carrier.Op().ID] = true
		liar := net.Add(append(branch, carrier)...)
		liar.Tamper = unchanged
		victim.Allow(liar.Author.Key(), history.Access{Reason: "a stranger"})
		line(net, victim, liar)
		net.Run(2 * time.Second)
	}
	atMost(t, "operations stored", int(victim.Len()), 11)
}

func TestAFloodOfUnwantedOperationsIsSlowed(t *testing.T) {
	t.Parallel()
	thief := syncnet.NewAuthor("thief")
	net := syncnet.New(t, syncnet.Lossless)
	victim, liar, honest := net.Add(), net.Add(chainOf(thief, 100_000)...), net.Add()
	victim.Cancel(thief.Key(), true)
	net.Link(victim, liar, honest)
	net.Run(20 * time.Second)
	atMost(t, "operations checked", victim.Metric("verified"), int(limit.WastedOps.Burst+20*limit.WastedOps.PerSecond)+2*wire.FirstWindow)
	atMost(t, "an honest write", net.Spread(time.Second, honest.Write(), victim), roundTrip)
}

// Each liar lists all that it may of chains that do not exist, and answers with large records
// whose parents never come.
func TestThirtyLiarsTakeBoundedMemory(t *testing.T) {
	net := syncnet.New(t, syncnet.Lossless)
	victim, liars := net.Add(), add(net, 30)
	net.Link(victim, liars...)
	net.Run(time.Second)
	before := flat.LiveBytes()
	for _, liar := range liars {
		liar.Pause()
		liar.Tamper = unchanged
	}
	for _, liar := range liars {
		for range 3 {
			var m wire.Entries
			for range wire.MaxEntries {
				m.Entries = append(m.Entries, wire.Entry{Name: wire.Name{Prefix: wire.Tag(net.Rand.Uint64()), Length: 8, Seq: 2}})
			}
			liar.Inject(victim, &m)
		}
	}
	net.Run(time.Second)
	orphan := wire.Record{Near: wire.DistancesOf(1), Far: slices.Repeat([]wire.Name{{Length: 8, Seq: 1, ID: new(op.ID)}}, 1000)}
	for _, liar := range liars {
		liar.Inject(victim, slices.Repeat([]wire.Message{&wire.Answer{Record: orphan.Append(nil, 2)}}, 20)...)
	}
	net.Run(10 * time.Second)
	atMost(t, "megabytes", (flat.LiveBytes()-before)>>20, 32)
	if len(victim.Dropped) > 0 || victim.Metric("missing_operations") < 90_000 {
		t.Errorf("the attack did not land: %v", victim.Dropped)
	}
}

func TestPullingTheSameEntriesForEverIsPaced(t *testing.T) {
	t.Parallel()
	ops := weave("member", 10, 1000)
	net := syncnet.New(t, syncnet.Lossless)
	victim, liar := net.Add(ops...), net.Add()
	victim.Line.Up = 0
	liar.Line.Down = 0
	liar.Later = true
	line(net, victim, liar)
	liar.Engine = engine.New(engine.Config{}, liar.History) // it knows no link, and so ignores what comes
	liar.Tamper = unchanged
	// It gives receipts, and asks again for all that it is sent.
	liar.Spy = func(_ *replica, m wire.Message) {
		if ping, ok := m.(*wire.Ping); ok {
			liar.Inject(victim, &wire.Pong{Nonce: ping.Nonce})
		}
	}
	const length, backlog = 20, 40_000
	for asked, ends := 0, net.Now().Add(length*time.Second); net.Now().Before(ends); net.Run(syncnet.Step) {
		for ; asked < victim.Metric("served")+backlog; asked += len(ops) {
			liar.Inject(victim, &wire.Pull{Runs: []wire.Run{{First: 0, Count: uint64(len(ops))}}})
		}
	}
	served, allowed := victim.Metric("served"), int(limit.OldReads.Burst+length*limit.OldReads.PerSecond)
	atMost(t, "records served", served, allowed*21/20)
	if served < allowed/2 {
		t.Errorf("the attack did not land: %d were served", served)
	}
}

func TestBreakingARuleClosesTheLink(t *testing.T) {
	name := wire.Name{Length: 3, Seq: 1}
	full := &wire.Entries{Entries: slices.Repeat([]wire.Entry{{Name: name}}, wire.MaxEntries)}
	heavy := &wire.Push{Back: 1, Hops: 1, Record: make([]byte, limit.PushBytes+1)}
	for what, messages := range map[string][]wire.Message{
		"a second greeting":           {&wire.Hello{Version: wire.Version}},
		"entries beyond the credit":   slices.Repeat([]wire.Message{full}, 5),
		"entries with no list":        {&wire.Again{}, full},
		"a push beyond the allowance": {heavy},
		"a push of no entry":          {&wire.Push{Back: 9, Hops: 1}},
		"a second push of one entry":  {&wire.Entries{Entries: full.Entries[:1]}, &wire.Push{Back: 1, Hops: 1}, &wire.Push{Back: 1, Hops: 1}},
		"an answer to nothing":        {&wire.Answer{}},
		"a skip of nothing":           {&wire.Skip{Count: 1}},
		"ids unasked":                 {&wire.IDs{}},
		"ancestors unasked":           {&wire.Ancestors{}},
		"lost operations unasked":     {&wire.Lost{}},
		"a confirmation unasked":      {&wire.Confirmed{Yes: true}},
		"checkpoints unasked":         {&wire.Checkpoints{}},
		"a start unasked":             {&wire.Start{First: 1}},
		"a refusal unasked":           {&wire.Refuse{}},
		"credit for the future":       {&wire.Credit{Done: 9}},
		"a pull of the future":        {&wire.PullFull{Entry: 9}},
		"ids of the future":           {&wire.Identify{Run: wire.Run{First: 9, Count: 1}}},
		"credentials too often":       slices.Repeat([]wire.Message{&wire.Credentials{}}, wire.MaxGranted+1),
	} {
		net := syncnet.New(t, syncnet.Lossless)
		victim, liar := net.Add(), net.Add()
		liar.Tamper = unchanged
		line(net, victim, liar)
		liar.Inject(victim, messages...)
		net.Run(time.Second)
		if !blamed(victim) {
			t.Errorf("%s went unpunished", what)
		}
	}
}

// FuzzConversation has one peer's messages changed, dropped and repeated at random, in a network
// with forks and cancelled operations. The honest replicas must agree all the same.
func FuzzConversation(f *testing.F) {
	thief, forker := syncnet.NewAuthor("thief"), syncnet.NewAuthor("forker")
	stolen := chainOf(thief, 30)
	left := slices.Concat(stolen, syncnet.Weave([]*syncnet.Author{forker.Fork(), syncnet.NewAuthor("a")}, 60, stolen...))
	right := syncnet.Weave([]*syncnet.Author{forker, syncnet.NewAuthor("b")}, 60)
	for seed := range uint64(150) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		net := syncnet.New(t, simnet.FieldPath)
		honest, liar := []*replica{net.Add(left...), net.Add(), net.Add(right...)}, net.Add(slices.Concat(right, left)...)
		for _, r := range honest {
			r.Cancel(thief.Key(), true)
		}
		odds := 2 << random.IntN(7)
		liar.Tamper = func(_ *replica, m wire.Message) []wire.Message {
			if random.IntN(odds) > 0 {
				return []wire.Message{m}
			}
			encoded := wire.Frame(m)
			encoded[random.IntN(min(len(encoded), 1<<random.IntN(10)))] ^= 1 << random.IntN(8)
			for changed, err := range new(wire.Decoder).Messages(encoded) {
				if err == nil && random.IntN(4) > 0 {
					return []wire.Message{changed}
				}
			}
			return slices.Repeat([]wire.Message{m}, 2*random.IntN(2))
		}
		net.Link(liar, honest...)
		net.Run(time.Duration(random.IntN(400)) * time.Millisecond)
		line(net, honest...)
		for _, r := range honest {
			r.Write()
		}
		level(net, 30*time.Second, 1+len(left)+len(right)+len(honest), honest...)
	})
}

// The liar is asked for a few operations, and then for many that an honest peer brings anyway.
func TestAnOldPullIsHedgedThoughTheLatestAreNeedless(t *testing.T) {
	withheld, others := weave("withheld", 1, 2), weave("others", 100, 2000)
	net := syncnet.New(t, syncnet.Lossless)
	victim, honest, liar := net.Add(), net.Add(), net.Add()
	net.Link(victim, honest, liar)
	net.Run(time.Second)
	answers := 0
	liar.Tamper = func(to *replica, m wire.Message) []wire.Message {
		if _, isAnswer := m.(*wire.Answer); isAnswer {
			answers++
		}
		if answers <= 1000 {
			return withhold[*wire.Push](to, m)
		}
		return withhold[*wire.Answer](to, m)
	}
	liar.Import(slices.Concat(others[:1000], withheld, others[1000:])...)
	net.Run(3 * time.Second)
	honest.Import(others...)
	net.Spread(5*time.Second, last(others), victim)
	honest.Tamper = withhold[*wire.Push]
	honest.Import(withheld...)
	atMost(t, "time", net.Spread(time.Minute, last(withheld), victim), time.Second)
}

// Each link's memory fills with records whose parents were left to the other.
func TestSpoiltRecordsInABacklogDoNotStopTheHonestLink(t *testing.T) {
	t.Parallel()
	ops := weave("member", 500, 10_000)
	net := syncnet.New(t, simnet.FieldPath)
	victim, honest, relay := net.Add(), net.Add(ops...), net.Add(ops...)
	relay.Tamper = func(_ *replica, m wire.Message) []wire.Message {
		var record wire.Record
		answer, isAnswer := m.(*wire.Answer)
		if isAnswer && net.Rand.IntN(8) == 0 && record.Decode(answer.Record, 2) == nil && record.PrevDistance == 500 {
			record.Depth++
			answer.Record = record.Append(nil, 2)
		}
		return []wire.Message{m}
	}
	net.Link(victim, relay, honest)
	atMost(t, "time", level(net, 5*time.Minute, len(ops)+1, victim), 3*time.Second)
}

// The colluder's valid operation is first offered by a stranger, who may no longer bring ancestors for it.
func TestAStrangerCannotMakeAnOperationUnwanted(t *testing.T) {
	thief, colluder := syncnet.NewAuthor("thief"), syncnet.NewAuthor("colluder")
	net := syncnet.New(t, syncnet.Lossless)
	victim, honest := net.Add(), net.Add()
	victim.Cancel(thief.Key(), true)
	line(net, victim, honest)
	offer := func(valid bool) []op.Verified {
		branch := chainOf(thief.Fork(), 3)
		ops := append(branch, colluder.Fork().Next(last(branch)))
		victim.Invalid[last(ops).Op().ID] = !valid
		stranger := net.Add(ops...)
		stranger.Tamper = unchanged
		victim.Allow(stranger.Author.Key(), history.Access{Reason: "a stranger"})
		line(net, victim, stranger)
		return ops
	}
	offer(false)
	ops := offer(true)
	honest.Import(ops...)
	atMost(t, "time", net.Spread(time.Minute, last(ops), victim), time.Second)
}

// A relay's share of pushes goes to what has come the fewest hops.
func TestARelayCannotPassForTheAuthor(t *testing.T) {
	member := syncnet.NewAuthor("member")
	first := chainOf(member, 1)
	net := syncnet.New(t, syncnet.Lossless)
	liar, relay, reader, far := net.Add(first...), net.Add(first...), net.Add(first...), net.Add(weave("far", 10, 4*limit.PushShare)...)
	reader.Tamper = func(_ *replica, m wire.Message) []wire.Message {
		if credit, ok := m.(*wire.Credit); ok {
			credit.Pushes = wire.Pushes{Young: true}
		}
		return []wire.Message{m}
	}
	line(net, liar, relay, reader)
	line(net, far, relay)
	net.Run(time.Second)
	var hops []uint8
	reader.Spy = func(_ *replica, m wire.Message) {
		if push, ok := m.(*wire.Push); ok {
			hops = append(hops, push.Hops)
		}
	}
	liar.Import(chainOf(member, 1)...) // it pushes that as if it had written it
	net.Run(time.Second)
	if !slices.Equal(hops, []uint8{3}) {
		t.Errorf("it was pushed on with the hop counts %v", hops)
	}
}

func TestASenderThatStallsLosesWhatItEarned(t *testing.T) {
	t.Parallel()
	net, victim := stallAfterEarning(t)
	net.Run(time.Minute)
	atMost(t, "operations that still wait, in a megabyte", victim.Engine.Orphans(), (1<<20)/340)
}

func TestClaimsEarnNoReadingForAStrangerOrAKeyInDebt(t *testing.T) {
	t.Parallel()
	const ids = 1000
	claims := map[string]wire.Message{
		"statements": &wire.Statement{Statement: coverage.Statement{Parts: []coverage.Part{{Heads: make([]op.ID, ids)}}}},
		"heads":      &wire.Heads{Names: slices.Repeat([]wire.Name{{Prefix: 9 << 56, Length: wire.MinPrefix, Seq: 1}}, ids)},
	}
	for name, claim := range claims {
		for _, isMember := range []bool{false, true} {
			net := syncnet.New(t, syncnet.Lossless)
			victim, liar := net.Add(), net.Add()
			victim.Allow(liar.Author.Key(), history.Access{Member: isMember, All: isMember})
			line(net, victim, liar)
			net.Run(time.Second)
			earned, heard := 0, 0
			victim.Filter = func(_ time.Time, outputs []engine.Output) ([]engine.Output, time.Time) {
				for _, output := range outputs {
					earned += output.Earned
				}
				return outputs, time.Time{}
			}
			victim.Spy = func(*replica, wire.Message) { heard++ }
			link, frame := liar.Peer(victim).Link, claim.Append(nil)
			liar.Filter = func(now time.Time, outputs []engine.Output) ([]engine.Output, time.Time) {
				return append(outputs, engine.Output{Link: link, Frame: slices.Clone(frame)}), now.Add(10 * time.Millisecond)
			}
			liar.Write()
			if net.Run(time.Second); (earned > len(frame)) != isMember {
				t.Errorf("the first %s have earned %d bytes, and the sender is a member: %t", name, earned, isMember)
			}
			net.Run(time.Minute)
			earned, heard = 0, 0
			if net.Run(2 * time.Second); heard < 50 || earned > len(frame) {
				t.Errorf("%d later %s have earned %d bytes, and the sender is a member: %t", heard, name, earned, isMember)
			}
		}
	}
}
