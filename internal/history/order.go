package history

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// orderFile holds the older pages of an order. No run reads what another wrote there.
const orderFile = "ops.order"

const (
	pageOps   = 1024
	pageBytes = 2*4*pageOps + crc32.Size
)

// An order is the permutation between the Indexes and the positions of saved operations.
//
// The two differ by little, and in a backlog not at all, so it stores differences, in pages.
// The pages that were used last are in memory, and the others in a scratch file.
type order struct {
	same     uint64  // the two agree up to here
	pages    int     // how many stay in memory: see fitTables
	slots    []int32 // for the pages after that, 1 more than the place in memory; zero if there is none
	inFile   []bool  // whether each page has been written. One that has not is all zeros
	resident []int   // the pages in memory, in the order of their coming there
	memory   flat.Array[page]
	free     []int32 // the slots that no page has

	folder disk.FS
	file   disk.File // nil until it is needed
	err    error     // the first failure to read it
}

type page struct {
	toPos   [pageOps]int32 // Pos less Index, by Index
	toIndex [pageOps]int32 // Index less Pos, by Pos
	dirty   bool
}

func newOrder(folder disk.FS, same Pos) *order {
	return &order{same: uint64(same), pages: limit.OrderPages, folder: folder}
}

// posOf takes the Index of a saved operation.
func (o *order) posOf(i Index) Pos {
	if uint64(i) <= o.same {
		return Pos(i)
	}
	n := uint64(i) - o.same - 1
	return Pos(int64(i) + int64(o.page(n / pageOps).toPos[n%pageOps]))
}

// indexOf takes the position of a saved operation.
func (o *order) indexOf(p Pos) Index {
	if uint64(p) <= o.same {
		return Index(p)
	}
	n := uint64(p) - o.same - 1
	return Index(int64(p) + int64(o.page(n / pageOps).toIndex[n%pageOps]))
}

// appendIndexes is indexOf for ascending positions.
func (o *order) appendIndexes(indexes []Index, positions []Pos) []Index {
	var shifts *[pageOps]int32
	pageEnd := o.same
	for _, p := range positions {
		n := uint64(p) - o.same - 1
		if uint64(p) > pageEnd {
			shifts, pageEnd = &o.page(n/pageOps).toIndex, o.same+(n/pageOps+1)*pageOps
		}
		if shifts != nil {
			p += Pos(shifts[n%pageOps])
		}
		indexes = append(indexes, Index(p))
	}
	return indexes
}

// add records where an operation was saved.
func (o *order) add(i Index, p Pos) {
	shift := int64(p) - int64(i)
	if shift == 0 {
		return
	}
	n := uint64(i) - o.same - 1
	byIndex := o.page(n / pageOps)
	byIndex.toPos[n%pageOps], byIndex.dirty = int32(shift), true
	n = uint64(p) - o.same - 1
	byPos := o.page(n / pageOps)
	byPos.toIndex[n%pageOps], byPos.dirty = int32(-shift), true
}

// page returns a page, and keeps it in memory at least until the next call.
func (o *order) page(number uint64) *page {
	if number < uint64(len(o.slots)) && o.slots[number] != 0 {
		return o.memory.At(int(o.slots[number] - 1))
	}
	return o.load(int(number))
}

func (o *order) load(number int) *page {
	for len(o.slots) <= number {
		o.slots, o.inFile = append(o.slots, 0), append(o.inFile, false)
	}
	if len(o.resident) >= 2*o.pages {
		o.drop(func(p *page) bool { return !p.dirty })
	}
	if len(o.free) == 0 {
		o.memory.Extend(o.memory.Len() + 1)
		o.free = append(o.free, int32(o.memory.Len()))
	}
	last := len(o.free) - 1
	o.slots[number], o.free = o.free[last], o.free[:last]
	p := o.page(uint64(number))
	*p = page{}
	if o.inFile[number] {
		o.err = cmp.Or(o.err, o.read(number, p))
	}
	o.resident = append(o.resident, number)
	return p
}

// spill moves the oldest pages out of memory. One that cannot be written stays.
func (o *order) spill() {
	if len(o.resident) <= o.pages {
		return
	}
	for _, number := range o.resident[:len(o.resident)-o.pages] {
		if p := o.page(uint64(number)); p.dirty && o.write(number, p) == nil {
			p.dirty, o.inFile[number] = false, true
		}
	}
	o.drop(func(p *page) bool { return !p.dirty })
}

// drop forgets the oldest of the pages that may go, while there are too many.
func (o *order) drop(mayGo func(*page) bool) {
	excess := len(o.resident) - o.pages
	o.resident = slices.DeleteFunc(o.resident, func(number int) bool {
		if excess <= 0 || !mayGo(o.page(uint64(number))) {
			return false
		}
		excess--
		o.free = append(o.free, o.slots[number])
		o.slots[number] = 0
		return true
	})
}

func (o *order) write(number int, p *page) (err error) {
	if o.file == nil {
		o.file, err = o.folder.Open(orderFile)
		if err != nil {
			return err
		}
	}
	b := make([]byte, 0, pageBytes)
	for i := range pageOps {
		b = binary.LittleEndian.AppendUint32(b, uint32(p.toPos[i]))
		b = binary.LittleEndian.AppendUint32(b, uint32(p.toIndex[i]))
	}
	b = binary.LittleEndian.AppendUint32(b, crc32.ChecksumIEEE(b))
	_, err = o.file.WriteAt(b, int64(number)*pageBytes)
	return err
}

func (o *order) read(number int, p *page) error {
	b := make([]byte, pageBytes)
	_, err := o.file.ReadAt(b, int64(number)*pageBytes)
	body, sum := b[:pageBytes-crc32.Size], b[pageBytes-crc32.Size:]
	if err == nil && crc32.ChecksumIEEE(body) != binary.LittleEndian.Uint32(sum) {
		err = errors.New("its checksum is wrong")
	}
	if err != nil {
		return fmt.Errorf("%w: reading page %d of %s: %w", oplog.ErrDamaged, number, orderFile, err)
	}
	for i := range pageOps {
		p.toPos[i] = int32(binary.LittleEndian.Uint32(body[8*i:]))
		p.toIndex[i] = int32(binary.LittleEndian.Uint32(body[8*i+4:]))
	}
	return nil
}

func (o *order) close() error {
	var err error
	if o.file != nil {
		err = o.file.Close()
		o.file = nil
	}
	return errors.Join(err, o.folder.Remove(orderFile))
}
