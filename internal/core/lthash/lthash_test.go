package lthash

import (
	"crypto/aes"
	"crypto/sha256"
	"encoding/binary"
	"testing"
)

// slowAdd is the definition, one number and one cipher block at a time.
func slowAdd(s *Sum, e Element, sign uint16) {
	block, _ := aes.NewCipher(e[:])
	for n := range Size / aes.BlockSize {
		var in, out [aes.BlockSize]byte
		in[aes.BlockSize-1] = byte(n)
		block.Encrypt(out[:], in[:])
		for i := 0; i < aes.BlockSize; i += 2 {
			at := s[n*aes.BlockSize+i:]
			binary.LittleEndian.PutUint16(at, binary.LittleEndian.Uint16(at)+sign*binary.LittleEndian.Uint16(out[i:]))
		}
	}
}

func TestMatchesDefinition(t *testing.T) {
	var fast Accumulator
	var slow Sum
	for i := range 100 {
		e := sha256.Sum256([]byte{byte(i % 37)})
		if i%3 == 0 {
			fast.Remove(e)
			slowAdd(&slow, e, 0xffff)
		} else {
			fast.Add(e)
			slowAdd(&slow, e, 1)
		}
		if fast.Sum != slow {
			t.Fatalf("differs after %d steps", i+1)
		}
	}
}

func BenchmarkAdd(b *testing.B) {
	var a Accumulator
	var e Element
	b.ReportAllocs()
	for b.Loop() {
		e[0]++
		a.Add(e)
	}
}
