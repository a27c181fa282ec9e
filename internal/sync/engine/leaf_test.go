package engine_test

import (
	"fmt"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

func TestALeafIsAskedLastAndIsStillAPath(t *testing.T) {
	// relayed is how many operations one replica of a mesh sends to others.
	relayed := func(leaf bool) int {
		net := syncnet.New(t, syncnet.Lossless)
		replicas := add(net, 20)
		phone := replicas[0]
		phone.Engine.SetLeaf(leaf)
		mesh(net, replicas, 3)
		load(net, 100, 10*time.Second, replicas[1:], replicas)
		return phone.Metric("served") + phone.Metric("pushed")
	}
	usual := relayed(false)
	atMost(t, fmt.Sprintf("operations that a leaf relays, of the usual %d", usual), relayed(true), usual/4-1)

	net := syncnet.New(t, syncnet.Lossless)
	author, phone, beyond := net.Add(), net.Add(), net.Add()
	phone.Engine.SetLeaf(true)
	line(net, author, phone, beyond)
	net.Spread(time.Second, author.Write(), beyond)
	atMost(t, "a leaf's own write", net.Spread(time.Second, phone.Write(), beyond), roundTrip/2+syncnet.Step)
}
