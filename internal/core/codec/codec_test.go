package codec

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestRoundTrip(t *testing.T) {
	for _, n := range []int64{0, 1, -1, 127, 128, -64, -65, 1 << 32, math.MaxInt64, math.MinInt64} {
		b := AppendInt(nil, uint64(n))
		b = binary.AppendVarint(b, n)
		b = binary.LittleEndian.AppendUint64(b, uint64(n))
		b = append(AppendBytes(b, "tide"), 7)
		r := NewReader(b)
		if r.Uvarint() != uint64(n) || r.Varint() != n || r.Uint64() != uint64(n) ||
			string(r.Bytes(4, "a word")) != "tide" || r.Byte() != 7 || r.Finish() != nil {
			t.Errorf("%d came back wrong: %v", n, r.Err())
		}
	}
}

func TestRefusals(t *testing.T) {
	uvarint := func(r *Reader) { r.Uvarint() }
	for name, test := range map[string]struct {
		input string
		read  func(*Reader)
	}{
		"no varint":             {"", uvarint},
		"an unfinished varint":  {"\x80", uvarint},
		"a padded zero":         {"\x80\x00", uvarint},
		"a padded varint":       {"\xff\x80\x00", uvarint},
		"65 bits":               {strings.Repeat("\xff", 9) + "\x02", uvarint},
		"no byte":               {"", func(r *Reader) { r.Byte() }},
		"seven bytes of eight":  {"1234567", func(r *Reader) { r.Uint64() }},
		"above the limit":       {"\x05", func(r *Reader) { r.AtMost(4, "it") }},
		"items that are absent": {"\x02123", func(r *Reader) { r.Count(9, 2, "it") }},
		"too many bytes":        {"\x03123", func(r *Reader) { r.Bytes(2, "it") }},
		"bytes left over":       {"1", func(r *Reader) { _ = r.Finish() }},
	} {
		r := NewReader([]byte(test.input))
		test.read(&r)
		first := r.Err()
		if !errors.Is(first, ErrMalformed) {
			t.Errorf("%s: got %v", name, first)
		}
		if r.Len() != 0 || r.Byte() != 0 || r.Uvarint() != 0 || r.Take(1) != nil || !errors.Is(r.Finish(), first) {
			t.Errorf("%s: the failure did not stick", name)
		}
	}
}

func TestAppendingToATakeLeavesTheInputAlone(t *testing.T) {
	r := NewReader([]byte("ab"))
	_ = append(r.Take(1), 'x')
	if r.Byte() != 'b' {
		t.Error("overwritten")
	}
}

// FuzzReader holds that whatever is read has no other spelling.
func FuzzReader(f *testing.F) {
	f.Add([]byte("\x81\x01\x03\x02hi"))
	f.Fuzz(func(t *testing.T, input []byte) {
		r := NewReader(input)
		again := AppendInt(nil, r.Uvarint())
		again = binary.AppendVarint(again, r.Varint())
		again = AppendBytes(again, r.Bytes(300, "bytes"))
		if r.Finish() == nil && !bytes.Equal(again, input) {
			t.Errorf("%x reads as %x does", input, again)
		}
	})
}

// A number is read as one word if eight bytes are left, and otherwise a byte at a time.
func TestANumberReadsAlikeWhateverFollowsIt(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 100_000 {
		input := make([]byte, random.IntN(13))
		for i := range input {
			input[i] = []byte{0, 1, 0x7f, 0x80, 0x80, 0xff, byte(random.Uint32()), 0x80 | byte(random.Uint32())}[random.IntN(8)]
		}
		want, size := binary.Uvarint(input)
		most := random.Uint64() >> random.IntN(64)
		isGood := size > 0 && size == len(AppendInt(nil, want)) && want <= most
		r := NewReader(input)
		if got := r.AtMost(most, "it"); isGood != (r.Err() == nil) || isGood && (got != want || r.Len() != len(input)-size) {
			t.Fatalf("%x with a limit of %d gave %d, %v, and left %d bytes", input, most, got, r.Err(), r.Len())
		}
	}
}
