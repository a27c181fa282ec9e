// Package codec reads and writes the primitives that every encoding here is
// made of. It accepts one spelling of each value, and allocates nothing.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
)

// ErrMalformed marks bytes that are not the canonical encoding of anything.
var ErrMalformed = errors.New("malformed")

// A Reader consumes a byte slice. After its first failure every read returns
// zero, so a decoder may check once, at the end.
type Reader struct {
	buf []byte
	at  int // how much of buf has been read. To reslice would store a pointer, for each of millions of numbers a second
	err error
}

// NewReader reads from b. The slices it returns alias b.
func NewReader(b []byte) Reader { return Reader{buf: b} }

// Len is the number of unread bytes. It is zero after a failure.
func (r *Reader) Len() int { return len(r.buf) - r.at }

// Err is the first failure, if any.
func (r *Reader) Err() error { return r.err }

// Failf records a failure, unless there already is one.
func (r *Reader) Failf(format string, args ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, args...))
	}
	r.buf, r.at = nil, 0
}

// Finish is Err, but also fails if bytes are left over.
func (r *Reader) Finish() error {
	if r.Len() > 0 {
		r.Failf("%d trailing bytes", r.Len())
	}
	return r.err
}

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if uint(r.at) >= uint(len(r.buf)) {
		r.Failf("truncated")
		return 0
	}
	r.at++
	return r.buf[r.at-1]
}

// Take reads n bytes, or fails and returns nil.
func (r *Reader) Take(n int) []byte {
	if n > r.Len() {
		r.Failf("truncated")
		return nil
	}
	r.at += n
	return r.buf[r.at-n : r.at : r.at]
}

// Fill reads len(dst) bytes into dst.
func (r *Reader) Fill(dst []byte) { copy(dst, r.Take(len(dst))) }

// Uint64 reads eight little-endian bytes.
func (r *Reader) Uint64() uint64 { return r.LittleEndian(8) }

// LittleEndian reads a number of up to eight bytes.
func (r *Reader) LittleEndian(size int) uint64 {
	if r.Len() < 8 {
		var padded [8]byte
		r.Fill(padded[:size])
		return binary.LittleEndian.Uint64(padded[:])
	}
	word := binary.LittleEndian.Uint64(r.buf[r.at:])
	r.at += size
	return word & (1<<(8*uint(size)) - 1)
}

// Uvarint reads an LEB128 number in its shortest form.
func (r *Reader) Uvarint() uint64 { return r.AtMost(math.MaxUint64, "") }

// Varint reads a zigzag-encoded signed number.
func (r *Reader) Varint() int64 {
	u := r.Uvarint()
	return int64(u>>1) ^ -int64(u&1)
}

// AtMost reads a Uvarint that may not exceed most. What names it in the error.
func (r *Reader) AtMost(most uint64, what string) uint64 {
	if at := r.at; uint(at) < uint(len(r.buf)) && uint64(r.buf[at]) <= min(most, 0x7f) {
		r.at++
		return uint64(r.buf[at])
	}
	return r.longAtMost(most, what)
}

// longAtMost takes a number of up to eight bytes as one word, since the processor cannot predict its length.
func (r *Reader) longAtMost(most uint64, what string) uint64 {
	const continues = 0x80808080_80808080
	unread := r.buf[r.at:]
	var v, lasts uint64
	var size int
	if len(unread) >= 8 {
		v = binary.LittleEndian.Uint64(unread)
		lasts = continues &^ v
	}
	if lasts != 0 {
		spelt := lasts ^ (lasts - 1) // the bits of the number's bytes
		size, v = int(spelt&(continues>>7)*(continues>>7)>>56), v&spelt&^continues
		v = v&0x007f007f_007f007f | v&0x7f007f00_7f007f00>>1
		v = v&0x00003fff_00003fff | v&0x3fff0000_3fff0000>>2
		v = v&0x00000000_0fffffff | v&0x0fffffff_00000000>>4
	} else {
		v, size = binary.Uvarint(unread)
	}
	if size <= 0 || size > 1 && unread[size-1] == 0 {
		r.Failf("bad varint")
		return 0
	}
	if r.at += size; v > most {
		r.Failf("%s is %d, above the limit of %d", what, v, most)
		return 0
	}
	return v
}

// Count reads the length of a list of at most most items, of at least size
// bytes each. The bytes must be there, so the result is safe to allocate for.
func (r *Reader) Count(most, size int, what string) int {
	n := int(r.AtMost(uint64(most), what))
	if n*size > r.Len() {
		r.Failf("truncated %s", what)
		return 0
	}
	return n
}

// Bytes reads a length and then that many bytes.
func (r *Reader) Bytes(most int, what string) []byte { return r.Take(r.Count(most, 1, what)) }

// AppendInt appends a non-negative n as Uvarint reads it.
func AppendInt[T ~int | ~int64 | ~uint32 | ~uint64](b []byte, n T) []byte {
	return binary.AppendUvarint(b, uint64(n))
}

// AppendBytes appends s as Bytes reads it.
func AppendBytes[T ~string | ~[]byte](b []byte, s T) []byte {
	return append(AppendInt(b, len(s)), s...)
}
