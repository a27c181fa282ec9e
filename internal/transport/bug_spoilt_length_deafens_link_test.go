package transport

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The path loses the end of one record and then works again, so each later beat is taken for more of that record.
func TestBugBeatsKeepOpenALinkThatHasLostPartOfARecord(t *testing.T) {
	knownbug.Expect(t, "spoilt-length-deafens-link")
	a := start(t, Config{})
	b := start(t, Config{Peers: []string{proxy(t, a.Addrs()[0])}})
	far, l := a.await(b.key), b.await(a.key)
	beginning := []byte{0xff, 0xff} // A Noise record begins with its length.
	if _, err := far.pipe.socket.TCPConn.Write(beginning); err != nil {
		t.Fatal(err)
	}
	const ticks = 4 * silentTicks
	for tick := range ticks {
		if tick%beatTicks == 0 {
			before := l.pipe.socket.Received()
			far.sendNote(nil)
			eventually(t, "a beat's arrival", func() bool { return l.Err() != nil || l.pipe.socket.Received() > before })
		}
		l.tick()
	}
	if l.Err() == nil {
		t.Fatalf("the link is still open, and has delivered nothing for %v", ticks*tickTime)
	}
}
