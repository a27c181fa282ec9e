package wire

import (
	"reflect"
	"slices"
	"testing"
)

func TestALaterBuildsFrameIsRead(t *testing.T) {
	fields := slices.Concat([]byte{Version, 3}, make([]byte, 32), []byte{5}, []byte("later fields"))
	frame := slices.Concat([]byte{tagHello, byte(len(fields))}, fields, []byte{255, 2, tagPing, tagPing, tagLevel})
	want := []Message{&Hello{Version: Version, Rules: 3, Features: 5}, &Extension{127, []byte{tagPing, tagPing}}, &Level{}}
	for got, err := range new(Decoder).Messages(frame) {
		if err != nil || !reflect.DeepEqual(got, want[0]) {
			t.Fatalf("got %+v (%v), want %+v", got, err, want[0])
		}
		want = want[1:]
	}
	if len(want) > 0 {
		t.Errorf("%d messages were not read", len(want))
	}
}
