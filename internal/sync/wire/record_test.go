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
		distance := uint32(300)
		for range 390 {
			distance += 1 + uint32(3*random.ExpFloat64())
			records[i].Near = append(records[i].Near, distance)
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

// readBitByBit is the gamma code as docs/protocol.md gives it.
func readBitByBit(code []byte, count int) (distances []uint32, ok bool) {
	at, distance := 0, uint32(0)
	bit := func() uint32 {
		if at++; at > 8*len(code) {
			return 1
		}
		return uint32(code[(at-1)/8] >> ((at - 1) % 8) & 1)
	}
	for range count {
		zeros := 0
		for bit() == 0 {
			zeros++
		}
		distance += 1 << min(zeros, 20)
		for place := range min(zeros, 20) {
			distance += bit() << place
		}
		if at > 8*len(code) || distance > MaxDistance {
			return nil, false
		}
		distances = append(distances, distance)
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
		r := codec.NewReader(codec.AppendBytes(codec.AppendInt(nil, count), code))
		got := readDistances(&r, nil, limit.Parents)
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
