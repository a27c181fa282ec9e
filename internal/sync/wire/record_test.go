package wire

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
)

// BenchmarkRecord times records that name 390 of the last two thousand entries.
func BenchmarkRecord(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	records, encoded := make([]Record, 512), make([][]byte, 512)
	for i := range records {
		distance := uint64(300)
		for range 390 {
			distance += 1 + uint64(3*random.ExpFloat64())
			records[i].Near = records[i].Near.AppendBits(distance, 1)
		}
		encoded[i] = records[i].Append(nil, 2)
	}
	b.Run("encode", func(b *testing.B) {
		var buffer []byte
		for i := 0; b.Loop(); i++ {
			buffer = records[i%len(records)].Append(buffer[:0], 2)
		}
	})
	b.Run("decode", func(b *testing.B) {
		var r Record
		for i := 0; b.Loop(); i++ {
			if err := r.Decode(encoded[i%len(encoded)], 2); err != nil {
				b.Fatal(err)
			}
		}
	})
}

// readBitByBit reads so many words as docs/protocol/sync.md gives them.
func readBitByBit(code []byte, words int) (distances []uint64, ok bool) {
	at, first := 0, uint64(0)
	nibble := func() uint64 {
		if at++; at > 2*len(code) {
			return 0
		}
		return uint64(code[(at-1)/2] >> ((at - 1) % 2 * 4) & 15)
	}
	// split reads a mask for each of some ranges, and returns the starts of the fourths that the masks name.
	split := func(starts []uint64, fourth uint64) (named []uint64) {
		for _, start := range starts {
			for mask := nibble(); mask != 0; mask, start = mask>>1, start+fourth {
				if mask&1 == 1 {
					named = append(named, start)
				}
			}
		}
		return named
	}
	for range words {
		if nibble() != 0 {
			at--
		} else {
			for place, digit := 0, uint64(8); place < 5 && digit >= 8; place++ {
				digit = nibble()
				first += 64 * (digit % 8) << (3 * place)
			}
		}
		before := len(distances)
		distances = append(distances, split(split(split([]uint64{first}, 16), 4), 1)...)
		if at > 2*len(code) || len(distances) == before || distances[0] == 0 || distances[len(distances)-1] > MaxDistance || len(distances) > limit.Parents {
			return nil, false
		}
		first += 64
	}
	return distances, true
}

func TestAnyCodeOfDistancesIsReadAsSpecified(t *testing.T) {
	random, accepted := rand.New(rand.NewPCG(3, 4)), 0
	for range 20_000 {
		code, sparseness := make([]byte, random.IntN(1<<random.IntN(14))), random.IntN(6)
		for i := range code {
			code[i] = 0xff
			for range sparseness {
				code[i] &= byte(random.Uint32())
			}
		}
		count := random.IntN(1<<random.IntN(11) + 1)
		r := codec.NewReader(append(codec.AppendInt(nil, count), code...))
		got := readDistances(&r, nil, limit.Parents).AppendTo(nil)
		want, ok := readBitByBit(code, count)
		if ok != (r.Err() == nil) || !slices.Equal(got, want) {
			t.Fatalf("%d distances in %x are read as %v, %v; want %v, %v", count, code, got, r.Err(), want, ok)
		}
		accepted += len(want)
	}
	if accepted == 0 {
		t.Error("no code was well formed")
	}
}
