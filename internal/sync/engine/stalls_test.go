package engine_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/long"
	"tidewatch.example/tidewatch/internal/testing/simnet"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

var firstStallSeed = flag.Uint64("first-stall-seed", 0, "the first seed of TestPausedPhonesConvergeThroughOneHonestHub")

// withoutAnswers is a Tamper for a hub that lists and pushes to some replicas, but answers none of their pulls.
func withoutAnswers(victims []*replica) func(*replica, wire.Message) []wire.Message {
	return func(to *replica, m wire.Message) []wire.Message {
		if _, is := m.(*wire.Answer); is && slices.Contains(victims, to) {
			return nil
		}
		return []wire.Message{m}
	}
}

// Phones are paused during bursts of writes, of which some are too large to be pushed, and the rest overflow a link's memory.
// Meanwhile all hubs but the first may stop answering, withhold, or lose power.
func TestPausedPhonesConvergeThroughOneHonestHub(t *testing.T) {
	t.Parallel()
	for seed := range uint64(long.Count(24, 4)) {
		seed += *firstStallSeed
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runPausedPhones(t, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

func runPausedPhones(t *testing.T, random *rand.Rand) {
	n := &hubNet{Net: syncnet.New(t, []simnet.Path{syncnet.Lossless, simnet.FieldPath}[random.IntN(2)])}
	n.hubs = add(n.Net, 2+random.IntN(2))
	writer := n.Add()
	writer.Author = writer.Author.In("north")
	line(n.Net, n.hubs...)
	n.Link(writer, n.hubs...)
	for range 4 {
		n.addPhone()
	}
	for _, hub := range n.hubs {
		n.Link(hub, n.phones...)
		load(n.Net, 10, 3*time.Second, []*replica{writer}, nil)
	}

	var latest op.Verified
	for range 1 + random.IntN(2) {
		for _, hub := range n.hubs[1:] {
			switch random.IntN(4) {
			case 0:
				n.withhold(hub)
			case 1:
				n.At(n.Now().Add(time.Duration(random.IntN(6000))*time.Millisecond), hub.Pause)
			case 2:
				hub.Tamper = withoutAnswers(n.phones)
			}
		}
		for _, phone := range n.phones {
			phone.Pause()
			n.At(n.Now().Add(time.Duration(random.IntN(6000))*time.Millisecond), phone.Resume)
		}
		latest = writeBurst(n.Net, writer, random)
		n.Run(3 * time.Second)
	}
	n.Spread(30*time.Second, latest, n.phones...)
}

// writeBurst writes for 3 s, and returns the last write.
func writeBurst(net *syncnet.Net, writer *replica, random *rand.Rand) (latest op.Verified) {
	perTick := 10 + random.IntN(20)
	for tick := range 150 {
		if tick == 0 || random.IntN(100) == 0 {
			writer.Author.Padding = 5000
			for range 1 + random.IntN(4) {
				writer.Write()
			}
		}
		writer.Author.Padding, writer.Author.Body = 0, op.Rows{{Verb: op.Delete, Key: []op.Value{op.Text("x")}}}
		for range perTick {
			latest = writer.Write()
		}
		writer.Author.Body = nil
		net.Run(20 * time.Millisecond)
	}
	return latest
}
