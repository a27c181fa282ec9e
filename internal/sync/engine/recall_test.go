package engine_test

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

func largeCredential() []byte {
	lead := syncnet.NewAuthor("lead")
	lead.Padding = wire.LeastRecalledBytes
	return lead.Next().Op().Encode()
}

func TestALargeCredentialIsShownOnlyOnce(t *testing.T) {
	net, large := syncnet.New(t, syncnet.Lossless), largeCredential()
	sender, reader := net.Add(), net.Add()
	sender.Allow(reader.Author.Key(), history.Access{Reason: "unknown"})
	var messages, copies int
	reader.Tamper = func(_ *replica, m wire.Message) []wire.Message {
		shown, ok := m.(*wire.Credentials)
		if !ok {
			return []wire.Message{m}
		}
		if messages++; slices.Equal(shown.Ops[0], large) {
			copies++
		}
		return nil // so that the sender goes on refusing
	}
	reader.Shown = [][]byte{large, reader.Author.Next().Op().Encode()}
	line(net, sender, reader)
	reader.Shown = [][]byte{large, reader.Author.Next().Op().Encode()}
	reader.Allow(sender.Author.Key(), history.Access{Member: true, All: true}) // Its grants have changed.
	net.Run(time.Minute)
	if messages != 2 || copies != 1 {
		t.Errorf("%d messages had %d copies, want 2 with 1", messages, copies)
	}
}

func TestACredentialIsRecalledOnlyByANumberThatItHas(t *testing.T) {
	for number, wantBlamed := range []bool{false, true} {
		net := syncnet.New(t, syncnet.Lossless)
		sender, reader := net.Add(), net.Add()
		reader.Tamper = unchanged
		line(net, sender, reader)
		reader.Inject(sender, &wire.Credentials{Ops: [][]byte{largeCredential()}}, &wire.Credentials{Ops: [][]byte{{byte(number)}}})
		net.Run(time.Second)
		if blamed(sender) != wantBlamed {
			t.Errorf("after the number %d, the link ended with %v", number, sender.Dropped)
		}
	}
}
