package liar

import (
	"context"
	"errors"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/transport"
)

// An Actor is a liar's side of all its links. Its methods are called one at a time.
type Actor interface {
	Connect(now time.Time, id engine.LinkID, peer engine.Peer)
	Receive(now time.Time, id engine.LinkID, frame []byte)
	Disconnect(now time.Time, id engine.LinkID)
	// Step is called every StepEvery. Its frames are valid until the next call. An error ends the actor.
	Step(now time.Time, queued func(engine.LinkID) int) ([]engine.Output, error)
}

// StepEvery is how often an Actor is asked what to send.
const StepEvery = 20 * time.Millisecond

// ErrDropped is how an actor with one victim ends when that closes the link.
var ErrDropped = errors.New("dropped by its victim")

// Run plays an actor on real links, until it fails or ctx ends. The mesh dials
// again whenever a peer drops it.
func Run(ctx context.Context, config transport.Config, actor Actor) error {
	ctx, cancel := context.WithCancel(ctx)
	s := &stage{actor: actor, links: map[engine.LinkID]*transport.Link{}, over: ctx.Done()}
	m, err := transport.Start(config, s)
	if err != nil {
		cancel()
		return err
	}
	defer m.Close()
	defer cancel() // first, as Close waits for a deaf actor's links
	// Like a replica, a Member leaves frames in the kernel until its next step, which is far cheaper.
	_, batches := actor.(*Member)
	for tick := time.Tick(StepEvery); err == nil; {
		select {
		case <-ctx.Done():
			return nil
		case <-tick:
			if batches {
				m.Collect(s.Received)
			}
			err = s.step()
			m.Hold(batches, nil)
		}
	}
	return err
}

// A stage is the transport.Handler for an Actor.
type stage struct {
	over <-chan struct{}

	mu    sync.Mutex
	actor Actor
	links map[engine.LinkID]*transport.Link
}

func (s *stage) Connected(l *transport.Link) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.links[engine.LinkID(l.ID())] = l
	s.actor.Connect(time.Now(), engine.LinkID(l.ID()), engine.Peer{Key: l.Peer(), Dialled: l.Dialled()})
}

func (s *stage) Received(l *transport.Link, frame []byte) {
	s.mu.Lock()
	s.actor.Receive(time.Now(), engine.LinkID(l.ID()), frame)
	f, floods := s.actor.(*Flooder)
	deaf := floods && f.Deaf()
	s.mu.Unlock()
	for deaf && l.Err() == nil {
		select {
		case <-s.over:
			return
		case <-time.After(time.Second):
		}
	}
}

func (s *stage) Drained(*transport.Link) {}

func (s *stage) Disconnected(l *transport.Link) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.links, engine.LinkID(l.ID()))
	s.actor.Disconnect(time.Now(), engine.LinkID(l.ID()))
}

func (s *stage) step() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	out, err := s.actor.Step(time.Now(), func(id engine.LinkID) int { return s.links[id].Queued() })
	for _, o := range out {
		l := s.links[o.Link]
		if l == nil {
			continue
		}
		l.SendCopy(o.Frame)
		if o.Drop != nil {
			l.Close(o.Drop)
		}
	}
	return err
}
