package wire

import (
	"reflect"
	"slices"
	"testing"
)

// What follows the greeting may be anything, so the greeting must come out before the rest is read.
func TestAnotherVersionsGreetingIsRead(t *testing.T) {
	fields := slices.Concat([]byte{Version + 1, 3}, make([]byte, 32), []byte("later fields"))
	frame := slices.Concat([]byte{tagHello, byte(len(fields))}, fields, []byte{255})
	var read []Message
	for m := range new(Decoder).Messages(frame) {
		read = append(read, m)
	}
	if want := []Message{&Hello{Version: Version + 1, Rules: 3}, nil}; !reflect.DeepEqual(read, want) {
		t.Errorf("got %+v, want %+v", read, want)
	}
}
