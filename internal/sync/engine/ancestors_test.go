package engine_test

import (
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

// In these tests an honest write descends from a chain of cancelled operations, which a reader has to
// fetch backwards. A member who lies links to the reader half a second before an honest peer does. Nobody
// writes any more, so the reader must have the write within 30 s. All times are simulated.

// ancestorsLie makes a liar's answers to requests for ancestors. It returns one, and how long to hold it.
type ancestorsLie func(chain []op.Verified, top int) (*wire.Ancestors, time.Duration)

// fetchPastALiar returns how long the reader takes once the honest peer has linked, up to most.
func fetchPastALiar(t *testing.T, length int, most time.Duration, lie ancestorsLie) time.Duration {
	thief := syncnet.NewAuthor("thief")
	chain := syncnet.Weave([]*syncnet.Author{thief}, 1)
	for len(chain) < length {
		chain = append(chain, thief.Next())
	}
	places := map[op.ID]int{}
	for i, v := range chain {
		places[v.Op().ID] = i
	}

	// The honest peer and the liar come by the chain as any replica would.
	net := syncnet.New(t, syncnet.Lossless)
	origin, honest, liar, reader := net.Add(chain...), net.Add(), net.Add(), net.Add()
	write := origin.Write()
	for _, r := range []*syncnet.Replica{origin, honest, liar, reader} {
		r.Cancel(thief.Key(), true)
	}
	net.Link(origin, honest, liar)
	net.Spread(time.Minute, write, honest, liar)

	if lie != nil {
		liar.Tamper = func(_ *syncnet.Replica, m wire.Message) []wire.Message {
			if _, isAnswer := m.(*wire.Ancestors); isAnswer {
				return nil
			}
			return []wire.Message{m}
		}
		liar.Spy = func(from *syncnet.Replica, m wire.Message) {
			if request, asks := m.(*wire.WantAncestors); asks {
				answer, delay := lie(chain, places[request.IDs[0]])
				net.After(delay, func() { liar.Inject(from, answer) })
			}
		}
	}
	net.Link(reader, liar)
	net.Run(time.Second / 2)
	net.Link(reader, honest)

	start := net.Now()
	for !reader.Has(write) && net.Now().Sub(start) < most {
		net.Run(100 * time.Millisecond)
	}
	took := net.Now().Sub(start)
	t.Logf("after %v the reader holds %d of %d operations, has closed %d links, and finds the liar useless: %v",
		took, reader.Len(), honest.Len(), len(reader.Dropped), reader.Peer(liar).Useless)
	return took
}

// answerFrom has the chain from top downwards, but nothing below floor, in at most that many bytes.
func answerFrom(chain []op.Verified, top, floor, most int) (answer *wire.Ancestors, bytes int) {
	answer = new(wire.Ancestors)
	for i := top; i >= floor && bytes+chain[i].Op().Size() <= most; i-- {
		answer.Ops = append(answer.Ops, chain[i].Op().Encode())
		bytes += chain[i].Op().Size()
	}
	return answer, bytes
}

// holdFor is how long an answer of that size can be held while the liar still delivers 160 KiB a second.
func holdFor(bytes int) time.Duration {
	return max(time.Duration(bytes)*time.Second/(160<<10)-100*time.Millisecond, 0)
}

func TestAncestorsThatTwoLinksHaveComeInTime(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, length := range []int{8000, 50_000} {
		if took := fetchPastALiar(t, length, time.Minute, nil); took > 30*time.Second {
			t.Errorf("with nobody lying, %d ancestors took %v", length, took)
		}
	}
}

// The liar's answers are whole and true, but slow.
func TestASlowLiarDoesNotStretchAnAncestorFetch(t *testing.T) {
	long.Test(t)
	t.Parallel()
	first := true
	took := fetchPastALiar(t, 50_000, 5*time.Minute, func(chain []op.Verified, top int) (*wire.Ancestors, time.Duration) {
		answer, bytes := answerFrom(chain, top, 0, wire.AncestorsBytes)
		if first {
			first = false
			return answer, 0
		}
		return answer, holdFor(bytes)
	})
	if took > 30*time.Second {
		t.Errorf("an honest peer had the write all along, and it took %v to arrive", took)
	}
}

// The liar pads every answer to full size with operations that nothing leads to. It then sends the same
// operations over and over, each time without the earliest that is missing, so as to seem to deliver.
// The chain fits in one volunteer's allowance.
func TestALiarWhoRepeatsItsAnswersDoesNotStallAnAncestorFetch(t *testing.T) {
	t.Parallel()
	const shortAnswers, shortBytes, tooFew = 36, 32 << 10, 200
	answers, given := 0, 0 // the reader holds the chain below given
	took := fetchPastALiar(t, 8000, 10*time.Minute, func(chain []op.Verified, top int) (*wire.Ancestors, time.Duration) {
		answers++
		floor, most := given+1, wire.AncestorsBytes
		switch {
		case answers <= shortAnswers:
			most = shortBytes
		case top == given, top-given < tooFew && given > 0:
			answer, _ := answerFrom(chain, top, given, most)
			given = top + 1
			return answer, 0
		}
		answer, bytes := answerFrom(chain, top, floor, most)
		delay := holdFor(bytes) * 3 / 4
		for padding := chain[len(chain)-1].Op().Encode(); bytes+len(padding) <= wire.AncestorsBytes; bytes += len(padding) {
			answer.Ops = append(answer.Ops, padding)
		}
		if answers <= shortAnswers {
			delay = 0
		}
		return answer, delay
	})
	if took > 30*time.Second {
		t.Errorf("an honest peer had the write all along, and the reader waited for %v or more", took)
	}
}

// An honest replica has built on 50,000 operations before it hears that they are cancelled. Nobody lies, and
// nobody writes any more. Each replica on the way fetches them all backwards before it passes on anything, so the
// hops add up, and three hops are usual among 1,000 replicas. In the control the same operations are live.
func TestFiftyThousandCancelledAncestorsCrossThreeHops(t *testing.T) {
	long.Test(t)
	t.Parallel()
	thieves := syncnet.Authors("thief", 4)
	ops := syncnet.Weave(thieves, 50_000)
	for _, cancelled := range []bool{false, true} {
		net := syncnet.New(t, simnet.FieldPath)
		replicas := []*syncnet.Replica{net.Add(ops...), net.Add(), net.Add(), net.Add()}
		write := replicas[0].Write()
		for i, r := range replicas {
			for _, thief := range thieves {
				r.Cancel(thief.Key(), cancelled)
			}
			if i > 0 {
				net.Link(replicas[i-1], r)
			}
		}
		took := net.Spread(10*time.Minute, write, replicas...)
		t.Logf("cancelled %v: %v", cancelled, took)
		if took > 30*time.Second {
			t.Errorf("with the operations cancelled (%v), the replicas converged after %v", cancelled, took)
		}
	}
}

// Two honest replicas are joined by one lossless link, and nobody writes any more. The sender holds a revoked key's chain, which fits
// in one volunteer's allowance, and a live key's chain, each of whose operations names a later one of the first. The reader passes over
// the cancelled operations, and must not then need a round trip for each of those that name them. An honest write
// waits behind them. All times are simulated.
func TestPassedOverParentsDoNotCostARoundTripEach(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, c := range []struct {
		name                    string
		before, carriers, after int // the sender's log has the revoked key's operations before and after the live key's
		cancelled, byStranger   bool
	}{
		{"control", 16_000, 2000, 0, false, false},
		{"one burst", 16_000, 2000, 0, true, false},
		{"one burst from a stranger, whose list runs less far ahead", 10_000, 2000, 0, true, true},
		{"two bursts", 9000, 1000, 10_000, true, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			thief, carrier := syncnet.NewAuthor("thief"), syncnet.NewAuthor("carrier")
			var ops []op.Verified
			for range c.before {
				ops = append(ops, thief.Next())
			}
			for i := range c.carriers {
				ops = append(ops, carrier.Next(ops[i*c.before/c.carriers]))
			}
			for range c.after {
				ops = append(ops, thief.Next())
			}
			net := syncnet.New(t, simnet.Path{Delay: 50 * time.Millisecond})
			sender, reader := net.Add(ops...), net.Add()
			write := sender.Write()
			sender.Cancel(thief.Key(), c.cancelled)
			reader.Cancel(thief.Key(), c.cancelled)
			if c.byStranger {
				reader.Allow(sender.Author.Key(), history.Access{Reason: "a stranger"})
			}
			fullRounds, ancestorRounds, last := 0, 0, time.Time{}
			sender.Spy = func(_ *syncnet.Replica, m wire.Message) {
				switch m.(type) {
				case *wire.WantAncestors:
					ancestorRounds++
				case *wire.PullFull:
					if net.Now().After(last) {
						fullRounds, last = fullRounds+1, net.Now()
					}
				}
			}
			net.Link(sender, reader)
			start := net.Now()
			for !reader.Has(write) && net.Now().Sub(start) < 10*time.Minute {
				net.Run(100 * time.Millisecond)
			}
			t.Logf("%v, with %d rounds of full forms and %d of ancestors", net.Now().Sub(start), fullRounds, ancestorRounds)
			if took := net.Now().Sub(start); took > 30*time.Second {
				t.Errorf("two honest replicas took %v, with %d rounds of full forms and %d of ancestors; the reader closed its link for: %v",
					took, fullRounds, ancestorRounds, reader.Dropped)
			}
		})
	}
}

// In a group any parent may fit a mark, so no number of branches proves a lie. Each member's link
// may bring only so many for a child that is not judged yet, and another goes on from there.
func TestBranchesThatMayBeExemptComeOnlySoManyFromEachMember(t *testing.T) {
	thief, carrier := syncnet.NewAuthor("thief").In("north"), syncnet.NewAuthor("carrier").In("north")
	var ops []op.Verified
	for range limit.ExemptLoans * 3 / 2 {
		ops = append(ops, thief.Fork().Next())
	}
	ops = append(ops, carrier.Next(ops...))
	net := syncnet.New(t, syncnet.Lossless)
	reader := net.Add()
	reader.Cancel(thief.Key(), true)
	net.Link(reader, net.Add(ops...))
	net.Run(time.Minute)
	atMost(t, "operations stored", int(reader.Len()), limit.ExemptLoans+2)
	net.Link(reader, net.Add(ops...))
	net.Spread(10*time.Second, last(ops), reader)
}

// No excuse is known for these branches, and the reader has only one peer.
func TestAFullQuotaIsRaisedEverMoreSlowly(t *testing.T) {
	thief, carrier := syncnet.NewAuthor("thief").In("north"), syncnet.NewAuthor("carrier").In("north")
	var ops []op.Verified
	for range limit.ExemptLoans * 5 / 2 {
		ops = append(ops, thief.Fork().Next())
	}
	ops = append(ops, carrier.Next(ops...))
	net := syncnet.New(t, syncnet.Lossless)
	reader := net.Add()
	reader.Cancel(thief.Key(), true)
	net.Link(reader, net.Add(ops...))
	net.Run(3 * limit.LoanPatience)
	atMost(t, "operations stored", int(reader.Len()), 2*limit.ExemptLoans+2)
	net.Spread(time.Minute, last(ops), reader)
}

// A key has forked once. A carrier names many operations of one branch, whose ids put the earliest first.
func TestManyParentsOnOneBranchAreOneLoan(t *testing.T) {
	thief := syncnet.NewAuthor("thief")
	ops := []op.Verified{thief.Fork().Next()}
	var named []op.Verified
	for len(named) < 31 {
		next := thief.Fork()
		between := next.Next()
		if v := next.Next(); int(v.Op().ID[0]/8) == 31-len(named) {
			ops, named, thief = append(ops, between, v), append(named, v), next
		}
	}
	ops = append(ops, syncnet.NewAuthor("carrier").Next(append(named, ops[0])...))
	net := syncnet.New(t, syncnet.Lossless)
	reader := net.Add(ops[0])
	reader.Cancel(thief.Key(), true)
	net.Link(reader, net.Add(ops...))
	net.Spread(30*time.Second, last(ops), reader)
}

// Every liar lists the write before the honest peer does, and sends none of its ancestors.
func TestThirtySilentLiarsDelayAnAncestorFetchOnlyBySeconds(t *testing.T) {
	thief := syncnet.NewAuthor("thief")
	ops := chainOf(thief, 2*limit.BulkAncestors)
	net := syncnet.New(t, syncnet.Lossless)
	origin, reader, peers := net.Add(ops...), net.Add(), add(net, 31)
	write := origin.Write()
	for _, r := range append(peers, origin, reader) {
		r.Cancel(thief.Key(), true)
	}
	net.Link(origin, peers...)
	net.Spread(time.Minute, write, peers...)
	for _, liar := range peers[1:] {
		liar.Tamper = withhold[*wire.Ancestors]
	}
	net.Link(reader, peers[1:]...)
	net.Run(time.Second)
	net.Link(reader, peers[0])
	atMost(t, "time", net.Spread(time.Minute, write, reader), 10*time.Second)
}

// A member offers an invalid operation with many branches behind it, which is never judged. Each time
// that the reader starts, it must know what that member has had it store.
func TestARestartDoesNotRenewALiarsQuota(t *testing.T) {
	thief, carrier := syncnet.NewAuthor("thief").In("north"), syncnet.NewAuthor("carrier").In("north")
	var ops []op.Verified
	for range limit.Parents - 1 {
		ops = append(ops, thief.Fork().Next())
	}
	ops = append(ops, carrier.Next(ops...))
	disk := syncnet.NewHistory(syncnet.DB, syncnet.Genesis)
	disk.Cancel(thief.Key(), true)
	disk.Invalid = map[op.ID]bool{last(ops).Op().ID: true}
	for range 3 {
		net := syncnet.New(t, syncnet.Lossless)
		net.Link(net.Add(ops...), net.Start(syncnet.NewAuthor("reader"), disk))
		net.Run(10 * time.Second)
	}
	atMost(t, "operations stored", int(disk.Len()), limit.ExemptLoans+2)
}

// The reader runs for half a minute at a time, as one does that only ever runs sync. A valid operation must still arrive.
func TestShortRunsDoNotKeepAFullQuotaFromBeingRaised(t *testing.T) {
	thief, carrier := syncnet.NewAuthor("thief").In("north"), syncnet.NewAuthor("carrier").In("north")
	var ops []op.Verified
	for range limit.ExemptLoans * 3 / 2 {
		ops = append(ops, thief.Fork().Next())
	}
	ops = append(ops, carrier.Next(ops...))
	disk := syncnet.NewHistory(syncnet.DB, syncnet.Genesis)
	disk.Cancel(thief.Key(), true)
	for hour := range time.Duration(3) {
		net := syncnet.New(t, syncnet.Lossless)
		net.Run(hour * time.Hour)
		net.Link(net.Add(ops...), net.Start(syncnet.NewAuthor("reader"), disk))
		net.Run(30 * time.Second)
	}
	if disk.Find(last(ops).Op().ID) == 0 {
		t.Errorf("after three runs the reader holds %d operations of %d", disk.Len(), 1+len(ops))
	}
}

// Each run has a new network, whose clock starts at the same time. Together they last twice the wait for a raise.
func TestAClockThatIsResetDoesNotKeepAFullQuotaFromBeingRaised(t *testing.T) {
	thief, carrier := syncnet.NewAuthor("thief").In("north"), syncnet.NewAuthor("carrier").In("north")
	var ops []op.Verified
	for range limit.ExemptLoans * 3 / 2 {
		ops = append(ops, thief.Fork().Next())
	}
	ops = append(ops, carrier.Next(ops...))
	disk := syncnet.NewHistory(syncnet.DB, syncnet.Genesis)
	disk.Cancel(thief.Key(), true)
	for ran := time.Duration(0); ran < 2*limit.LoanPatience; ran += 30 * time.Second {
		net := syncnet.New(t, syncnet.Lossless)
		net.Link(net.Add(ops...), net.Start(syncnet.NewAuthor("reader"), disk))
		net.Run(30 * time.Second)
	}
	if disk.Find(last(ops).Op().ID) == 0 {
		t.Errorf("the reader holds %d operations of %d", disk.Len(), 1+len(ops))
	}
}
