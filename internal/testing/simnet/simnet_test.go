package simnet

import (
	"encoding/binary"
	"testing"
	"time"
)

// A sink checks that frames come in order, and counts their bytes.
type sink struct {
	t      *testing.T
	next   map[*Link]uint32
	bytes  int
	closed int
}

func (s *sink) Connected(*Link)    {}
func (s *sink) Drained(*Link)      {}
func (s *sink) Disconnected(*Link) { s.closed++ }

func (s *sink) Received(l *Link, frame []byte) {
	if got := binary.BigEndian.Uint32(frame); got != s.next[l] {
		s.t.Fatalf("frame %d came in place of %d", got, s.next[l])
	}
	s.next[l]++
	s.bytes += len(frame)
}

// A flood keeps every link's queue full.
type flood struct{ next map[*Link]uint32 }

func (f flood) Connected(l *Link)    { f.Drained(l) }
func (flood) Received(*Link, []byte) {}
func (flood) Disconnected(*Link)     {}

func (f flood) Drained(l *Link) {
	for l.Queued() == 0 && !l.Broken() {
		l.Send(binary.BigEndian.AppendUint32(make([]byte, 0, 5000), f.next[l])[:5000])
		f.next[l]++
	}
}

func star(t *testing.T, path Path, senders int, theirs, own Line) (*Network, *Host, *sink) {
	n, s := New(1, path), &sink{t: t, next: map[*Link]uint32{}}
	reader := n.NewHost(own)
	reader.Start(s)
	for range senders {
		sender := n.NewHost(theirs)
		sender.Start(flood{map[*Link]uint32{}})
		n.Join(sender, reader, 0)
	}
	return n, reader, s
}

func TestWhatLimitsALink(t *testing.T) {
	cubic := FieldPath
	cubic.Cubic = true
	for _, test := range []struct {
		name        string
		path        Path
		senders     int
		theirs, own Line
		want        float64
	}{
		{"the uplink", FieldPath, 1, PhoneLine, FieldLine, PhoneLine.Up},
		{"a shared downlink", FieldPath, 20, FieldLine, PhoneLine, PhoneLine.Down},
		{"loss, under CUBIC", cubic, 1, FieldLine, FieldLine, cubic.StreamRate()},
		{"not loss, under BBR", FieldPath, 1, Line{Up: 2e6}, FieldLine, 2e6},
	} {
		n, _, s := star(t, test.path, test.senders, test.theirs, test.own)
		n.Run(time.Minute)
		if share := float64(s.bytes) / 60 / test.want; share < 0.7 || share > 1.1 {
			t.Errorf("%s: the rate is %.2f of what it should be", test.name, share)
		}
	}
}

func TestAHostThatDoesNotReadHoldsItsPeerBack(t *testing.T) {
	for _, stall := range []func(*Host){(*Host).Pause, func(h *Host) { h.Work(10 * time.Second) }} {
		n, reader, s := star(t, FieldPath, 1, FieldLine, FieldLine)
		n.Run(time.Second)
		stall(reader)
		read, arrived := s.bytes, reader.BytesIn
		n.Run(9 * time.Second)
		if s.bytes != read || reader.BytesIn-arrived > receiveBuffer*5/4 {
			t.Errorf("it read %d bytes, and %d arrived", s.bytes-read, reader.BytesIn-arrived)
		}
		reader.Resume()
		n.Run(5 * time.Second)
		if s.bytes < read+3*receiveBuffer {
			t.Errorf("afterwards it read only %d bytes", s.bytes-read)
		}
	}
}

func TestLinksComeBackAfterAPartition(t *testing.T) {
	n, reader, s := star(t, FieldPath, 3, PhoneLine, FieldLine)
	n.Run(time.Second)
	n.Partition(func(h *Host) int { return len(h.Peers()) })
	n.Run(DeadAfter + time.Second)
	if s.closed != 3 || len(reader.Links()) != 0 {
		t.Errorf("%d links closed", s.closed)
	}
	n.Heal()
	n.Part(reader, reader.Peers()[0])
	n.Run(redialEvery)
	if len(reader.Links()) != 2 {
		t.Errorf("%d links came back", len(reader.Links()))
	}
}
