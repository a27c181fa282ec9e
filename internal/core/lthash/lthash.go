// Package lthash hashes a multiset so that adding or removing one element
// takes constant time, and chosen collisions stay infeasible.
//
// It is LtHash16 (Lewi, Kim, Maykov and Weis, "Securing Update Propagation
// with Homomorphic Hashing", 2019): each element expands to 1,024 numbers of
// 16 bits, and these vectors are summed. Finding a collision means finding a
// short vector in a lattice. An XOR or a plain sum of 256-bit hashes would fall
// to linear algebra or to Wagner's attack.
package lthash

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"

	"tidewatch.example/tidewatch/internal/core/turn"
)

// Size is the length of a Sum in bytes.
const Size = 2048

// A Sum is the hash of a multiset: 1,024 little-endian 16-bit numbers. The zero
// Sum is that of the empty set.
type Sum [Size]byte

// An Element is the SHA-256 of a member of the set.
type Element = [sha256.Size]byte

// An Accumulator updates a Sum. It holds the scratch space for that, so it
// should be reused.
type Accumulator struct {
	Sum    Sum
	vector Sum
}

// Add puts e in the set.
func (a *Accumulator) Add(e Element) {
	a.expand(e)
	a.Sum.Add(&a.vector)
}

// Remove takes e out of the set.
func (a *Accumulator) Remove(e Element) {
	a.expand(e)
	a.Sum.subtract(&a.vector)
}

var zeros Sum

// expand sets the vector to the AES-256-CTR key stream of e, from counter zero.
func (a *Accumulator) expand(e Element) {
	turn.Yield()
	block, _ := aes.NewCipher(e[:]) // fails only on the key's length
	cipher.NewCTR(block, zeros[:aes.BlockSize]).XORKeyStream(a.vector[:], zeros[:])
}

// tops has the top bit of each of a word's four numbers. Handling these bits
// apart keeps carries from crossing into the next number.
const tops = 0x8000_8000_8000_8000

// Add makes s the hash of the union of its set and t's.
func (s *Sum) Add(t *Sum) {
	for i := 0; i < Size; i += 8 {
		x, y := binary.LittleEndian.Uint64(s[i:i+8]), binary.LittleEndian.Uint64(t[i:i+8])
		binary.LittleEndian.PutUint64(s[i:i+8], (x&^tops+y&^tops)^(x^y)&tops)
	}
}

func (s *Sum) subtract(t *Sum) {
	for i := 0; i < Size; i += 8 {
		x, y := binary.LittleEndian.Uint64(s[i:i+8]), binary.LittleEndian.Uint64(t[i:i+8])
		binary.LittleEndian.PutUint64(s[i:i+8], ((x|tops)-y&^tops)^(x^^y)&tops)
	}
}
