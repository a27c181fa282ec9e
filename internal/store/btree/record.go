package btree

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A record is a header and then the bytes of each field. The header has its own length and then a
// serial type for each field, all as varints. Types 1 to 6 are integers of growing width.
const (
	serialNull  = 0
	serialInt64 = 6
	serialReal  = 7
	serialZero  = 8
	serialOne   = 9
	serialBlob  = 12 // plus twice the length
	serialText  = 13 // plus twice the length
)

var (
	numberBytes   = [serialBlob]uint8{1: 1, 2: 2, 3: 3, 4: 4, 5: 6, serialInt64: 8, serialReal: 8}
	serialByBytes = [...]uint8{1: 1, 2: 2, 3: 3, 4: 4, 5: 5, 6: 5, 7: serialInt64, 8: serialInt64}
)

func fieldBytes(serial uint64) int {
	if serial < serialBlob {
		return int(numberBytes[serial])
	}
	return int(serial-serialBlob) / 2
}

// A Field says where one field of a tree's records comes from.
type Field struct {
	// Column is the field's place among a row's values. It is negative if the field is always NULL.
	Column int
	// IsReal says that the column has REAL affinity, so that a whole number is stored as an integer.
	IsReal bool
}

// stored gives the field's serial type in a row, and either its number or its bytes.
func (f Field) stored(row []op.Value) (serial, number uint64, text string) {
	if f.Column < 0 {
		return serialNull, 0, ""
	}
	switch v := &row[f.Column]; v.Type() {
	case op.TypeText:
		return serialText + 2*uint64(len(v.Text())), 0, v.Text()
	case op.TypeBlob:
		return serialBlob + 2*uint64(len(v.Text())), 0, v.Text()
	case op.TypeInt:
		return serialOfInt(v.Int()), uint64(v.Int()), ""
	case op.TypeReal:
		const mostInSixBytes = 1 << 47
		if x := v.Real(); f.IsReal && x == math.Trunc(x) && -mostInSixBytes <= x && x < mostInSixBytes {
			return serialOfInt(int64(x)), uint64(int64(x)), ""
		}
		return serialReal, math.Float64bits(v.Real()), ""
	}
	return serialNull, 0, ""
}

func serialOfInt(i int64) uint64 {
	if uint64(i) <= 1 {
		return serialZero + uint64(i)
	}
	return uint64(serialByBytes[bits.Len64(uint64(i^i>>63))/8+1])
}

// measureRecord gives the lengths of a row's record and of its header. SQLite never makes a shorter record.
func measureRecord(fields []Field, row []op.Value) (record, header int) {
	body := 0
	for _, f := range fields {
		serial, _, _ := f.stored(row)
		header += varintBytes(serial)
		body += fieldBytes(serial)
	}
	header += varintBytes(uint64(header + 1))
	return header + body, header
}

func appendRecord(b []byte, header int, fields []Field, row []op.Value) []byte {
	from := len(b)
	b = append(b, make([]byte, header)...)
	at := len(appendVarint(b[:from], uint64(header)))
	for _, f := range fields {
		serial, number, text := f.stored(row)
		at = len(appendVarint(b[:at], serial))
		if serial >= serialBlob {
			b = append(b, text...)
			continue
		}
		for i := fieldBytes(serial) - 1; i >= 0; i-- {
			b = append(b, byte(number>>(8*i)))
		}
	}
	return b
}

// undecided is what compareRecords gives if the order depends on bytes that it lacks.
const undecided = 2

// compareRecords orders two records by their first fields, as the collation BINARY does. The result is -1, 0, 1 or
// undecided. The second record is whole, and the first may be only the part that is on its page.
func compareRecords(a, b []byte, fields int) int {
	aHeader, aAt := lengthAt(a, 0)
	bHeader, bAt := lengthAt(b, 0)
	aFrom, bFrom := int(aHeader), int(bHeader)
	if aFrom > len(a) {
		return undecided
	}
	for range fields {
		var aSerial, bSerial uint64
		aSerial, aAt = lengthAt(a, aAt)
		bSerial, bAt = lengthAt(b, bAt)
		aTo, bTo := aFrom+fieldBytes(aSerial), bFrom+fieldBytes(bSerial)
		if aTo > len(a) {
			return undecided
		}
		var order int
		if areStringsAlike := min(aSerial, bSerial) >= serialBlob && (aSerial^bSerial)&1 == 0; areStringsAlike {
			order = bytes.Compare(a[aFrom:aTo], b[bFrom:bTo])
		} else {
			order = compareUnlike(aSerial, bSerial, a[aFrom:aTo], b[bFrom:bTo])
		}
		if order != 0 {
			return order
		}
		aFrom, bFrom = aTo, bTo
	}
	return 0
}

// The classes of values, in their order.
const (
	classNull = iota
	classNumber
	classText
	classBlob
)

func classOf(serial uint64) int {
	switch {
	case serial == serialNull:
		return classNull
	case serial < serialBlob:
		return classNumber
	case serial%2 == serialText%2:
		return classText
	}
	return classBlob
}

// compareUnlike orders two fields that are not both TEXT or both BLOB.
func compareUnlike(aSerial, bSerial uint64, a, b []byte) int {
	switch aClass, bClass := classOf(aSerial), classOf(bSerial); {
	case aClass != classNumber || bClass != classNumber:
		return cmp.Compare(aClass, bClass)
	case aSerial == serialReal && bSerial == serialReal:
		return cmp.Compare(readReal(a), readReal(b))
	case aSerial == serialReal:
		return -compareIntAndReal(readInt(bSerial, b), readReal(a))
	case bSerial == serialReal:
		return compareIntAndReal(readInt(aSerial, a), readReal(b))
	}
	return cmp.Compare(readInt(aSerial, a), readInt(bSerial, b))
}

// compareIntAndReal is exact, though neither type holds all values of the other.
func compareIntAndReal(i int64, x float64) int {
	switch {
	case x >= 1<<63:
		return -1
	case x < -1<<63:
		return 1
	}
	return cmp.Or(cmp.Compare(i, int64(x)), cmp.Compare(math.Trunc(x), x))
}

func readReal(b []byte) float64 { return math.Float64frombits(binary.BigEndian.Uint64(b)) }

func readInt(serial uint64, b []byte) int64 {
	if serial == serialZero || serial == serialOne {
		return int64(serial - serialZero)
	}
	i := int64(int8(b[0]))
	for _, digit := range b[1:] {
		i = i<<8 | int64(digit)
	}
	return i
}

// SQLite's varints are big-endian. Each of the first eight bytes has seven bits, and the ninth has eight.
const longestVarint = 9

func varintBytes(v uint64) int { return min((bits.Len64(v|1)+6)/7, longestVarint) }

func appendVarint(b []byte, v uint64) []byte {
	width := varintBytes(v)
	last, leading := byte(v&0x7f), v>>7
	if width == longestVarint {
		last, leading = byte(v), v>>8
	}
	for i := width - 2; i >= 0; i-- {
		b = append(b, byte(leading>>(7*i))|0x80)
	}
	return append(b, last)
}

func readVarint(b []byte) (v uint64, width int) {
	for ; width < longestVarint-1; width++ {
		v = v<<7 | uint64(b[width]&0x7f)
		if b[width] < 0x80 {
			return v, width + 1
		}
	}
	return v<<8 | uint64(b[width]), longestVarint
}

// lengthAt reads a varint that is a length or a serial type, and says where it ends. Nearly all have one byte.
func lengthAt(b []byte, at int) (v uint64, end int) {
	for ; b[at] >= 0x80; at++ {
		v = (v | uint64(b[at]&0x7f)) << 7
	}
	return v | uint64(b[at]), at + 1
}
