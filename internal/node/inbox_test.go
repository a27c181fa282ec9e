package node

import (
	"errors"
	"sync"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/transport"
)

// A briefCaller sends one frame and hangs up.
type briefCaller struct{ done func() }

func (c briefCaller) Connected(l *transport.Link) {
	l.Send(make([]byte, 8<<10))
	l.Close(errors.New("that was all"))
}
func (c briefCaller) Received(*transport.Link, []byte) {}
func (c briefCaller) Drained(*transport.Link)          {}
func (c briefCaller) Disconnected(*transport.Link)     { c.done() }

// What a link has brought waits for the next step, also once the link has ended and its slot is free again.
func TestCallsDoNotPileUpBehindASlowStep(t *testing.T) {
	victim := newDatabase(t)
	status := must(victim.Status())
	victim.mu.Lock()
	for range 4 {
		var callers sync.WaitGroup
		for range limit.InboxCalls / 2 {
			callers.Go(func() {
				ended := make(chan struct{})
				caller := briefCaller{sync.OnceFunc(func() { close(ended) })}
				mesh := must(transport.Start(transport.Config{Signer: op.GenerateSigner(), DB: status.DB, Peers: status.Addrs}, caller))
				<-ended
				mesh.Close()
			})
		}
		callers.Wait()
	}
	links := map[*transport.Link]bool{}
	victim.inbox.mu.Lock()
	for _, e := range victim.inbox.events {
		links[e.link] = true
	}
	victim.inbox.mu.Unlock()
	victim.mu.Unlock()
	if len(links) > limit.InboxCalls {
		t.Errorf("the inbox holds what %d strangers have left", len(links))
	}
	victim.enrol() // Once the step is over, callers get in again.
}

func TestOnlyThePushersFramesAreNewsToAPhoneThatListens(t *testing.T) {
	in, pusher, standby := newInbox(), new(transport.Link), new(transport.Link)
	defer in.close()
	now := time.Now()
	next := plan{began: now, news: now.Add(time.Hour), upkeep: now.Add(2 * time.Hour), due: now.Add(3 * time.Hour), pusher: pusher}
	in.schedule(next)
	for _, c := range []struct {
		what  string
		cause func()
		want  time.Time
	}{
		{"a save", in.WakeAfterSave, next.due},
		{"a standby's frame", func() { in.Received(standby, nil) }, next.upkeep},
		{"the pusher's frame", func() { in.Received(pusher, nil) }, next.news},
	} {
		if c.cause(); !in.dueAt().Equal(c.want) {
			t.Errorf("after %s the step is due in %v, want %v", c.what, in.dueAt().Sub(now), c.want.Sub(now))
		}
	}
}
