package btree

import (
	"encoding/binary"
	"math"
	"slices"
)

// split adds a cell to the page at the end of a path, which has no room for it. The last step says where it goes.
// The first cells move to a new page, and the parent gains a cell for that. Unlike SQLite's
// balancing, this reads no sibling, and leaves room for many more entries.
func (e *Editor) split(path []step, p *Page, cell []byte) error {
	for depth := len(path) - 1; ; depth-- {
		number, left, err := e.allocate()
		if err != nil {
			return err
		}
		e.Forget(path[depth].page)
		cell = e.divide(p, left, number, int(path[depth].child), cell)
		if depth == 0 {
			return e.deepen(p, cell)
		}
		parent := path[depth-1]
		e.Forget(parent.page)
		if p, err = e.Pager.Write(parent.page); err != nil || p.put(int(parent.child), cell, false) {
			return err
		}
	}
}

// deepen moves what is left of a root to a new page, since a root keeps its number. The root then has just one cell.
func (e *Editor) deepen(root *Page, cell []byte) error {
	number, right, err := e.allocate()
	if err != nil {
		return err
	}
	*right = *root
	root[0] &^= leafBit
	root.fill([][]byte{cell})
	root.setLong(lastChildAt, number)
	return nil
}

// divide shares the cells of a page, with one more as number i, between a new page on its left and itself.
// It returns the cell by which their parent points at the new page.
func (e *Editor) divide(right, left *Page, leftNumber uint32, i int, cell []byte) (divider []byte) {
	e.old, e.cells = *right, e.cells[:0]
	for j := range e.old.count() {
		e.cells = append(e.cells, e.old.cell(j))
	}
	e.cells = slices.Insert(e.cells, i, cell)
	cut := i // Entries that arrive in order then fill their pages.
	if i < len(e.cells)-1 {
		cut = evenCut(e.cells)
	}
	left[0] = right[0]
	right.fill(e.cells[cut:])
	last := e.cells[cut-1]
	divider = binary.BigEndian.AppendUint32(nil, leftNumber)
	if left[0] == tableLeaf {
		left.fill(e.cells[:cut])
		rowID, _, _, _ := parseCell(tableLeaf, last)
		return appendVarint(divider, uint64(rowID))
	}
	left.fill(e.cells[:cut-1]) // It keeps a cell, since none of these takes more than a quarter of a page.
	if left[0] == indexLeaf {
		return withChild(leftNumber, last)
	}
	left.setLong(lastChildAt, binary.BigEndian.Uint32(last))
	return append(divider, last[pageNumberBytes:]...)
}

// evenCut is how many of the first cells come nearest to half of all their bytes. It is neither none nor all.
func evenCut(cells [][]byte) (cut int) {
	excess := 0 // of the bytes after the cut over those before it
	for _, cell := range cells {
		excess += len(cell) + offsetBytes
	}
	least := math.MaxInt
	for i, cell := range cells[:len(cells)-1] {
		excess -= 2 * (len(cell) + offsetBytes)
		if difference := max(excess, -excess); difference < least {
			cut, least = i+1, difference
		}
	}
	return cut
}
