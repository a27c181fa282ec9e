package engine_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// A meshNet is hubs that each have many links, and phones that have three hubs each. Every phone has a group to itself.
type meshNet struct {
	*syncnet.Net
	hubs, phones []*replica
}

const meshHubs = 12

// newMeshNet links each hub to those that are within reach of its place in a ring.
func newMeshNet(t *testing.T, reach int) *meshNet {
	n := &meshNet{Net: syncnet.New(t, syncnet.Lossless)}
	n.hubs = add(n.Net, meshHubs)
	for i, hub := range n.hubs {
		for j := range reach {
			n.Link(hub, n.hubs[(i+1+j)%meshHubs])
		}
	}
	for i := range meshHubs * limit.StepLinks / 3 {
		phone, group := n.Add(), strconv.Itoa(i)
		phone.Author = phone.Author.In(group)
		phone.Engine.SetReliesOnHubs(true)
		access := history.Access{Member: true, Groups: []string{group}}
		phone.Allow(phone.Author.Key(), access)
		for _, hub := range n.hubs {
			hub.Allow(phone.Author.Key(), access)
		}
		for j := range 3 {
			n.Link(phone, n.hubs[(i+j)%meshHubs])
		}
		n.phones = append(n.phones, phone)
	}
	n.Run(2 * time.Second)
	return n
}

// oneHop is two lines and the steps of three replicas.
var oneHop = 2*syncnet.Lossless.Delay + 3*syncnet.Step

func TestAWriteCrossesAMeshOfHubsInOneHopAndThreeCopies(t *testing.T) {
	t.Parallel()
	n := newMeshNet(t, meshHubs/2)
	if took := n.Spread(time.Second, n.phones[0].Write(), n.hubs...); took > oneHop {
		t.Errorf("a write in a calm took %v", took)
	}
	load(n.Net, 150, 2*time.Second, n.phones, n.hubs)
	admitted, duplicates := total("admitted", n.hubs), total("duplicates", n.hubs)
	delays := load(n.Net, 150, time.Second, n.phones, n.hubs)
	copies := 1 + float64(total("duplicates", n.hubs)-duplicates)/float64(total("admitted", n.hubs)-admitted)
	if slices.Max(delays) > oneHop || copies > 3 || total("pulled", n.hubs) > 0 {
		t.Errorf("writes took up to %v, in %.1f copies, and %d were pulled", slices.Max(delays), copies, total("pulled", n.hubs))
	}
}

func TestHubsThatWithholdDelayNothingForLongInAMesh(t *testing.T) {
	t.Parallel()
	n := newMeshNet(t, meshHubs/2)
	load(n.Net, 150, 2*time.Second, n.phones, n.hubs)
	// The first phone's hubs list everything, and answer nobody but the next hub.
	liars, honest := n.hubs[:3], n.hubs[3:]
	withhold := func(to *replica, m wire.Message) []wire.Message {
		switch m.(type) {
		case *wire.Push, *wire.Answer, *wire.Full:
			if to != honest[0] {
				return nil
			}
		}
		return []wire.Message{m}
	}
	liars[0].Tamper, liars[1].Tamper = withhold, withhold
	if took := n.Spread(time.Second, n.phones[0].Write(), honest...); took > oneHop {
		t.Errorf("with two of its three hubs withholding, a write took %v", took)
	}
	liars[2].Tamper = withhold
	n.Spread(2*time.Second, n.phones[0].Write(), honest...)
}

func TestHubsThatAreNotAllLinkedKeepTheirStripes(t *testing.T) {
	t.Parallel()
	n := newMeshNet(t, 3)
	load(n.Net, 150, 3*time.Second, n.phones, n.hubs)
	admitted, pulled := total("admitted", n.hubs), total("pulled", n.hubs)
	load(n.Net, 150, 2*time.Second, n.phones, n.hubs)
	if admitted, pulled = total("admitted", n.hubs)-admitted, total("pulled", n.hubs)-pulled; 10*pulled > admitted {
		t.Errorf("the hubs pulled %d of %d operations", pulled, admitted)
	}
}

func TestAHubSpacesItsFramesToManyOtherHubs(t *testing.T) {
	t.Parallel()
	n := &hubNet{Net: syncnet.New(t, syncnet.Lossless)}
	n.hubs = add(n.Net, limit.StepLinks+2)
	reader := n.hubs[1]
	reader.Tamper = func(_ *replica, m wire.Message) []wire.Message {
		if credit, ok := m.(*wire.Credit); ok {
			credit.Pushes = wire.Pushes{Young: true} // as if it had many links too
		}
		return []wire.Message{m}
	}
	n.Link(n.hubs[0], n.hubs[1:]...)
	n.Link(n.addPhone(), n.hubs[0])
	n.Run(2 * time.Second)
	load(n.Net, 200, time.Second, n.phones, n.hubs)
	frames, pulled := reader.Frames, reader.Metric("pulled")
	n.Poisson(200, n.Now().Add(time.Second), func() { n.phones[0].Write() })
	n.Run(time.Second)
	atMost(t, "the frames in a second", reader.Frames-frames, 25)
	atMost(t, "the operations that were pulled", reader.Metric("pulled")-pulled, 0)
}
