package fakeclock

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/transport"
)

func init() { transport.Substitute = substitute }

const (
	// Ports are given out in turn from firstPort on, so that no test meets the replicas of another.
	firstPort, portCount = 20_000, 45_000
	// dialTime keeps a loop of dials from holding the clock still.
	dialTime = time.Millisecond
	// backlog is how many calls may wait to be accepted.
	backlog = 64
)

var errRefused = errors.New("connection refused")

// network has the ports of all the tests of this process.
var network = struct {
	sync.Mutex
	given     int
	listeners map[int]*carrier
	detours   map[int]*detour
}{listeners: map[int]*carrier{}, detours: map[int]*detour{}}

// A detour is a port that leads to another, and hinders what comes back.
type detour struct {
	to int
	hindrance
	calls int // how often it has been dialled
}

// A carrier makes the links of one mesh.
type carrier struct {
	life  context.Context // the mesh's
	self  transport.Addr
	calls chan transport.Stream
}

// nextPort needs the network's lock.
func nextPort() int {
	network.given++
	return firstPort + network.given%portCount
}

// addressAt uses a host on loopback at which no test has real sockets, in case a ticket leads a replica to dial it.
func addressAt(port int) string { return fmt.Sprint("127.0.0.77:", port) }

// portOf gives the port of an address, or 0.
func portOf(address string) int {
	_, text, _ := net.SplitHostPort(address)
	port, _ := strconv.Atoi(text)
	return port
}

// substitute gives a carrier to each mesh that starts on a fake clock.
func substitute(life context.Context, config transport.Config) (transport.Carrier, []transport.Addr, error) {
	if !IsOn() {
		return nil, nil, nil
	}
	isAlone := len(config.Listen)+len(config.Peers)+len(config.Known) == 0
	if config.Discovery && !isAlone || len(config.Listen) > 1 {
		return nil, nil, errors.New("discovery, and listening at several addresses, need the real clock")
	}
	network.Lock()
	defer network.Unlock()
	port := nextPort()
	if len(config.Listen) > 0 && portOf(config.Listen[0]) != 0 {
		port = portOf(config.Listen[0])
	}
	if other := network.listeners[port]; other != nil && other.life.Err() == nil {
		return nil, nil, errors.New("address already in use")
	}
	self, err := transport.ParsePeer(addressAt(port))
	if err != nil {
		return nil, nil, err
	}
	self.Key = config.Signer.Key()
	c := &carrier{life, self, make(chan transport.Stream, backlog)}
	if len(config.Listen) == 0 {
		return c, nil, nil
	}
	network.listeners[port] = c
	context.AfterFunc(life, func() {
		network.Lock()
		defer network.Unlock()
		if network.listeners[port] == c {
			delete(network.listeners, port)
		}
	})
	return c, []transport.Addr{self}, nil
}

// SlowLink is an address that leads to another, and brings back so many bytes a second.
func SlowLink(to string, perSecond int) string { return addDetour(to, hindrance{perSecond: perSecond}) }

// StallingLink is an address that passes one call on to another, but only the first so many bytes of what comes back.
// It never answers a later call.
func StallingLink(to string, most int) string { return addDetour(to, hindrance{stallsAfter: most}) }

func addDetour(to string, h hindrance) string {
	network.Lock()
	defer network.Unlock()
	port := nextPort()
	network.detours[port] = &detour{to: portOf(to), hindrance: h}
	return addressAt(port)
}

// route finds the carrier that listens at an address, or nil, and the way there.
func route(a transport.Addr) (far *carrier, way detour) {
	network.Lock()
	defer network.Unlock()
	a.Key = op.Key{}
	port := portOf(a.String())
	if d := network.detours[port]; d != nil {
		d.calls++
		return network.listeners[d.to], *d
	}
	return network.listeners[port], detour{}
}

func (c *carrier) Dial(ctx context.Context, a transport.Addr) (transport.Stream, error) {
	time.Sleep(dialTime)
	far, way := route(a)
	if way.stallsAfter > 0 && way.calls > 1 {
		<-ctx.Done()
		return transport.Stream{}, ctx.Err()
	}
	if far == nil || far.life.Err() != nil {
		return transport.Stream{}, errRefused
	}
	if a.Key != (op.Key{}) && a.Key != far.self.Key {
		return transport.Stream{}, fmt.Errorf("the peer there has key %s, not %s", far.self.Key.Short(), a.Key.Short())
	}
	ours, theirs := newStream(way.hindrance)
	select {
	case far.calls <- transport.Stream{ReadWriteCloser: theirs, Remote: c.self}:
	default:
		return transport.Stream{}, errRefused
	}
	// The mesh may end before it has accepted the call. Otherwise it closes the stream itself, once its last words are written.
	context.AfterFunc(far.life, far.refuseWaitingCalls)
	a.Key = far.self.Key
	return transport.Stream{ReadWriteCloser: ours, Remote: a}, nil
}

func (c *carrier) refuseWaitingCalls() {
	for {
		select {
		case call := <-c.calls:
			call.Close()
		default:
			return
		}
	}
}

func (c *carrier) Accept(ctx context.Context) (transport.Stream, error) {
	select {
	case call := <-c.calls:
		return call, nil
	case <-ctx.Done():
		return transport.Stream{}, ctx.Err()
	}
}
