package transport

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

// segmentBytes is about what one TCP segment carries.
const segmentBytes = 1400

// A valve forwards one connection. Once it is shut, the target's bytes pass only when the test lets them.
type valve struct {
	addr   string
	isShut atomic.Bool
	turns  chan struct{} // each lets one segment through
}

func newValve(t *testing.T, target string) *valve {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	out, err := net.Dial("tcp", target)
	if err != nil {
		t.Fatal(err)
	}
	ctx := t.Context()
	context.AfterFunc(ctx, func() { l.Close(); out.Close() })
	v := &valve{addr: l.Addr().String(), turns: make(chan struct{})}
	go func() {
		in, err := l.Accept()
		if err != nil {
			return
		}
		defer in.Close()
		go io.Copy(out, in)
		segment := make([]byte, segmentBytes)
		for {
			n, err := out.Read(segment)
			if err != nil {
				return
			}
			if v.isShut.Load() {
				select {
				case <-v.turns:
				case <-ctx.Done():
					return
				}
			}
			in.Write(segment[:n])
		}
	}()
	return v
}

// The path carries one segment a tick, so the frame takes many times the silence that is allowed.
func TestALinkThatDeliversASegmentATickIsNotSilent(t *testing.T) {
	a := start(t, Config{})
	v := newValve(t, a.Addrs()[0])
	b := start(t, Config{Peers: []string{v.addr}})
	far, l := a.await(b.key), b.await(a.key)
	v.isShut.Store(true)
	far.Send(randomBytes(100_000))
	for range 3 * silentTicks {
		before := l.in.Load()
		v.turns <- struct{}{}
		eventually(t, "a segment's arrival", func() bool { return l.in.Load() > before })
		l.tick()
		if l.Err() != nil {
			t.Fatalf("the link ended with %v", l.Err())
		}
	}
}

// The far end of a stream cannot see below the encryption, and nor can a relay pass on part of a record.
func TestAMultiplexedLinkIsHeardAfterAFewSegments(t *testing.T) {
	a := start(t, Config{})
	v := newValve(t, a.Addrs()[0])
	h, key := stockHost(t)
	s := stockStream(t, h, infoOf(t, a.key, v.addr))
	s.Write([]byte{0, 0})
	l := a.await(key)
	v.isShut.Store(true)
	l.Send(randomBytes(100_000))
	for range 20 {
		v.turns <- struct{}{}
	}
	s.SetReadDeadline(time.Now().Add(patience / 2))
	if _, err := io.ReadFull(s, make([]byte, 2*segmentBytes)); err != nil {
		t.Fatalf("the frame's beginning did not come: %v", err)
	}
}

// The path loses the end of one record and then works again, so all that follows is taken for more of that record.
func TestALinkThatHasLostPartOfARecordEnds(t *testing.T) {
	for _, frame := range [][]byte{nil, randomBytes(2 * segmentBytes)} {
		a := start(t, Config{})
		b := start(t, Config{Peers: []string{proxy(t, a.Addrs()[0])}})
		far, l := a.await(b.key), b.await(a.key)
		beginning := []byte{0xff, 0xff} // A Noise record begins with its length.
		if _, err := far.pipe.socket.Stream.Write(beginning); err != nil {
			t.Fatal(err)
		}
		const ticks = 2 * silentTicks
		for range ticks {
			far.sendNote(nil)
			far.Send(frame)
			time.Sleep(20 * time.Millisecond) // The link cannot tell that these have come.
			l.tick()
		}
		if l.Err() == nil {
			t.Errorf("with frames of %d bytes, the link is open and has delivered nothing for %v", len(frame), ticks*tickTime)
		}
	}
}
