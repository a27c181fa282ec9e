package transport

import (
	"bytes"
	"compress/flate"
	"errors"
	"testing"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
)

// askedToPack is a link on which the reader has asked for packing.
func askedToPack(t *testing.T) (sender, reader *replica, l *Link) {
	reader = start(t, Config{})
	sender = start(t, Config{Peers: reader.Addrs()})
	l = sender.await(reader.key)
	first := randomBytes(leastPackedBytes)
	l.SendBacklog(first)
	reader.expect(first)
	eventually(t, "the reader asks for packing", l.packer.isAsked.Load)
	return sender, reader, l
}

func TestABacklogIsPackedAndArrivesInOrder(t *testing.T) {
	t.Parallel()
	sender, reader, l := askedToPack(t)
	repeated := randomBytes(6000)
	send := func(frames ...[]byte) (sentBytes int) {
		_, before := l.Bytes()
		for _, frame := range frames {
			l.SendBacklog(frame)
		}
		for _, frame := range frames {
			reader.expect(frame)
		}
		eventually(t, "an empty queue", func() bool { return l.Queued() == 0 })
		_, after := l.Bytes()
		return int(after - before)
	}
	if sent := send(repeated, []byte("live"), repeated, repeated, repeated); sent > 2*len(repeated) {
		t.Errorf("four frames with the same %d bytes took %d", len(repeated), sent)
	}
	send(make([]byte, 100_000), randomBytes(40_000), repeated, randomBytes(limit.FrameBytes), randomBytes(mostPackedBytes), repeated)

	l.tick()
	l.tick()
	eventually(t, "the idle compressor is given back", func() bool { return sender.compressors.Load() == 0 })
	send(repeated, repeated)
	l.Close(nil)
	eventually(t, "the closed link's compressor is given back", func() bool { return sender.compressors.Load() == 0 })
}

func TestAPackedFrameThatLiesEndsTheLink(t *testing.T) {
	var zeros bytes.Buffer
	compressor, _ := flate.NewWriter(&zeros, flate.BestCompression)
	compressor.Write(make([]byte, 100_000))
	compressor.Flush()
	for name, m := range map[string]message{
		"it expands too far": {body: zeros.Bytes(), standsFor: 100_000},
		"it is too large":    {body: randomBytes(limit.FrameBytes), standsFor: mostPackedBytes + 1},
		"it ends too early":  {body: emptyBlock, standsFor: 10},
		"it is mostly empty": {body: append(bytes.Repeat(emptyBlock, 100_000), 1, 1, 0, 0xfe, 0xff, 7), standsFor: 1},
		"it is no DEFLATE":   {body: []byte{7, 7, 7, 7}, standsFor: 10},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sender, reader, l := askedToPack(t)
			back := reader.await(sender.key)
			l.send(m, false)
			eventually(t, "the reader ends the link", func() bool { return back.Err() != nil })
			if !errors.Is(back.Err(), codec.ErrMalformed) || len(reader.frames) > 0 {
				t.Errorf("the link ended with %v, after %d frames", back.Err(), len(reader.frames))
			}
		})
	}
}

func TestALinkIsNotHeldInTheMiddleOfAPackedFrame(t *testing.T) {
	t.Parallel()
	sender, reader, l := askedToPack(t)
	back := reader.await(sender.key)
	if back.pipe.socket == nil {
		t.Skip("links are not held on this system")
	}
	eventually(t, "a link old enough to hold", func() bool { reader.Hold(true, nil); return back.held })
	l.sendNote(packedNote(100_000))
	eventually(t, "the end of the hold", func() bool {
		reader.Collect(reader.Received)
		reader.Hold(true, nil)
		return !back.held
	})
}
