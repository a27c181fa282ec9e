package engine_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// In these tests an honest write descends from a chain of cancelled operations, which a reader has to
// fetch backwards. A member who lies links to the reader half a second before an honest peer does. Nobody
// writes any more, so the reader must have the write within 30 s. All times are simulated.

// slowAncestorsLie makes a liar's answers to requests for ancestors. It returns one, and how long to hold it.
type slowAncestorsLie func(chain []op.Verified, top int) (*wire.Ancestors, time.Duration)

// slowAncestorsRun returns how long the reader takes once the honest peer has linked, up to most.
func slowAncestorsRun(t *testing.T, length int, most time.Duration, lie slowAncestorsLie) time.Duration {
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

// slowAncestorsAnswer has the chain from top downwards, but nothing below floor, in at most that many bytes.
func slowAncestorsAnswer(chain []op.Verified, top, floor, most int) (answer *wire.Ancestors, bytes int) {
	answer = new(wire.Ancestors)
	for i := top; i >= floor && bytes+chain[i].Op().Size() <= most; i-- {
		answer.Ops = append(answer.Ops, chain[i].Op().Encode())
		bytes += chain[i].Op().Size()
	}
	return answer, bytes
}

// slowAncestorsHold is how long an answer of that size can be held while the liar still delivers 160 KiB a second.
func slowAncestorsHold(bytes int) time.Duration {
	return max(time.Duration(bytes)*time.Second/(160<<10)-100*time.Millisecond, 0)
}

func TestBugSlowAncestorsControl(t *testing.T) {
	t.Parallel()
	for _, length := range []int{8000, 50_000} {
		if took := slowAncestorsRun(t, length, time.Minute, nil); took > 30*time.Second {
			t.Errorf("with nobody lying, %d ancestors took %v", length, took)
		}
	}
}

// The liar's answers are whole and true, but slow.
func TestBugASlowLiarStretchesAnAncestorFetch(t *testing.T) {
	knownbug.Expect(t, "slow-ancestors")
	t.Parallel()
	first := true
	took := slowAncestorsRun(t, 50_000, 5*time.Minute, func(chain []op.Verified, top int) (*wire.Ancestors, time.Duration) {
		answer, bytes := slowAncestorsAnswer(chain, top, 0, wire.AncestorsBytes)
		if first {
			first = false
			return answer, 0
		}
		return answer, slowAncestorsHold(bytes)
	})
	if took > 30*time.Second {
		t.Errorf("an honest peer had the write all along, and it took %v to arrive", took)
	}
}

// The liar pads every answer to full size with operations that nothing leads to, and so soon fills the
// memory for answers that are kept. From then on the reader forgets each answer that it cannot admit, and
// asks for it again. So the liar sends the same operations over and over, each time without the earliest
// that is missing, and that counts as delivering. The chain fits in one volunteer's allowance.
func TestBugALiarWhoRepeatsItsAnswersStallsAnAncestorFetch(t *testing.T) {
	knownbug.Expect(t, "slow-ancestors")
	t.Parallel()
	const shortAnswers, shortBytes, tooFew = 36, 32 << 10, 200
	answers, given := 0, 0 // the reader holds the chain below given
	took := slowAncestorsRun(t, 8000, 10*time.Minute, func(chain []op.Verified, top int) (*wire.Ancestors, time.Duration) {
		answers++
		floor, most := given+1, wire.AncestorsBytes
		switch {
		case answers <= shortAnswers:
			most = shortBytes
		case top == given, top-given < tooFew && given > 0:
			answer, _ := slowAncestorsAnswer(chain, top, given, most)
			given = top + 1
			return answer, 0
		}
		answer, bytes := slowAncestorsAnswer(chain, top, floor, most)
		delay := slowAncestorsHold(bytes) * 3 / 4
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
