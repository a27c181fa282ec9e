package engine_test

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// The reader gives no credit, as one does that cannot save, while the sender gains several windows of operations.
func TestAReaderThatGivesNoCreditLearnsHowFarBehindItIs(t *testing.T) {
	t.Parallel()
	net := syncnet.New(t, syncnet.Lossless)
	reader, sender := net.Add(), net.Add()
	reader.Tamper = func(_ *replica, m wire.Message) []wire.Message {
		if _, isCredit := m.(*wire.Credit); isCredit {
			return nil
		}
		return []wire.Message{m}
	}
	told := 0
	reader.Spy = func(_ *replica, m wire.Message) {
		if _, isStalled := m.(*wire.Stalled); isStalled {
			told++
		}
	}
	line(net, reader, sender)
	const unlisted = 3 * wire.FirstWindow
	for batch := range slices.Chunk(chainOf(syncnet.NewAuthor("writer"), wire.FirstWindow+unlisted), 128) {
		sender.Import(batch...)
		net.Run(100 * time.Millisecond)
	}
	if behind := reader.Peer(sender).Behind; behind < unlisted*7/8 || behind > unlisted+wire.FirstWindow {
		t.Errorf("the reader is %d operations behind, and says %d", unlisted, behind)
	}
	atMost(t, "messages that say so", told, 20)
}
