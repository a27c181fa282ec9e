package opfile

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
)

func TestNotesAreReadBack(t *testing.T) {
	notes := Notes{FinalParts: []string{"", "north"}, ProvisionalParts: []string{"south"}, RestOf: "digest", BackupOf: "key", Lacked: []string{"east"}, MadeFor: "other"}
	var file bytes.Buffer
	if err := NewWriter(&file, op.ID{}).CloseWith(notes); err != nil {
		t.Fatal(err)
	}
	r := NewReader(&file)
	if _, err := r.Next(); !errors.Is(err, io.EOF) || !reflect.DeepEqual(r.Notes(), notes) {
		t.Errorf("got %+v and %v", r.Notes(), err)
	}
}

func TestAMalformedNoteIsRefused(t *testing.T) {
	for _, b := range []string{"\x01", "\x01\x02a", "\x01\x80", "\x07\x00", "\x01\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"} {
		if _, err := parseNotes([]byte(b)); !errors.Is(err, ErrMalformed) {
			t.Errorf("%q gives %v", b, err)
		}
	}
}
