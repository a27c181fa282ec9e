package reshape

import (
	"bytes"
	"errors"
	"slices"
)

// A function is the body of a Go function that has jumps or calls. The compiler writes it as
//
//	block                      ; left in order to return 1, which unwinds the goroutine's stack
//	  loop                     ; a jump sets the local pc, and comes here
//	    block … block          ; one for each segment
//	      br_table pc
//	    end  segment 0
//	    end  segment 1 …
//	  end
//	  unreachable
//	end
//	i32.const 1
//
// without the outer block or the loop if nothing branches there. Its one parameter is pc.
type function struct {
	declarations []byte // of its locals, as encoded
	registers    []byte // the type of each local from firstRegister on
	segmentAt    []int  // by pc; it ascends, and leaves no segment out
	segments     []segment
}

// The first locals are pc and a copy of the stack pointer, which is global 0.
const localPC, localSP, firstRegister = 0, 1, 2

var loadSP = []byte{opGlobalGet, 0, opLocalSet, localSP}

// A segment is the code from one place that a jump or a resumed goroutine can reach, to the next.
type segment struct {
	exits []exit
	rest  []byte // the code after the last exit
	size  int
}

// An exit is a branch out of a segment.
type exit struct {
	before []byte // the code since the last exit
	opcode byte   // opBr, or opBrIf if it unwinds
	depth  int    // how many of the segment's own blocks it is in
	pc     int    // where it jumps to, or unwinds
}

const unwinds = -1

var errShape = errors.New("a function has a shape that is not known")

// parseFunction returns nil for a function that has no segments.
func parseFunction(r reader) (*function, error) {
	f, body := new(function), r
	var locals []byte
	for range r.number() {
		count := r.number()
		locals = append(locals, bytes.Repeat(r.take(1), count)...)
	}
	f.declarations = body[:len(body)-len(r)]
	if !r.accept(loadSP...) {
		return nil, nil
	}
	var open []byte // the opcodes of the open blocks, outermost first
	for opcode := r[0]; r.accept(opBlock, typeNone) || r.accept(opLoop, typeNone); opcode = r[0] {
		open = append(open, opcode)
	}
	if !r.accept(opLocalGet, localPC, opBrTable) {
		return nil, nil
	}
	f.registers = locals[1:]
	last := -1
	for range r.number() + 1 {
		next := r.number()
		if next != last && next != last+1 {
			return nil, errShape
		}
		f.segmentAt, last = append(f.segmentAt, next), next
	}
	if !r.accept(opEnd) || last >= len(open) {
		return nil, errShape
	}
	for range last + 1 {
		open = open[:len(open)-1]
		s, err := parseSegment(&r, open)
		if err != nil {
			return nil, err
		}
		f.segments = append(f.segments, s)
	}
	if ending, isKnown := endings[string(open)]; !isKnown || !slices.Equal(r, ending) {
		return nil, errShape
	}
	return f, nil
}

// endings has the code after the last segment's end, by the blocks that the segment is in.
var endings = map[string]reader{
	"":                              {},
	string([]byte{opBlock}):         {opI32Const, 1, opEnd},
	string([]byte{opLoop}):          {opUnreachable, opEnd},
	string([]byte{opBlock, opLoop}): {opUnreachable, opEnd, opI32Const, 1, opEnd},
}

// parseSegment reads to the end of the innermost of the open blocks, or of the function.
func parseSegment(r *reader, open []byte) (s segment, _ error) {
	type instruction struct {
		opcode      byte
		operand, at int
	}
	var constant, assignment instruction // the two before the present one
	code, kept, depth := *r, 0, 0
	for {
		at := len(code) - len(*r)
		opcode, operand, err := r.instruction()
		switch {
		case err != nil:
			return s, err
		case opcode == opEnd && depth == 0:
			s.rest, s.size = code[kept:at], at
			return s, nil
		case opcode == opEnd:
			depth--
		case opcode == opBlock, opcode == opLoop, opcode == opIf:
			depth++
		case opcode != opBr && opcode != opBrIf, operand < depth:
		default:
			setsPC := constant.opcode == opI32Const && assignment.opcode == opLocalSet && assignment.operand == localPC
			switch target := len(open) - 1 - (operand - depth); {
			case target >= 0 && open[target] == opLoop && opcode == opBr && setsPC:
				s.exits = append(s.exits, exit{code[kept:constant.at], opcode, depth, constant.operand})
			case target == 0 && open[target] == opBlock:
				s.exits = append(s.exits, exit{code[kept:at], opcode, depth, unwinds})
			default:
				return s, errShape
			}
			kept = len(code) - len(*r)
		}
		constant, assignment = assignment, instruction{opcode, operand, at}
	}
}

// pcOf is the first pc of a segment, or the one after the last for len(f.segments).
func (f *function) pcOf(segment int) int {
	pc, _ := slices.BinarySearch(f.segmentAt, segment)
	return pc
}
