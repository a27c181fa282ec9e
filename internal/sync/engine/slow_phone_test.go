package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/simnet"
)

// A slowPhoneNet has a phone of a large group, which needs most of its processor to keep up.
type slowPhoneNet struct {
	*hubNet
	slow    *replica
	writers []*replica
	pushes  map[*replica]int // that each hub has sent the slow phone in the last load
	// mostWaiting is the most operations that have waited in the slow phone's memory.
	mostWaiting int
}

const (
	largeGroupRate = 300
	slowPhoneCost  = 2200 * time.Microsecond
)

func newSlowPhoneNet(t *testing.T) *slowPhoneNet {
	n := &slowPhoneNet{hubNet: newHubNet(t, simnet.FieldPath, 4), pushes: map[*replica]int{}}
	n.slow, n.writers = n.phones[0], n.phones[1:]
	n.slow.Cost, n.slow.Slice = slowPhoneCost, 64
	n.slow.Spy = func(from *replica, m wire.Message) {
		switch m.(type) {
		case *wire.Push:
			n.pushes[from]++
		case *wire.Entries:
			n.mostWaiting = max(n.mostWaiting, n.slow.Metric("pool_operations"))
		}
	}
	n.load(3 * time.Second)
	return n
}

// load returns how long the writes of a period took to reach the slow phone.
func (n *slowPhoneNet) load(length time.Duration) []time.Duration {
	clear(n.pushes)
	return load(n.Net, largeGroupRate, length, n.writers, []*replica{n.slow})
}

// pusher is the hub that has pushed most in the last load.
func (n *slowPhoneNet) pusher() *replica {
	return slices.MaxFunc(n.hubs, func(a, b *replica) int { return n.pushes[a] - n.pushes[b] })
}

// lie has the pusher change what it sends the slow phone, and returns that hub.
func (n *slowPhoneNet) lie(change func(wire.Message) []wire.Message) *replica {
	liar := n.pusher()
	liar.Tamper = func(to *replica, m wire.Message) []wire.Message {
		if to == n.slow {
			return change(m)
		}
		return []wire.Message{m}
	}
	return liar
}

// fallBehind has the slow phone take three times as long over each operation, for a while.
func (n *slowPhoneNet) fallBehind(length time.Duration) {
	n.slow.Cost = 3 * slowPhoneCost
	n.At(n.Now().Add(length), func() { n.slow.Cost = slowPhoneCost })
}

func TestAPhoneThatFallsBehindKeepsItsPusher(t *testing.T) {
	t.Parallel()
	for _, length := range []time.Duration{3 * time.Second, 8 * time.Second} {
		n := newSlowPhoneNet(t)
		pusher, pulled := n.pusher(), n.slow.Metric("pulled")
		n.fallBehind(length)
		delays := n.load(12 * time.Second)
		if worst := slices.Max(delays); worst < length/2 {
			t.Errorf("the phone was never more than %v behind", worst)
		}
		atMost(t, "the operations that it pulled", n.slow.Metric("pulled")-pulled, len(delays)/50)
		atMost(t, "those that its pusher did not push", len(delays)-n.pushes[pusher], len(delays)/50)
	}
}

func TestAPusherCannotHideBehindASlowPhonesLag(t *testing.T) {
	t.Parallel()
	keepIf := func(isKept bool, m wire.Message) []wire.Message {
		if isKept {
			return []wire.Message{m}
		}
		return nil
	}
	lies := map[string]func() func(wire.Message) []wire.Message{
		"it falls silent": func() func(wire.Message) []wire.Message {
			return func(wire.Message) []wire.Message { return nil }
		},
		"it only lists": func() func(wire.Message) []wire.Message {
			return func(m wire.Message) []wire.Message { return keepIf(!isRecord(m), m) }
		},
		"it trickles": func() func(wire.Message) []wire.Message {
			count := 0
			return func(m wire.Message) []wire.Message {
				_, isPush := m.(*wire.Push)
				count++
				return keepIf(!isRecord(m) || isPush && count%4 == 0, m)
			}
		},
		"it stops its list with a wrong checksum, and then only lists": func() func(wire.Message) []wire.Message {
			return func(m wire.Message) []wire.Message {
				if entries, is := m.(*wire.Entries); is {
					entries.Sum++
				}
				_, isIDs := m.(*wire.IDs)
				return keepIf(!isRecord(m) && !isIDs, m)
			}
		},
	}
	worstDelay := func(t *testing.T, slowFor time.Duration, lie func(wire.Message) []wire.Message) time.Duration {
		n := newSlowPhoneNet(t)
		n.fallBehind(slowFor)
		var liar *replica
		if lie != nil {
			n.At(n.Now().Add(2*time.Second), func() { liar = n.lie(lie) })
		}
		worst := slices.Max(n.load(7 * time.Second))
		atMost(t, "the p99 afterwards", p99(n.load(2*time.Second)), 700*time.Millisecond)
		if n.pusher() == liar {
			t.Error("the liar is still the pusher")
		}
		return worst
	}
	for slowFor, mostRise := range map[time.Duration]time.Duration{0: 1200 * time.Millisecond, 3 * time.Second: 500 * time.Millisecond} {
		honest := worstDelay(t, slowFor, nil)
		for name, lie := range lies {
			t.Run(fmt.Sprintf("%s, and the phone is slow for %v", name, slowFor), func(t *testing.T) {
				t.Parallel()
				atMost(t, "the rise of the worst delay", worstDelay(t, slowFor, lie())-honest, mostRise)
			})
		}
	}
}

// The flood is well signed, and no other hub hears of it. The honest writes come behind it on the liar's list.
func TestAPusherCannotHoldASlowPhoneWithAFloodOfItsOwn(t *testing.T) {
	t.Parallel()
	const floodRate, length = 1500, 4 * time.Second
	n := newSlowPhoneNet(t)
	liar := n.pusher()
	liar.Author = liar.Author.In("north")
	liar.Tamper = func(to *replica, m wire.Message) []wire.Message {
		if _, isEntries := m.(*wire.Entries); to != n.slow && (isEntries || isRecord(m)) {
			return nil
		}
		return []wire.Message{m}
	}
	n.slow.Tamper = func(_ *replica, m wire.Message) []wire.Message { // Nor does the phone pass it on in time.
		if _, isEntries := m.(*wire.Entries); isEntries || isRecord(m) {
			return nil
		}
		return []wire.Message{m}
	}
	n.slow.Cost = slowPhoneCost / 2
	n.Poisson(floodRate, n.Now().Add(length), func() { liar.Write() })
	atMost(t, "the worst delay of an honest write", slices.Max(n.load(length)), 2500*time.Millisecond)
	atMost(t, "the operations that waited in its memory", n.mostWaiting, limit.LiveEntries*4)
}

func TestAPhoneThatIsFarBehindItsPusherHoldsBoundedMemory(t *testing.T) {
	t.Parallel()
	const recordBytes, length = 3500, 16 * time.Second
	n := newSlowPhoneNet(t)
	writer, most := n.writers[0], len(n.hubs)*limit.FeederBytes // Each hub may have been the pusher.
	writer.Author.Padding = recordBytes
	n.slow.Cost, n.slow.Slice = 10*slowPhoneCost, 8
	n.Poisson(largeGroupRate, n.Now().Add(length), func() { writer.Write() })
	n.Run(length)
	if behind := int(writer.Len()-n.slow.Len()) * recordBytes; behind < most {
		t.Errorf("the phone is only %d bytes behind", behind)
	}
	atMost(t, "the bytes that waited in its memory", n.mostWaiting*recordBytes, most)
}
