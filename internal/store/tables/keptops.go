package tables

import (
	"unsafe"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/turn"
)

// keptOps has the operations that were read lately, for work that comes back to them row after row.
type keptOps struct {
	ops   map[Pos]*rowsOp
	bytes int // that ops takes, roughly
}

// read is the operation at a position, or nil after a failure.
func (k *keptOps) read(f *fold, p Pos) *rowsOp {
	const mostBytes, bytesPerOp, bytesPerChange = 64 << 20, 4 << 10, int(unsafe.Sizeof(op.RawChange{}))
	if o := k.ops[p]; o != nil {
		return o
	}
	o, err := read(f.log, f.view, p)
	if !f.db.ok(err) {
		return nil
	}
	if k.ops == nil || k.bytes > mostBytes {
		k.ops, k.bytes = map[Pos]*rowsOp{}, 0
	}
	k.ops[p], k.bytes = &o, k.bytes+bytesPerOp+o.bytes+len(o.rows)*bytesPerChange
	return &o
}

// readEach is fold.readEach, on one core.
func (k *keptOps) readEach(f *fold, positions []Pos, visit func(*rowsOp) bool) {
	for _, p := range positions {
		turn.Yield()
		if o := k.read(f, p); o == nil || !visit(o) {
			return
		}
	}
}
