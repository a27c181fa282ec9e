package op

import (
	"bytes"
	"crypto/sha256"
	"reflect"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/core/limit"
)

var (
	emptyKey, nullSet = []Value{Text("")}, []Set{{Column: 1}}

	namedLives = Rows{
		{Verb: Update, Key: emptyKey, Sets: nullSet, Lives: MakeLives(7, OldLife)},
		{Verb: Insert, Key: emptyKey, Sets: nullSet},
		{Verb: Insert, Key: emptyKey, Sets: nullSet, Entry: Replace, Lives: MakeLives(7), OwnLife: 2},
	}
	anchoredOnAuthors = Rows{{Verb: Delete, Key: emptyKey, Sets: []Set{}, Anchors: []Anchor{AnchorOn(7, 5), AnchorOn(9, limit.Time)}}}
	settling          = Rows{
		{Verb: Update, Key: emptyKey, Sets: nullSet, Lives: MakeLives(7), Saved: []Set{{Column: 2, Value: Int(40)}}},
		{Verb: Update, Key: emptyKey, Sets: nullSet, Settles: 9},
		{Verb: Insert, Key: emptyKey, Sets: nullSet, Settles: 7},
	}
)

// name is a small one by hand.
func name(n byte) string { return string([]byte{7: n}) }

func names(count int) (spelt string) {
	for n := range count {
		spelt += name(byte(n))
	}
	return spelt
}

// keyAndSet is the encoding of no references, emptyKey and nullSet.
const keyAndSet = "\x00" + "\x01\x03" + "\x01\x02\x00"

// updateWith is an update with the encoding of its flags and the fields that those announce.
func updateWith(extras string) byHand { return byHand{body: "\x01\x01\x05\x00" + extras + keyAndSet} }

func TestLivesAndSettlementsAreEncodedAsDocumented(t *testing.T) {
	for _, c := range []struct {
		rows  Rows
		spelt string
	}{
		{namedLives, "\x05\x00\x08\x04" + name(0) + name(7) + keyAndSet + "\x00" + keyAndSet + "\x04\x00\x0a\x03\x01" + name(7) + "\x00" + keyAndSet},
		{settling, "\x05\x00\x18\x02" + name(7) + "\x01\x04\x01\x50" + keyAndSet + "\x05\x00\x20" + name(9) + keyAndSet + "\x04\x00\x20" + name(7) + keyAndSet},
	} {
		want := byHand{body: "\x01\x03" + c.spelt}.bytes()
		if got := signed(c.rows).Encode(); !bytes.Equal(got, want) {
			t.Errorf("\n got %x\nwant %x", got, want)
		}
		if o := must(Parse(want)); !reflect.DeepEqual(o.Body, c.rows) {
			t.Errorf("parsed as %+v", o.Body)
		}
	}
	must(Parse(updateWith("\x08\x80\x02" + names(limit.Lives)).bytes()))
}

func TestALifeIsNamedAsDocumented(t *testing.T) {
	want := sha256.Sum256([]byte("tidewatch life\x00" + raw(early) + "\x00\x00\x01\x02"))
	if got := MakeLives(LifeOf(early, 258)); string(got) != string(want[:8]) {
		t.Errorf("got %x, want %x", got, want[:8])
	}
}

// top is 2^63 plus a small number, by hand.
func top(n byte) string { return string([]byte{0x80 + n}) + strings.Repeat("\x80", 8) + "\x01" }

func TestAnchorsOnAuthorsAreEncodedAsDocumented(t *testing.T) {
	want := byHand{body: "\x01\x01\x02" + top(0) + "\x02" + top(5) + name(7) + strings.Repeat("\xff", 9) + "\x01" + name(9) + "\x01\x03\x00"}.bytes()
	if got := signed(anchoredOnAuthors).Encode(); !bytes.Equal(got, want) {
		t.Errorf("\n got %x\nwant %x", got, want)
	}
	if o := must(Parse(want)); !reflect.DeepEqual(o.Body, anchoredOnAuthors) {
		t.Errorf("parsed as %+v", o.Body)
	}
}
