package liar

import (
	"testing"

	"tidewatch.example/tidewatch/check/wire"
)

type deaf struct{}

func (deaf) react(*link, byte, wire.Reader) {}

// The fields of this Unwanted, if they were read as messages, would ask for a list.
func TestAnAddedMessageIsPassedOverWhole(t *testing.T) {
	const tagUnwanted = 132
	l := &link{behaviour: deaf{}, received: received{counts: map[byte]int{}}}
	frame := &wire.Reader{Rest: wire.Buffer{tagUnwanted}.Bytes([]byte{tagOpen})}
	l.handle(frame)
	if len(frame.Rest) > 0 {
		t.Errorf("the bytes %v are left to be read as messages", frame.Rest)
	}
}
