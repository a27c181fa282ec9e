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
	w := NewWriter(&file, op.ID{})
	if err := errors.Join(w.frame([]byte("\x00\x01\x00\x01\x05north\x02\x05south\x03\x06digest\x04\x03key\x05\x04east\x06\x05other")), w.w.Flush()); err != nil {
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
