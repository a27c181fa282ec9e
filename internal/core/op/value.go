package op

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"strconv"
	"strings"
	"unicode/utf8"
	"unsafe"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
)

// A Type is one of SQLite's storage classes.
type Type uint8

const (
	TypeNull Type = iota
	TypeInt
	TypeReal
	TypeText
	TypeBlob

	// tagHexText is TEXT of 64 lowercase hex digits, packed in 32 bytes. Rows
	// often hold keys.
	tagHexText = 5
	tagBits    = 3
)

func (t Type) String() string { return [...]string{"NULL", "INTEGER", "REAL", "TEXT", "BLOB"}[t] }

// A Value is one SQL value. The zero Value is NULL, and == compares values.
type Value struct {
	typ Type
	num uint64
	str string
}

// Int makes an INTEGER.
func Int(i int64) Value { return Value{typ: TypeInt, num: uint64(i)} }

// Real makes a REAL. Negative zero becomes zero, which SQL cannot tell it from.
func Real(f float64) Value {
	if f == 0 {
		f = 0
	}
	return Value{typ: TypeReal, num: math.Float64bits(f)}
}

// Text makes a TEXT.
func Text(s string) Value { return Value{typ: TypeText, str: s} }

// Blob makes a BLOB from a copy of b.
func Blob(b []byte) Value { return Value{typ: TypeBlob, str: string(b)} }

// Type says which accessor applies.
func (v Value) Type() Type { return v.typ }

// Int is the value of an INTEGER.
func (v Value) Int() int64 { return int64(v.num) }

// Real is the value of a REAL.
func (v Value) Real() float64 { return math.Float64frombits(v.num) }

// Text is the bytes of a TEXT or a BLOB.
func (v Value) Text() string { return v.str }

// Any is the value as nil, int64, float64, string or []byte.
func (v Value) Any() any {
	switch v.typ {
	case TypeInt:
		return v.Int()
	case TypeReal:
		return v.Real()
	case TypeText:
		return v.str
	case TypeBlob:
		return []byte(v.str)
	}
	return nil
}

// String spells the value for a message, with control characters escaped.
func (v Value) String() string {
	switch v.typ {
	case TypeNull:
		return "NULL"
	case TypeText:
		return strconv.Quote(v.str)
	case TypeBlob:
		return fmt.Sprintf("x'%x'", v.str)
	}
	return fmt.Sprint(v.Any())
}

// Storable says why an operation could not carry v, or returns nil.
func (v Value) Storable() error {
	switch {
	case v.typ == TypeReal && (math.IsNaN(v.Real()) || math.IsInf(v.Real(), 0)):
		return fmt.Errorf("a REAL must be finite, not %v", v.Real())
	case len(v.str) > limit.ValueBytes:
		return fmt.Errorf("%w: a value has %d bytes, and may have %d", ErrTooLarge, len(v.str), limit.ValueBytes)
	case v.typ == TypeText && !isText(v.str):
		return fmt.Errorf("TEXT must be UTF-8 without NUL; use a BLOB for other bytes")
	}
	return nil
}

func isText(s string) bool { return utf8.ValidString(s) && strings.IndexByte(s, 0) < 0 }

func isHexKey(s string) bool {
	if len(s) != 64 {
		return false
	}
	for i := range len(s) {
		if c := s[i]; (c < '0' || c > '9') && (c < 'a' || c > 'f') {
			return false
		}
	}
	return true
}

// AppendValue appends v's canonical, self-delimiting encoding.
func AppendValue(b []byte, v Value) []byte {
	switch {
	case v.typ == TypeNull:
		return append(b, byte(TypeNull))
	case v.typ == TypeInt:
		return binary.AppendVarint(append(b, byte(TypeInt)), v.Int())
	case v.typ == TypeReal:
		return binary.LittleEndian.AppendUint64(append(b, byte(TypeReal)), v.num)
	case v.typ == TypeText && isHexKey(v.str):
		b, _ = hex.AppendDecode(append(b, tagHexText), []byte(v.str))
		return b
	}
	return append(codec.AppendInt(b, len(v.str)<<tagBits|int(v.typ)), v.str...)
}

// ReadValue is the inverse of AppendValue, for storable values.
func ReadValue(r *codec.Reader) Value { return readValue(r, false) }

// stringOf is b as a string. If isFixed, b never changes, so the string can share its memory.
func stringOf(b []byte, isFixed bool) string {
	if isFixed && len(b) > 0 {
		return unsafe.String(&b[0], len(b))
	}
	return string(b)
}

// readValue is ReadValue. If isFixed, the bytes that r reads never change.
func readValue(r *codec.Reader, isFixed bool) Value {
	head := r.AtMost(limit.ValueBytes<<tagBits|(1<<tagBits-1), "a value's header")
	var v Value
	switch tag := Type(head & (1<<tagBits - 1)); {
	case tag == TypeText || tag == TypeBlob:
		v = Value{typ: tag, str: stringOf(r.Take(int(head>>tagBits)), isFixed)}
		if tag == TypeText && isHexKey(v.str) {
			r.Failf("64 hex digits must be packed")
		}
	case head == uint64(TypeNull):
	case head == uint64(TypeInt):
		v = Int(r.Varint())
	case head == uint64(TypeReal):
		bits := r.Uint64()
		v = Real(math.Float64frombits(bits))
		if v.num != bits {
			r.Failf("negative zero")
		}
	case head == tagHexText:
		v = Text(hex.EncodeToString(r.Take(32)))
	default:
		r.Failf("unknown value header %d", head)
	}
	if err := v.Storable(); err != nil {
		r.Failf("%v", err)
	}
	return v
}

// ReadValues appends to a list the values that are encoded end to end in b, which must be well formed.
func ReadValues(values []Value, b []byte) []Value {
	for r := codec.NewReader(b); r.Len() > 0; {
		values = append(values, ReadValue(&r))
	}
	return values
}
