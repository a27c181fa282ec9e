package op

import (
	"crypto/ed25519"
	"fmt"
	"sync"
	"testing"
)

// crowd is one operation by each of 40,000 keys.
var crowd = sync.OnceValue(func() []*Op {
	ops := make([]*Op, 40_000)
	for i := range ops {
		signer := NewSigner([32]byte{byte(i), byte(i >> 8)})
		draft := Draft{DB: ID{1}, Seq: 1, Depth: 2, Uses: []GrantRef{{Op: ID{1}}}, Body: Merge{}}
		ops[i] = must(signer.Sign(draft)).Op()
	}
	return ops
})

// BenchmarkStandardLibrary is the plain check to which the others are compared.
func BenchmarkStandardLibrary(b *testing.B) {
	o := crowd()[0]
	for b.Loop() {
		ed25519.Verify(o.Author[:], message(o.ID), o.Sig[:])
	}
}

// BenchmarkCrowd times one signature, in batches, when 40,000 keys take turns.
func BenchmarkCrowd(b *testing.B) {
	for _, keys := range []int{1000, 40_000} {
		ops, next := crowd()[:keys], 0
		for range len(crowd()) / keys {
			VerifyAll(ops)
		}
		for _, size := range []int{1, 8, 40, 100, 125, 200, 250, 500, 1000, 2000} {
			if size > keys {
				break
			}
			b.Run(fmt.Sprintf("keys=%d/batch=%d", keys, size), func(b *testing.B) {
				b.ReportAllocs()
				for done := 0; done < b.N; done += size {
					next = (next/size + 1) * size % len(ops)
					VerifyAll(ops[next : next+size])
				}
			})
		}
	}
}
