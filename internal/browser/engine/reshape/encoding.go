package reshape

import (
	"bytes"
	"encoding/binary"
	"fmt"
)

// These are the opcodes that this package reads or writes.
const (
	opUnreachable  = 0x00
	opBlock        = 0x02
	opLoop         = 0x03
	opIf           = 0x04
	opElse         = 0x05
	opEnd          = 0x0b
	opBr           = 0x0c
	opBrIf         = 0x0d
	opBrTable      = 0x0e
	opReturn       = 0x0f
	opCall         = 0x10
	opCallIndirect = 0x11
	opDrop         = 0x1a
	opSelect       = 0x1b
	opLocalGet     = 0x20
	opLocalSet     = 0x21
	opLocalTee     = 0x22
	opGlobalGet    = 0x23
	opGlobalSet    = 0x24
	opFirstLoad    = 0x28
	opLastStore    = 0x3e
	opMemorySize   = 0x3f
	opI32Const     = 0x41
	opI64Const     = 0x42
	opF32Const     = 0x43
	opF64Const     = 0x44
	opFirstNumeric = 0x45
	opI32LtU       = 0x49
	opI32Add       = 0x6a
	opI32Sub       = 0x6b
	opLastNumeric  = 0xc4
	opExtended     = 0xfc
)

// These are the types of values, and that of a block without one.
const typeI32, typeI64, typeF32, typeF64, typeNone = 0x7f, 0x7e, 0x7d, 0x7c, 0x40

// A reader is the unread part of a module. It panics at the end, since its input is the linker's own.
type reader []byte

func (r *reader) take(count int) []byte {
	taken := (*r)[:count:count]
	*r = (*r)[count:]
	return taken
}

func (r *reader) byte() byte { return r.take(1)[0] }

// number reads an integer in LEB128. A negative one is skipped properly, but its value is wrong.
func (r *reader) number() (n int) {
	for shift := 0; ; shift += 7 {
		b := r.byte()
		n |= int(b&0x7f) << shift
		if b < 0x80 {
			return n
		}
	}
}

// sized reads a length, and then so many bytes.
func (r *reader) sized() reader { return r.take(r.number()) }

// accept skips these bytes if they come next, and reports whether they did.
func (r *reader) accept(next ...byte) (found bool) {
	*r, found = bytes.CutPrefix(*r, next)
	return found
}

// instruction reads one that Go's compiler emits, other than br_table. Its operand is the first, if that is an integer.
func (r *reader) instruction() (opcode byte, operand int, _ error) {
	const memoryCopy, memoryFill = 10, 11 // after opExtended; the conversions come before these
	switch opcode = r.byte(); {
	case opcode < opBlock, opcode == opElse, opcode == opEnd, opcode == opReturn, opcode == opDrop, opcode == opSelect,
		opFirstNumeric <= opcode && opcode <= opLastNumeric:
	case opcode <= opIf, opcode == opBr, opcode == opBrIf, opcode == opCall,
		opLocalGet <= opcode && opcode <= opGlobalSet, opMemorySize <= opcode && opcode <= opI64Const:
		operand = r.number()
	case opcode == opCallIndirect, opFirstLoad <= opcode && opcode <= opLastStore:
		operand, _ = r.number(), r.number()
	case opcode == opF32Const:
		r.take(4)
	case opcode == opF64Const:
		r.take(8)
	case opcode == opExtended && (r.accept(memoryCopy, 0, 0) || r.accept(memoryFill, 0) || r.byte() < 8):
	default:
		return 0, 0, fmt.Errorf("unknown opcode %#x", opcode)
	}
	return opcode, operand, nil
}

// A writer is a part of a module that is being written.
type writer []byte

func (w *writer) put(b ...byte) { *w = append(*w, b...) }
func (w *writer) number(n int)  { *w = binary.AppendUvarint(*w, uint64(n)) }

func (w *writer) sized(b []byte) {
	w.number(len(b))
	w.put(b...)
}

func (w *writer) instruction(opcode byte, operand int) {
	w.put(opcode)
	w.number(operand)
}

// constant pushes an i32 that is not negative. Its encoding is signed, so the last byte holds only six bits.
func (w *writer) constant(n int) {
	w.put(opI32Const)
	for ; n >= 0x40; n >>= 7 {
		w.put(byte(n) | 0x80)
	}
	w.put(byte(n))
}
