package op

import (
	"bytes"
	"reflect"
	"testing"
)

var bonded = Rows{
	{Verb: Update, Key: emptyKey, Sets: []Set{}, Lives: MakeLives(7), Tie: &Tie{Columns: []int{1, 3}, Yielding: MakeLives(9)}},
	{Verb: Update, Key: emptyKey, Sets: []Set{}, Lives: MakeLives(7), Tie: &Tie{Columns: []int{1}, Yielding: MakeLives(9), Binds: true}},
	{Verb: Insert, Key: emptyKey, Sets: nullSet, Entry: Again, Partings: MakePartings(Parting{9, 1}, Parting{7, 2})},
}

// tieWith is the encoding of a tie that names one life, given its own fields.
func tieWith(fields string) string { return "\x05\x00\x48\x02" + name(7) + fields + "\x00\x01\x03\x00" }

// insertWith is the encoding of an insert, given its flags and all that comes between those and its references.
func insertWith(extras string) string { return "\x04\x00" + extras + keyAndSet }

func TestTiesAndPartingsAreEncodedAsDocumented(t *testing.T) {
	partings := insertWith("\x81\x01\x02" + name(7) + name(2) + name(9) + name(1) + "\x00")
	want := byHand{body: "\x01\x03" + tieWith("\x04\x01\x03\x01"+name(9)) + tieWith("\x03\x01\x01"+name(9)) + partings}.bytes()
	if got := signed(bonded).Encode(); !bytes.Equal(got, want) {
		t.Errorf("\n got %x\nwant %x", got, want)
	}
	if o := must(Parse(want)); !reflect.DeepEqual(o.Body, bonded) {
		t.Errorf("parsed as %+v", o.Body)
	}
}

func malformedBonds() (samples []sample) {
	for _, c := range [][2]string{
		{"a tie with columns in which no life yields", tieWith("\x02\x01\x00")},
		{"a tie without columns", tieWith("\x01\x01" + name(9))},
		{"a tie whose columns are out of order", tieWith("\x04\x03\x01\x01" + name(9))},
		{"a tie that sets a column", "\x05\x00\x48\x02" + name(7) + "\x02\x01\x01" + name(9) + keyAndSet},
		{"a tie that names no life", "\x05\x00\x40\x02\x01\x01" + name(9) + "\x00\x01\x03\x00"},
		{"partings in a first insert", insertWith("\x80\x01\x01" + name(7) + name(2))},
		{"an empty list of partings", insertWith("\x81\x01\x00\x00")},
		{"partings out of order", insertWith("\x81\x01\x02" + name(7) + name(2) + name(7) + name(1) + "\x00")},
	} {
		samples = append(samples, sample{c[0], byHand{body: "\x01\x01" + c[1]}.bytes()})
	}
	return samples
}
