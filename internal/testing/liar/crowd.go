package liar

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/gossip"
	"tidewatch.example/tidewatch/internal/gossip/message"
)

// A Crowd passes for a large network. Its peers share one ledger, and lie only
// about being apart, and about having neighbours.
type Crowd struct {
	Ledger *ledger.Ledger

	mu sync.Mutex // guards the ledger, every peer and the offers

	peers []*crowdPeer // of the first replica
	// offers has every operation that was written here, in the ledger's order. The
	// first offered of them have their time.
	offers  []Offer
	offered int

	adding sync.Mutex
	added  []op.Verified
	taken  time.Time
}

// An Offer is the moment at which half of the first replica's peers had sent word of an operation.
type Offer struct {
	Op op.ID
	At time.Time
}

// Offers lists those so far.
func (c *Crowd) Offers() []Offer {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.offers[:c.offered])
}

// noteOffers is called whenever a peer has sent all that it had to say.
func (c *Crowd) noteOffers(now time.Time) {
	var told []int
	for _, p := range c.peers {
		told = append(told, p.told)
	}
	slices.Sort(told)
	for ; c.offered < told[len(told)/2]; c.offered++ {
		c.offers[c.offered].At = now
	}
}

// Write gives every peer the pen's next operation, within a few milliseconds.
func (c *Crowd) Write(pen *Pen, body op.Body, parents []Parent) Parent {
	v := pen.next(body, parents)
	c.adding.Lock()
	defer c.adding.Unlock()
	c.added = append(c.added, v)
	return Parent{v.Op().ID, v.Op().Depth}
}

// take returns what has been written, but not so often that fsyncs hold the peers up.
func (c *Crowd) take(now time.Time) (added []op.Verified) {
	c.adding.Lock()
	defer c.adding.Unlock()
	if now.Sub(c.taken) > StepEvery/2 {
		added, c.added, c.taken = c.added, nil, now
	}
	return added
}

// beyond is the link by which a peer hears of routes. Nothing is at its other end.
const beyond = gossip.LinkID(math.MaxUint64)

type crowdPeer struct {
	crowd   *Crowd
	engine  *gossip.Engine
	rand    *rand.Rand
	routes  []message.Route
	delayed []gossip.Output
	stalled time.Time
	told    int // how many of the offers it has sent word of
}

// Peer makes the ith of one replica's n peers. Of each author's operations, the
// replica gets a copy from one of them, and passes a copy on to another.
func (c *Crowd) Peer(s *op.Signer, authors []op.Key, i, n int) Actor {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := &crowdPeer{crowd: c, engine: gossip.New(gossip.Config{Signer: s, Seed: s.Seed()}, c.Ledger), rand: rand.New(rand.NewChaCha8(s.Seed()))}
	for a := range authors {
		route := message.Route{Author: message.Author{Key: &authors[a]}, Hops: 3}
		if a%n == i {
			route.Hops = 2
		} else if (a+1)%n == i {
			route.Hops = 6
		}
		p.routes = append(p.routes, route)
	}
	p.engine.Connect(time.Now(), beyond, op.Key{1})
	if len(c.peers) < n {
		c.peers = append(c.peers, p)
	}
	return p
}

func (p *crowdPeer) Connect(now time.Time, id gossip.LinkID, peer op.Key) {
	p.crowd.mu.Lock()
	defer p.crowd.mu.Unlock()
	p.engine.Connect(now, id, peer)
}

func (p *crowdPeer) Receive(now time.Time, id gossip.LinkID, frame []byte) {
	p.crowd.mu.Lock()
	defer p.crowd.mu.Unlock()
	p.engine.Receive(now, id, frame)
}

func (p *crowdPeer) Disconnect(now time.Time, id gossip.LinkID) {
	p.crowd.mu.Lock()
	defer p.crowd.mu.Unlock()
	p.engine.Disconnect(now, id)
}

func (p *crowdPeer) Step(now time.Time, queued func(gossip.LinkID) int) (out []gossip.Output, err error) {
	c := p.crowd
	c.mu.Lock()
	defer c.mu.Unlock()
	p.engine.Admit(now)
	for _, v := range c.take(now) {
		if _, err := c.Ledger.Submit(v); err != nil {
			return nil, err
		}
		c.offers = append(c.offers, Offer{Op: v.Op().ID})
	}
	if _, err := c.Ledger.Commit(now.UnixMilli()); err != nil {
		return nil, err
	}
	for _, o := range p.engine.Flush(now, func(id gossip.LinkID) int {
		if id == beyond {
			return 0
		}
		return queued(id)
	}) {
		if o.Link == beyond {
			p.answer(now, o.Frame)
			continue
		}
		// A lost packet holds up all that follows it.
		if p.delayed = append(p.delayed, o); p.rand.IntN(25) == 0 {
			p.stalled = now.Add(150 * time.Millisecond)
		}
	}
	if now.After(p.stalled) {
		out, p.delayed = p.delayed, nil
		p.told = len(c.offers)
		c.noteOffers(time.Now())
	}
	return out, nil
}

// answer plays a neighbour that has routes and no operations.
func (p *crowdPeer) answer(now time.Time, frame []byte) {
	for len(frame) > 0 {
		var m message.Message
		var reply []byte
		switch m, frame, _ = message.Next(frame); m.(type) {
		case *message.Sync, *message.Locate, *message.Tips:
			reply = message.Append(message.Append(nil, &message.Start{}), &message.Level{})
		case *message.Subscribe:
			for routes := range slices.Chunk(p.routes, 256) {
				reply = message.Append(reply, &message.Routes{Routes: routes})
			}
			p.routes = nil
		}
		if reply != nil {
			p.engine.Receive(now, beyond, reply)
		}
	}
}
