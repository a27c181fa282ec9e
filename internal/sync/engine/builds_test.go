package engine_test

import (
	"errors"
	"testing"

	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

func TestALinkToAnotherBuildIsClosedWithoutBlame(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*wire.Hello)
		want   error
	}{
		"an older wire": {func(hello *wire.Hello) { hello.Version-- }, engine.ErrOlderPeer},
		"a newer wire":  {func(hello *wire.Hello) { hello.Version++ }, engine.ErrNewerPeer},
		"older rules":   {func(hello *wire.Hello) { hello.Rules-- }, engine.ErrOlderPeer},
	} {
		t.Run(name, func(t *testing.T) {
			net := syncnet.New(t, syncnet.Lossless)
			present, other := net.Add(), net.Add()
			other.Tamper = func(_ *replica, m wire.Message) []wire.Message {
				if hello, ok := m.(*wire.Hello); ok {
					test.change(hello)
					return []wire.Message{m, &wire.Answer{}} // The rest of another build's frame may break this build's rules.
				}
				return []wire.Message{m}
			}
			unsent, unread := other.Write(), present.Write()
			line(net, present, other)
			if len(present.Dropped) == 0 || !errors.Is(present.Dropped[0], test.want) || blamed(present) {
				t.Errorf("the link ended with %v", present.Dropped)
			}
			if present.History.Has(unsent) || other.History.Has(unread) {
				t.Error("an operation crossed the link")
			}
		})
	}
}

// The peer's greeting comes before this replica has sent anything.
func TestAnotherBuildIsGreetedBeforeItsLinkIsClosed(t *testing.T) {
	net := syncnet.New(t, syncnet.Lossless)
	e, now := net.Add().Engine, net.Now()
	e.Connect(now, 1, engine.Peer{})
	e.Receive(now, 1, wire.Frame(&wire.Hello{Version: wire.Version + 1}))
	outputs := e.Flush(now, func(engine.LinkID) int { return 0 })
	if len(outputs) != 2 || !engine.IsOtherBuild(outputs[1].Drop) {
		t.Fatalf("the outputs are %+v", outputs)
	}
	for m := range new(wire.Decoder).Messages(outputs[0].Frame) {
		if hello, ok := m.(*wire.Hello); ok && hello.Version == wire.Version {
			return
		}
	}
	t.Error("no greeting was sent")
}
