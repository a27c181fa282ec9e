package engine_test

import (
	"errors"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

func TestALaterBuildSyncsWithThisOne(t *testing.T) {
	net := syncnet.New(t, syncnet.Lossless)
	present, later := net.Add(), net.Add()
	later.Tamper = func(_ *replica, m wire.Message) []wire.Message {
		if hello, ok := m.(*wire.Hello); ok {
			hello.Features = ^wire.Features(0)
		}
		return []wire.Message{m, &wire.Extension{Number: 9, Fields: []byte("later fields")}}
	}
	line(net, present, later)
	net.Spread(time.Second, later.Write(), present)
	net.Spread(time.Second, present.Write(), later)
	if len(present.Dropped)+len(later.Dropped) > 0 {
		t.Errorf("links were closed: %v, %v", present.Dropped, later.Dropped)
	}
}

func TestALinkToAnOlderBuildIsClosedWithoutBlame(t *testing.T) {
	t.Run("the wire version", func(t *testing.T) { meetOlderBuild(t, func(hello *wire.Hello) { hello.Version-- }) })
	t.Run("the rules", func(t *testing.T) { meetOlderBuild(t, func(hello *wire.Hello) { hello.Rules-- }) })
}

func meetOlderBuild(t *testing.T, makeOlder func(*wire.Hello)) {
	net := syncnet.New(t, syncnet.Lossless)
	present, older := net.Add(), net.Add()
	older.Tamper = func(_ *replica, m wire.Message) []wire.Message {
		if hello, ok := m.(*wire.Hello); ok {
			makeOlder(hello)
			return []wire.Message{m, &wire.Answer{}} // The rest of an older build's frame may break this build's rules.
		}
		return []wire.Message{m}
	}
	unsent, unread := older.Write(), present.Write()
	line(net, present, older)
	if len(present.Dropped) == 0 || !errors.Is(present.Dropped[0], engine.ErrOlderPeer) || blamed(present) {
		t.Errorf("the link ended with %v", present.Dropped)
	}
	if present.History.Has(unsent) || older.History.Has(unread) {
		t.Error("an operation crossed the link")
	}
}
