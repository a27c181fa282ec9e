package reshape

import "bytes"

// A piece is some neighbouring segments of a function, which become a function of their own.
type piece struct {
	*function
	from, to int
}

// cut divides a function into pieces of about mostBytes at the most.
func (f *function) cut(mostBytes int) (pieces []piece) {
	from, size := 0, 0
	for i, s := range f.segments {
		if i > from && size+s.size > mostBytes {
			pieces = append(pieces, piece{f, from, i})
			from, size = i, 0
		}
		size += s.size
	}
	return append(pieces, piece{f, from, len(f.segments)})
}

// A Go function returns 0 or 1. A piece may instead return goesOn plus a pc that lies in
// another piece. It then leaves its registers in globals, from which every piece starts.
const goesOn = 2

// body is the piece as a function. Its shape is that of a [function], but a jump forwards within the piece
// is a plain branch. Unless the piece is the whole, a further block around the loop leads to other pieces.
func (p piece) body(spills spills) (w writer) {
	isWhole := p.to-p.from == len(p.segments)
	w.put(p.declarations...)
	w.put(loadSP...)
	w.put(opBlock, typeNone)
	if isWhole {
		p.writeLoop(&w, 1)
		w.put(opUnreachable)
	} else {
		globals := spills.assign(p.registers)
		for i, global := range globals {
			w.instruction(opGlobalGet, global)
			w.instruction(opLocalSet, firstRegister+i)
		}
		w.put(opBlock, typeNone)
		p.writeLoop(&w, 2)
		w.constant(p.pcOf(p.to))
		w.put(opLocalSet, localPC, opEnd)
		for i, global := range globals {
			w.instruction(opLocalGet, firstRegister+i)
			w.instruction(opGlobalSet, global)
		}
		w.put(opLocalGet, localPC, opI32Const, goesOn, opI32Add, opReturn)
	}
	w.put(opEnd, opI32Const, 1, opEnd)
	return w
}

// writeLoop writes the loop with the segments. It lies within so many blocks, of which the outermost unwinds.
func (p piece) writeLoop(w *writer, blocksAround int) {
	w.put(opLoop, typeNone)
	w.put(bytes.Repeat([]byte{opBlock, typeNone}, p.to-p.from)...)
	firstPC, endPC := p.pcOf(p.from), p.pcOf(p.to)
	w.put(opLocalGet, localPC)
	if firstPC > 0 {
		w.constant(firstPC)
		w.put(opI32Sub)
	}
	w.instruction(opBrTable, endPC-firstPC-1)
	for _, segment := range p.segmentAt[firstPC:endPC] {
		w.number(segment - p.from)
	}
	w.put(opEnd)
	for at := p.from; at < p.to; at++ {
		for _, e := range p.segments[at].exits {
			w.put(e.before...)
			loop := e.depth + p.to - 1 - at
			if e.pc == unwinds {
				w.instruction(e.opcode, loop+blocksAround)
				continue
			}
			target := p.segmentAt[e.pc]
			if at < target && target < p.to {
				w.instruction(opBr, e.depth+target-1-at)
				continue
			}
			w.constant(e.pc)
			w.put(opLocalSet, localPC)
			if p.from <= target && target <= at {
				w.instruction(opBr, loop)
			} else {
				w.instruction(opBr, loop+1)
			}
		}
		w.put(p.segments[at].rest...)
		w.put(opEnd)
	}
}

// dispatcher is the body that takes the place of a function which has been cut. The pieces are the functions from firstIndex on.
func dispatcher(pieces []piece, firstIndex int) (w writer) {
	const noLocals = 0
	w.put(noLocals, opLoop, typeI32)
	w.callPiece(pieces, firstIndex)
	w.put(opLocalTee, localPC, opI32Const, goesOn, opI32LtU)
	w.put(opIf, typeNone, opLocalGet, localPC, opReturn, opEnd)
	w.put(opLocalGet, localPC, opI32Const, goesOn, opI32Sub, opLocalSet, localPC)
	w.put(opBr, 0, opEnd, opEnd)
	return w
}

// callPiece calls the piece that pc lies in, which it finds by halving.
func (w *writer) callPiece(pieces []piece, firstIndex int) {
	w.put(opLocalGet, localPC)
	if len(pieces) == 1 {
		w.instruction(opCall, firstIndex)
		return
	}
	half := len(pieces) / 2
	w.constant(pieces[half].pcOf(pieces[half].from))
	w.put(opI32LtU, opIf, typeI32)
	w.callPiece(pieces[:half], firstIndex)
	w.put(opElse)
	w.callPiece(pieces[half:], firstIndex+half)
	w.put(opEnd)
}

// spills is the index of the first of the globals through which pieces pass their registers.
// There are registersPerType for each of spillTypes.
type spills int

const registersPerType = 16

var spillTypes = []byte{typeI64, typeF32, typeF64}

// assign gives each of a function's registers a global.
func (s spills) assign(registers []byte) (globals []int) {
	for i, kind := range registers {
		earlier := bytes.Count(registers[:i], []byte{kind})
		if !bytes.Contains(spillTypes, []byte{kind}) || earlier == registersPerType {
			panic("a function has a register that is not known")
		}
		globals = append(globals, int(s)+registersPerType*bytes.IndexByte(spillTypes, kind)+earlier)
	}
	return globals
}

// spillGlobals declares the globals.
func spillGlobals() (declarations [][]byte) {
	const mutable = 1
	zeros := map[byte][]byte{typeI64: {opI64Const, 0}, typeF32: {opF32Const, 4: 0}, typeF64: {opF64Const, 8: 0}}
	for _, kind := range spillTypes {
		for range registersPerType {
			declarations = append(declarations, append(append([]byte{kind, mutable}, zeros[kind]...), opEnd))
		}
	}
	return declarations
}
