// Package btree writes rows straight into the B-trees of a SQLite database, in SQLite's
// [file format]. That spares a statement for each row and, above all, the reading of leaves.
//
// An entry is put in place by descending through cached guides to the interior pages. If the
// leaf is known to have room, the change is only noted beside it as an edit, much as in a Bw-tree. Whoever
// reads that page applies its edits. A leaf is read here only if it may be full, or may lose its last entry.
//
// The package knows ascending keys in the collation BINARY, and records that fit their page. It declines a
// change that needs overflow pages or frees a page, and the caller then gives that change to SQLite.
//
// [file format]: https://www.sqlite.org/fileformat2.html
package btree

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// ErrMalformed means that pages do not make a tree, or that an edit does not fit its leaf.
var ErrMalformed = errors.New("a B-tree is malformed")

// A Pager holds a database's pages, which are numbered from 1. It vouches for their bytes.
type Pager interface {
	// Read returns a page that must not be changed, and is good until the next call.
	Read(n uint32) (*Page, error)
	// Write returns a page to change in place. It is good until the Editor's method returns.
	Write(n uint32) (*Page, error)
	// Blank is Write for a page whose content does not matter. The database grows to hold it.
	Blank(n uint32) *Page
	// CanDefer reports, without reading the page, whether it is a leaf that takes one more edit,
	// and has the slack that the edit uses.
	CanDefer(n uint32, uses Slack) bool
	// Defer is CanDefer, and if it reports true has kept a copy of an edit for Page.Apply.
	Defer(n uint32, edit []byte, uses Slack) bool
}

// Slack is what a leaf can give up without being split or freed: its free bytes, and all of its cells but one.
type Slack struct{ Bytes, Cells int32 }

// MostKeyFields is the most that a Tree may have.
const MostKeyFields = removalBit - 1

// A Tree describes a table or one of its indexes.
type Tree struct {
	Root   uint32
	Fields []Field
	// KeyFields is how many of the first fields order the entries. It is 0 in a table that has rowids.
	KeyFields int
	// RowID is the place of the rowid among a row's values, in such a table.
	RowID int
	// SureFields is how many fields every record has. A record lacks the columns that were added after it was written.
	SureFields int
}

// cellBytes is the size of a leaf's cell for a row, if the record has that length and does not overflow.
func (t *Tree) cellBytes(record int, row []op.Value) int {
	size := varintBytes(uint64(record)) + record
	if t.KeyFields == 0 {
		size += varintBytes(uint64(row[t.RowID].Int()))
	}
	return max(size, shortestCell)
}

// appendEdit appends the edit that puts a row in a leaf or removes it, unless its record is too long.
func (t *Tree) appendEdit(b []byte, row []op.Value, isRemoval bool) (_ []byte, fits bool) {
	fields, head := t.Fields, byte(t.KeyFields)
	if isRemoval {
		fields, head = fields[:t.KeyFields], head|removalBit
	}
	record, header := measureRecord(fields, row)
	if record > mostLocalInIndex {
		return b, false
	}
	b = append(b, head)
	end := len(b) + t.cellBytes(record, row)
	b = appendVarint(b, uint64(record))
	if t.KeyFields == 0 {
		b = appendVarint(b, uint64(row[t.RowID].Int()))
	}
	b = appendRecord(b, header, fields, row)
	return append(b, make([]byte, end-len(b))...), true
}

func differ(fields []Field, before, after []op.Value) bool {
	return slices.ContainsFunc(fields, func(f Field) bool { return f.Column >= 0 && before[f.Column] != after[f.Column] })
}

// A Change is what becomes of one row in each of its trees. It can be used again and again.
type Change struct {
	entries []entry // a tree's removal comes before its put
	edits   []byte  // theirs, end to end
}

// An entry is one that is to be put in a tree, or removed.
type entry struct {
	root      uint32
	from, to  int // its edit, in Change.edits
	isRemoval bool
	uses      Slack // the most that its leaf loses to it

	// The Editor fills these in. The path goes from the root to the page that has the entry, or is to have it.
	path    [mostLevels]step
	depth   int
	isFound bool // in that page, if it was searched
}

// mostLevels is SQLite's own bound on the height of a tree.
const mostLevels = 20

// A step is a page, and which of its children comes next.
type step struct {
	page  uint32
	child int32
}

// Set describes the change of a row from some values to others. Before is nil for an insert, and after for a
// delete. The rowid stays the same. Set reports false if a record is too long.
func (c *Change) Set(trees []Tree, before, after []op.Value) bool {
	c.entries, c.edits = c.entries[:0], c.edits[:0]
	fits := true
	for i := 0; i < len(trees) && fits; i++ {
		switch t := &trees[i]; {
		case before == nil:
			fits = c.add(t, after, false, 0)
		case after == nil:
			fits = c.add(t, before, true, 0)
		case differ(t.Fields[:t.KeyFields], before, after):
			fits = c.add(t, before, true, 0) && c.add(t, after, false, 0)
		case differ(t.Fields[t.KeyFields:], before, after):
			shortest, _ := measureRecord(t.Fields[:t.SureFields], before)
			fits = shortest <= mostLocalInIndex && c.add(t, after, false, t.cellBytes(shortest, before)+offsetBytes)
		}
	}
	return fits
}

// add takes the fewest bytes that the entry frees, by replacing another.
func (c *Change) add(t *Tree, row []op.Value, isRemoval bool, freed int) (fits bool) {
	from := len(c.edits)
	c.edits, fits = t.appendEdit(c.edits, row, isRemoval)
	uses := Slack{Cells: 1}
	if cell := len(c.edits) - from - 1; !isRemoval {
		uses = Slack{Bytes: int32(cell + offsetBytes - freed)}
	}
	c.entries = append(c.entries, entry{root: t.Root, from: from, to: len(c.edits), isRemoval: isRemoval, uses: uses})
	return fits
}

// An Editor changes the trees in a Pager. It is for one goroutine at a time.
type Editor struct {
	Pager Pager
	// GuideBytes is the memory for what the editor remembers of interior pages.
	GuideBytes int

	guides  guideCache
	sortKey []byte // of the entry that is being located
	finger  finger // All pages share it, which can only spoil a guess.

	// These are scratch space for a split.
	old   Page
	cells [][]byte
}

// Forget must be told of each page that is changed other than by the editor.
func (e *Editor) Forget(page uint32) { e.guides.remove(page) }

// Learn copies what another editor remembers. Their pagers must have the same pages.
func (e *Editor) Learn(from *Editor) {
	e.guides = guideCache{bytes: from.guides.bytes.Clone(), removed: from.guides.removed, byPage: maps.Clone(from.guides.byPage)}
}

// Make makes a change in all its trees, or declines and makes it in none. After an error it may be half made.
func (e *Editor) Make(c *Change) (isMade bool, err error) {
	for i := range c.entries {
		en := &c.entries[i]
		if isFeasible, err := e.locate(en, c.edits[en.from:en.to]); !isFeasible {
			return false, err
		}
	}
	// No path goes stale, since only a put moves entries between pages, and it is the last in its tree.
	for i := 0; i < len(c.entries) && err == nil; i++ {
		en := &c.entries[i]
		err = e.edit(en, c.edits[en.from:en.to])
	}
	return err == nil, err
}

// locate finds an entry's path, and changes nothing.
func (e *Editor) locate(en *entry, edit []byte) (isFeasible bool, _ error) {
	k, _ := keyOf(edit)
	e.sortKey = appendSortKey(e.sortKey[:0], &k)
	for n, depth := en.root, 0; depth < mostLevels; depth++ {
		en.path[depth].page, en.depth = n, depth
		g := e.guides.get(n)
		if g != nil {
			if child, i := g.find(e.sortKey); child != 0 {
				n, en.path[depth].child = child, int32(i)
				continue
			}
		} else if e.Pager.CanDefer(n, en.uses) {
			return true, nil
		}
		p, err := e.Pager.Read(n)
		if err != nil {
			return false, err
		}
		if g == nil && p.IsInterior() {
			e.guides.add(n, p, k.fields, e.GuideBytes)
		}
		i, order := e.finger.search(p, &k)
		en.path[depth].child, en.isFound = int32(i), order == 0
		switch {
		case order == undecided:
			return false, nil
		case order == 0 && p[0] != tableInterior && en.isRemoval:
			// Among records that overflow, the search for a put that follows could come out undecided.
			_, isPlainLeaf := p.Slack()
			return isPlainLeaf && (p.count() > 1 || depth == 0), nil
		case order == 0 && p[0] != tableInterior:
			_, _, _, overflows := parseCell(p[0], p.cell(i))
			return !overflows, nil
		case !p.IsInterior():
			return !en.isRemoval, nil
		}
		n = p.child(i)
	}
	return false, ErrMalformed
}

// edit puts or removes an entry that has been located.
func (e *Editor) edit(en *entry, edit []byte) error {
	last := &en.path[en.depth]
	if e.Pager.Defer(last.page, edit, en.uses) {
		return nil
	}
	p, err := e.Pager.Write(last.page)
	if err != nil {
		return err
	}
	cell := edit[1:]
	k, _ := keyOf(edit)
	i, order := e.finger.search(p, &k)
	if order == undecided { // The page has records that overflow, so locate has searched it, and no removal has changed it.
		i, order = int(last.child), 1
		if en.isFound {
			order = 0
		}
	}
	if en.isRemoval {
		if order == 0 {
			p.remove(i)
		}
		return nil
	}
	if p.IsInterior() { // The keys and the children stay as the page's guide has them.
		cell = withChild(p.child(i), cell)
	}
	if p.put(i, cell, order == 0) {
		return nil
	}
	last.child = int32(i)
	return e.split(en.path[:en.depth+1], p, cell)
}

// withChild makes the cell of an index's interior page from that of a leaf, which may be padded.
func withChild(child uint32, cell []byte) []byte {
	cell = append(binary.BigEndian.AppendUint32(nil, child), cell...)
	_, _, size, _ := parseCell(indexInterior, cell)
	return cell[:size]
}
