package engine_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// watchFlushes shows f what each of a replica's steps has given.
func watchFlushes(r *replica, f func([]engine.Output)) {
	r.Filter = func(_ time.Time, outputs []engine.Output) ([]engine.Output, time.Time) {
		f(outputs)
		return outputs, time.Time{}
	}
}

// busyHub is crowdedHub, where the first phone writes for that long, and has done for two seconds.
func busyHub(t *testing.T, length time.Duration) (n *hubNet, author *replica) {
	n, author = crowdedHub(t)
	n.Poisson(40, n.Now().Add(2*time.Second+length), func() { n.phones[0].Write() })
	n.Run(2 * time.Second)
	return n, author
}

func TestMostOfABusyHubsTurnsAreOnlyForNews(t *testing.T) {
	t.Parallel()
	const length = 6 * time.Second
	n, _ := busyHub(t, length)
	hub, fullTurns, newsTurns := n.hubs[0], 0, 0
	watchFlushes(hub, func([]engine.Output) {
		full, news := hub.Engine.LastTurns()
		fullTurns, newsTurns = fullTurns+full, newsTurns+news
	})
	n.Run(length)
	atMost(t, "full turns for each news turn", float64(fullTurns)/float64(newsTurns), 0.5)
	n.Spread(roundTrip+limit.HubPushGap+3*syncnet.Step, n.phones[0].Write(), n.phones...)
}

func TestABusyHubWarnsAPhoneBeforeItTellsOfMoreNews(t *testing.T) {
	t.Parallel()
	n, _ := busyHub(t, 3*time.Second)
	hub, isWarned := n.hubs[0], map[*replica]bool{}
	hub.Tamper = func(to *replica, m wire.Message) []wire.Message {
		switch m := m.(type) {
		case *wire.Standing:
			isWarned[to] = m.IsBusy
		case *wire.Entries:
			if !isWarned[to] {
				t.Error("a phone is sent entries, and has not been told that the hub is busy")
			}
		}
		return []wire.Message{m}
	}
	hub.Engine.SetRollCall(true, 0)
	n.Run(time.Second)
}

func TestAQuietPhoneOfABusyHubSoonHearsOfAChange(t *testing.T) {
	t.Parallel()
	n, author := crowdedHub(t)
	hub := n.hubs[0]
	n.Poisson(40, n.Now().Add(10*time.Second), func() { author.Write() })
	n.Run(2 * time.Second)
	for range 5 {
		probe := hub.Engine.Probe()
		isAwaited := func(phone *replica) bool { return hub.Peer(phone).Probed < probe }
		n.Until(limit.StandbyListDelay+roundTrip+5*syncnet.Step, "every phone answers a probe", func() bool {
			return !slices.ContainsFunc(n.phones, isAwaited)
		})
	}
}

func TestAHubRelaysToOtherHubsWhileItsFollowersFramesAreBeingSent(t *testing.T) {
	t.Parallel()
	n, fellow := busyHub(t, 2*time.Second)
	hub := n.hubs[0]
	var sending, copies [][]byte
	watchFlushes(hub, func(outputs []engine.Output) {
		isHeld := len(sending) > 0
		for _, out := range outputs {
			if out.IsToFollower {
				sending, copies = append(sending, out.Frame), append(copies, bytes.Clone(out.Frame))
			}
			if out.IsToFollower && isHeld {
				t.Error("a follower has another frame")
			}
		}
		hub.Engine.HoldFollowers(len(sending) > 0)
	})
	n.Until(time.Second, "a follower is sent a frame", func() bool { return len(sending) > 0 })
	n.Spread(2*roundTrip, n.phones[1].Write(), fellow)
	n.Run(5 * time.Second) // By then the hub is no longer busy.
	if !slices.EqualFunc(sending, copies, bytes.Equal) {
		t.Error("a frame has changed while it was being sent")
	}

	hub.Filter = nil
	hub.Engine.HoldFollowers(false)
	n.Until(5*time.Second, "the phones have all", func() bool {
		return !slices.ContainsFunc(n.phones, func(phone *replica) bool { return phone.Len() < hub.Len() })
	})
}

func TestAHubWhoseLineIsFullLeavesItsFollowersAloneUntilThereIsRoom(t *testing.T) {
	t.Parallel()
	n, _ := busyHub(t, 0)
	hub := n.hubs[0]
	n.Poisson(200, n.Now().Add(3*time.Second), func() { n.phones[0].Write() })
	n.Run(time.Second)
	line := hub.Line
	hub.Line.Up /= 100
	n.Run(time.Second / 2)
	steps, visits := hub.Steps, hub.Visits
	n.Run(time.Second / 2)
	atMost(t, "the share of its links that a step looks at", float64(hub.Visits-visits)/float64((hub.Steps-steps)*len(n.phones)), 0.5)
	hub.Line = line
	n.Spread(time.Minute, n.phones[0].Write(), n.phones...)
}

func TestAPhoneThatStopsReadingHoldsUpNoOtherAndIsSentLittle(t *testing.T) {
	t.Parallel()
	n, _ := busyHub(t, 0)
	hub, writer, stopped := n.hubs[0], n.phones[0], n.phones[1]
	writer.Author.Padding = 400
	load(n.Net, 50, 4*time.Second, []*replica{writer}, n.phones[1:]) // The uplink's window takes a moment to grow.
	stopped.Pause()
	sent := 0
	hub.Tamper = func(to *replica, m wire.Message) []wire.Message {
		if to == stopped {
			sent += len(wire.Frame(m))
		}
		return []wire.Message{m}
	}
	delays := load(n.Net, 50, 16*time.Second, []*replica{writer}, n.phones[2:])
	atMost(t, "the worst delay to the other phones", slices.Max(delays), roundTrip+limit.SolePushGap+5*syncnet.Step)
	atMost(t, "the bytes that the stopped phone was sent", sent, limit.SolePushBytes+limit.SendQueueBytes/4)
}
