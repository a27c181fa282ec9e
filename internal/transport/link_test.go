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

// The path carries one segment a tick, so one Noise record takes several times the silence that is allowed.
func TestALinkThatDeliversPartOfARecordIsNotSilent(t *testing.T) {
	a := start(t, Config{})
	v := newValve(t, a.Addrs()[0])
	b := start(t, Config{Peers: []string{v.addr}})
	far, l := a.await(b.key), b.await(a.key)
	v.isShut.Store(true)
	far.Send(randomBytes(100_000))
	for range 3 * silentTicks {
		before := l.pipe.socket.Received()
		v.turns <- struct{}{}
		eventually(t, "a segment's arrival", func() bool { return l.pipe.socket.Received() > before })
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
