package message

import (
	"encoding/binary"
	"math"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/sketch"
)

// lastEntry keeps sums of entry numbers far from overflow.
const lastEntry = 1 << 60

var le = binary.LittleEndian

func appendList[T any](b []byte, items []T, each func([]byte, T) []byte) []byte {
	b = codec.AppendInt(b, len(items))
	for _, item := range items {
		b = each(b, item)
	}
	return b
}

// readList reads at most most items, each of at least size bytes.
func readList[T any](r *codec.Reader, most, size int, each func(*codec.Reader) T) []T {
	return rereadList(nil, r, most, size, each)
}

// rereadList is readList into the memory of an earlier list.
func rereadList[T any](items []T, r *codec.Reader, most, size int, each func(*codec.Reader) T) []T {
	if n := r.Count(most, size, "a list's length"); items == nil || n > cap(items) {
		items = make([]T, n)
	} else {
		items = items[:n]
	}
	for i := range items {
		items[i] = each(r)
	}
	return items
}

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

func readEntryNumber(r *codec.Reader) uint64 { return r.AtMost(lastEntry, "an entry's number") }
func readSeq(r *codec.Reader) uint32         { return uint32(r.AtMost(math.MaxUint32, "a seq")) }
func readOp(r *codec.Reader) []byte          { return r.Bytes(limit.OpBytes, "an operation's length") }
func readOps(r *codec.Reader) [][]byte       { return readList(r, limit.BundledOps, 1, readOp) }
func readReason(r *codec.Reader) string {
	return string(r.Bytes(limit.ReasonBytes, "a reason's length"))
}

func appendOps(b []byte, ops [][]byte) []byte { return appendList(b, ops, codec.AppendBytes) }
func appendID(b []byte, id op.ID) []byte      { return append(b, id[:]...) }

func appendReason(b []byte, s string) []byte {
	return codec.AppendBytes(b, s[:min(len(s), limit.ReasonBytes)])
}

func readID(r *codec.Reader) (id op.ID) {
	r.Fill(id[:])
	return id
}

func appendSalt(b []byte, s sketch.Salt) []byte {
	for _, word := range s {
		b = le.AppendUint64(b, word)
	}
	return b
}

func readSalt(r *codec.Reader) sketch.Salt {
	return sketch.Salt{r.Uint64(), r.Uint64(), r.Uint64(), r.Uint64()}
}

func appendItem(b []byte, it sketch.Item) []byte {
	return codec.AppendInt(le.AppendUint64(le.AppendUint64(b, it.Author), it.ID), it.Seq)
}

func readItem(r *codec.Reader) sketch.Item {
	return sketch.Item{Author: r.Uint64(), ID: r.Uint64(), Seq: readSeq(r)}
}

func appendSymbol(b []byte, s sketch.Symbol) []byte {
	return codec.AppendInt(le.AppendUint64(appendItem(b, s.Item), s.Check), s.Count)
}

func readSymbol(r *codec.Reader) sketch.Symbol {
	return sketch.Symbol{Item: readItem(r), Check: r.Uint64(), Count: int64(r.AtMost(math.MaxUint32, "a symbol's count"))}
}

// appendAuthor packs some flag bits in with the author's number.
func appendAuthor(b []byte, a Author, flags uint64, flagBits int) []byte {
	b = codec.AppendInt(b, uint64(a.Number)<<flagBits|flags)
	if a.Number == 0 {
		b = append(b, a.Key[:]...)
	}
	return b
}

func readAuthor(r *codec.Reader, flagBits int) (a Author, flags uint64) {
	head := r.AtMost(1<<(32+flagBits)-1, "an author's number")
	if a.Number = uint32(head >> flagBits); a.Number == 0 {
		a.Key = new(op.Key)
		r.Fill(a.Key[:])
	}
	return a, head & (1<<flagBits - 1)
}

func appendName(b []byte, n Name) []byte {
	return codec.AppendInt(appendAuthor(b, n.Author, 0, 0), n.Seq)
}

func readName(r *codec.Reader) Name {
	a, _ := readAuthor(r, 0)
	return Name{a, readSeq(r)}
}

func appendEntry(b []byte, e Entry) []byte {
	b = appendAuthor(b, e.Author, bit(e.Seq != 0)|bit(e.ID != nil)<<1, 2)
	if e.Seq != 0 {
		b = codec.AppendInt(b, e.Seq)
	}
	if e.ID != nil {
		b = appendID(b, *e.ID)
	}
	return b
}

func readEntry(r *codec.Reader) Entry {
	a, flags := readAuthor(r, 2)
	e := Entry{Name: Name{Author: a}}
	if flags&1 != 0 {
		if e.Seq = readSeq(r); e.Seq == 0 {
			r.Failf("seq 0")
		}
	}
	if flags&2 != 0 {
		id := readID(r)
		e.ID = &id
	}
	return e
}

func (m *Sync) appendTo(b []byte) []byte {
	return appendList(appendSalt(b, m.Salt), m.Sketch, appendSymbol)
}

func (m *Sync) read(r *codec.Reader) {
	*m = Sync{readSalt(r), readList(r, limit.SketchSymbols, 26, readSymbol)}
}

func (m *Tips) appendTo(b []byte) []byte {
	return appendList(codec.AppendInt(appendSalt(b, m.Salt), bit(m.First)|bit(m.Last)<<1), m.Items, appendItem)
}

func (m *Tips) read(r *codec.Reader) {
	salt, flags := readSalt(r), r.AtMost(3, "flags")
	*m = Tips{salt, flags&1 != 0, flags&2 != 0, readList(r, limit.ListedTips, 17, readItem)}
}

func appendLandmarks(b []byte, marks []Landmark) []byte {
	return appendList(b, marks, func(b []byte, m Landmark) []byte { return codec.AppendInt(appendItem(b, m.Item), m.Gap) })
}

func readLandmarks(r *codec.Reader) []Landmark {
	return readList(r, limit.Landmarks, 18, func(r *codec.Reader) Landmark {
		return Landmark{readItem(r), uint32(r.AtMost(math.MaxUint32, "a gap"))}
	})
}

func (m *Landmarks) appendTo(b []byte) []byte { return appendLandmarks(b, m.Marks) }
func (m *Landmarks) read(r *codec.Reader)     { m.Marks = readLandmarks(r) }

func (m *Locate) appendTo(b []byte) []byte { return appendLandmarks(m.Sync.appendTo(b), m.Marks) }

func (m *Locate) read(r *codec.Reader) {
	m.Sync.read(r)
	m.Marks = readLandmarks(r)
}

func (m *SyncBelow) appendTo(b []byte) []byte {
	return appendList(codec.AppendInt(m.Sync.appendTo(b), m.Depth), m.Beyond, appendItem)
}

func (m *SyncBelow) read(r *codec.Reader) {
	m.Sync.read(r)
	m.Depth = uint32(r.AtMost(math.MaxUint32, "a depth"))
	m.Beyond = readList(r, limit.Landmarks, 17, readItem)
}

func (m *Had) appendTo(b []byte) []byte {
	next := uint64(0)
	return le.AppendUint64(appendList(b, m.Entries, func(b []byte, n uint64) []byte {
		b, next = codec.AppendInt(b, n-next), n+1
		return b
	}), m.Sum)
}

func (m *Had) read(r *codec.Reader) {
	next := uint64(0)
	m.Entries = readList(r, limit.HaveEntries, 1, func(r *codec.Reader) uint64 {
		if next += readEntryNumber(r) + 1; next > lastEntry {
			r.Failf("an entry's number is too large")
		}
		return next - 1
	})
	m.Sum = r.Uint64()
}

func (m *Credit) appendTo(b []byte) []byte {
	return codec.AppendInt(codec.AppendInt(b, m.Head), m.Limit-m.Head)
}

func (m *Credit) read(r *codec.Reader) {
	m.Head = readEntryNumber(r)
	m.Limit = m.Head + r.AtMost(limit.LargestWindow, "a window")
}

func (m *Pull) appendTo(b []byte) []byte {
	return appendList(codec.AppendInt(b, bit(m.Full)), m.Ranges, func(b []byte, g Range) []byte {
		return codec.AppendInt(codec.AppendInt(b, g.From), g.Count)
	})
}

func (m *Pull) read(r *codec.Reader) {
	m.Full = r.AtMost(1, "flags") != 0
	m.Ranges = readList(r, limit.HaveEntries, 2, func(r *codec.Reader) Range {
		return Range{readEntryNumber(r), r.AtMost(limit.LargestWindow, "a range's length")}
	})
}

func (m *Subscribe) appendTo(b []byte) []byte {
	return appendList(b, m.Changes, func(b []byte, s Subscription) []byte {
		return codec.AppendInt(b, uint64(s.Author)<<1|bit(s.On))
	})
}

func (m *Subscribe) read(r *codec.Reader) {
	m.Changes = readList(r, limit.HaveEntries, 1, func(r *codec.Reader) Subscription {
		v := r.AtMost(1<<33-1, "an author's number")
		return Subscription{uint32(v >> 1), v&1 != 0}
	})
}

func (m *WantAncestors) appendTo(b []byte) []byte {
	return appendList(codec.AppendInt(b, m.Most), m.IDs, appendID)
}

func (m *WantAncestors) read(r *codec.Reader) {
	*m = WantAncestors{int(r.AtMost(limit.BundledOps, "a number of ancestors")), readList(r, limit.AncestorIDs, 32, readID)}
}

func (m *Start) appendTo(b []byte) []byte {
	return appendReason(codec.AppendInt(b, m.Backlog), m.Notice)
}

func (m *Start) read(r *codec.Reader) {
	*m = Start{r.AtMost(math.MaxUint32, "a backlog"), readReason(r)}
}

func (m *Have) appendTo(b []byte) []byte {
	return le.AppendUint64(appendList(b, m.Entries, appendEntry), m.Sum)
}

func (m *Have) read(r *codec.Reader) {
	if *m = (Have{rereadList(m.Entries, r, limit.HaveEntries, 1, readEntry), r.Uint64()}); len(m.Entries) == 0 {
		r.Failf("an empty Have")
	}
}

func (m *Compact) appendTo(b []byte) []byte {
	b = appendDistances(codec.AppendInt(b, m.Entry), m.Near)
	b = appendList(appendList(b, m.Far, appendName), m.Exact, appendID)
	if m.Catalog == [32]byte{} {
		b = codec.AppendInt(b, 2*uint64(m.Depth))
	} else {
		b = append(codec.AppendInt(b, 2*uint64(m.Depth)+1), m.Catalog[:]...)
	}
	return codec.AppendBytes(b, m.Rest)
}

func (m *Compact) read(r *codec.Reader) {
	m.Entry = readEntryNumber(r)
	m.Near = readDistances(m.Near, r)
	m.Far = rereadList(m.Far, r, limit.Parents-len(m.Near), 2, readName)
	m.Exact = readList(r, limit.Parents-len(m.Near)-len(m.Far), 32, readID)
	place := r.AtMost(2*math.MaxUint32+1, "a depth")
	m.Depth, m.Catalog = uint32(place/2), [32]byte{}
	if place%2 == 1 {
		r.Fill(m.Catalog[:])
		if m.Catalog == [32]byte{} {
			r.Failf("a catalog of zeros")
		}
	}
	m.Rest = readOp(r)
}

func (m *Routes) appendTo(b []byte) []byte {
	return appendList(b, m.Routes, func(b []byte, route Route) []byte {
		return append(appendAuthor(b, route.Author, 0, 0), route.Hops)
	})
}

func (m *Routes) read(r *codec.Reader) {
	m.Routes = readList(r, limit.HaveEntries, 2, func(r *codec.Reader) Route {
		a, _ := readAuthor(r, 0)
		return Route{a, r.Byte()}
	})
}

func (m *Credentials) appendTo(b []byte) []byte { return appendOps(b, m.Ops) }
func (m *Ancestors) appendTo(b []byte) []byte   { return appendOps(b, m.Ops) }
func (m *ForkProof) appendTo(b []byte) []byte   { return appendOps(b, m.Ops) }
func (m *Vouch) appendTo(b []byte) []byte       { return codec.AppendInt(b, m.Entry) }
func (m *Retry) appendTo(b []byte) []byte       { return codec.AppendInt(b, m.Symbols) }
func (m *Refuse) appendTo(b []byte) []byte      { return appendReason(b, m.Reason) }
func (m *Offer) appendTo(b []byte) []byte       { return codec.AppendBytes(b, m.Op) }
func (m *Full) appendTo(b []byte) []byte        { return codec.AppendBytes(codec.AppendInt(b, m.Entry), m.Op) }
func (*Again) appendTo(b []byte) []byte         { return b }
func (*Level) appendTo(b []byte) []byte         { return b }

func (m *Credentials) read(r *codec.Reader) { m.Ops = readOps(r) }
func (m *Ancestors) read(r *codec.Reader)   { m.Ops = readOps(r) }
func (m *ForkProof) read(r *codec.Reader)   { m.Ops = readOps(r) }
func (m *Vouch) read(r *codec.Reader)       { m.Entry = readEntryNumber(r) }
func (m *Retry) read(r *codec.Reader) {
	m.Symbols = int(r.AtMost(limit.SketchSymbols, "a sketch's size"))
}
func (m *Refuse) read(r *codec.Reader) { m.Reason = readReason(r) }
func (m *Offer) read(r *codec.Reader)  { m.Op = readOp(r) }
func (m *Full) read(r *codec.Reader)   { *m = Full{readEntryNumber(r), readOp(r)} }
func (*Again) read(*codec.Reader)      {}
func (*Level) read(*codec.Reader)      {}
