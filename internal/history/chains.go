package history

import (
	"cmp"
	"slices"
	"sort"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// An Author numbers a chain, which is one key's operations in one partition. The numbers
// run from 0, in the order in which each chain's first operation got an Index.
type Author uint32

type chainName struct {
	key       op.Key
	partition string
}

func chainOf(o *op.Op) chainName { return chainName{o.Author, o.Partition} }

// authors translates between this numbering and the log's, and holds the waiting end of each chain.
type authors struct {
	fromLog []Author       // for the authors that have a saved operation
	toLog   []oplog.Author // notInLog for the others

	unsaved    map[chainName]Author // those others
	extensions []*extension         // by Author; nil if it has nothing waiting
}

const notInLog = ^oplog.Author(0)

// An extension is the waiting operations of one author.
type extension struct {
	name   chainName
	ops    []*waiting // by Seq, then by Index
	forked bool       // the whole chain has more than one tip
}

func newAuthors(count int) authors {
	a := authors{unsaved: map[chainName]Author{}, extensions: make([]*extension, count)}
	for i := range count {
		a.fromLog, a.toLog = append(a.fromLog, Author(i)), append(a.toLog, oplog.Author(i))
	}
	return a
}

// number numbers a chain that is new.
func (a *authors) number(name chainName) Author {
	author := Author(len(a.toLog))
	a.toLog, a.unsaved[name] = append(a.toLog, notInLog), author
	a.extensions = append(a.extensions, nil)
	return author
}

// noteSaved takes in the authors that the log has gained. Nothing may be staged.
func (a *authors) noteSaved(log *oplog.Log) {
	for len(a.fromLog) < log.Authors() {
		inLog := oplog.Author(len(a.fromLog))
		name := chainName{log.KeyOf(inLog), log.PartitionOf(inLog)}
		author, ok := a.unsaved[name]
		if !ok {
			author = a.number(name)
		}
		delete(a.unsaved, name)
		a.fromLog, a.toLog[author] = append(a.fromLog, author), inLog
	}
}

// Authors is the number of authors.
func (h *History) Authors() int { return len(h.authors.toLog) }

// AuthorIn returns the number of a key's chain in a partition, if the history has any of it.
func (h *History) AuthorIn(k op.Key, partition string) (Author, bool) {
	if inLog, ok := h.log.AuthorIn(k, partition); ok && int(inLog) < len(h.authors.fromLog) {
		return h.authors.fromLog[inLog], true
	}
	a, ok := h.authors.unsaved[chainName{k, partition}]
	return a, ok
}

// KeyOf is an author's key.
func (h *History) KeyOf(a Author) op.Key {
	if inLog := h.authors.toLog[a]; inLog != notInLog {
		return h.log.KeyOf(inLog)
	}
	return h.authors.extensions[a].name.key
}

// PartitionOf is an author's partition.
func (h *History) PartitionOf(a Author) string {
	if inLog := h.authors.toLog[a]; inLog != notInLog {
		return h.log.PartitionOf(inLog)
	}
	return h.authors.extensions[a].name.partition
}

// Top is the author's greatest seq.
func (h *History) Top(a Author) uint32 {
	top := h.topInLog(a)
	if x := h.authors.extensions[a]; x != nil {
		return max(top, x.ops[len(x.ops)-1].Seq)
	}
	return top
}

// topInLog is the greatest seq of the author's operations that are in the log and have an Index.
func (h *History) topInLog(a Author) uint32 {
	inLog := h.authors.toLog[a]
	top := h.log.Top(inLog)
	if !h.hasUnindexed() || h.IndexOf(h.log.At(inLog, top)) != 0 {
		return top
	}
	return uint32(sort.Search(int(top), func(below int) bool { return h.IndexOf(h.log.At(inLog, uint32(below+1))) == 0 }))
}

// hasUnindexed reports whether the log has staged operations that did not come through the window.
func (h *History) hasUnindexed() bool { return int(h.log.Len()-h.settled) > len(h.window.staged) }

// At is the first that was admitted of the author's operations with that seq, or zero.
func (h *History) At(a Author, seq uint32) Index {
	if i := h.recent.at(a, seq, h.Len()); i != 0 {
		return i
	}
	if i := h.IndexOf(h.log.At(h.authors.toLog[a], seq)); i != 0 {
		return i
	}
	if x := h.authors.extensions[a]; x != nil {
		if at, found := x.search(seq); found {
			return x.ops[at].index
		}
	}
	return 0
}

func (x *extension) search(seq uint32) (at int, found bool) {
	return slices.BinarySearchFunc(x.ops, seq, func(w *waiting, seq uint32) int { return cmp.Compare(w.Seq, seq) })
}

// Tips lists the leaves of the author's tree of prev links, ascending, in a new slice.
// More than one means that it has forked. A liar can make thousands, so admitting never asks for them.
func (h *History) Tips(a Author) []Index {
	x := h.authors.extensions[a]
	if x != nil && !x.forked {
		return []Index{x.ops[len(x.ops)-1].index}
	}
	tips := h.tipsInLog(a)
	if x != nil {
		extended := map[Index]bool{}
		for _, w := range x.ops {
			extended[w.prev] = true
			tips = append(tips, w.index)
		}
		tips = slices.DeleteFunc(tips, func(tip Index) bool { return extended[tip] })
	}
	slices.Sort(tips)
	return slices.Compact(tips)
}

// tipsInLog is Tips, in no order, for the operations that are in the log and have an Index.
func (h *History) tipsInLog(a Author) (tips []Index) {
	var buried []Index
	for _, tip := range h.log.Tips(h.authors.toLog[a]) {
		if i := h.IndexOf(tip); i != 0 {
			tips = append(tips, i)
		} else if i := h.lastIndexed(tip); i != 0 {
			buried = append(buried, i)
		}
	}
	// An operation that has no Index may have forked the chain, and then its prev was no tip.
	slices.Sort(buried)
	for _, i := range slices.Backward(buried) {
		seq := h.Entry(i).Seq
		if !slices.ContainsFunc(tips, func(tip Index) bool { return h.Ancestor(tip, seq) == i }) {
			tips = append(tips, i)
		}
	}
	return tips
}

// lastIndexed is the last operation that has an Index on the prev-chain that ends at tip, or zero.
func (h *History) lastIndexed(tip Pos) Index {
	lacksIndex := func(below int) bool { return h.IndexOf(h.log.Ancestor(tip, uint32(below+1))) == 0 }
	seq := sort.Search(int(h.log.Entry(tip).Seq), lacksIndex)
	return h.IndexOf(h.log.Ancestor(tip, uint32(seq)))
}

// Forked reports whether the author has more than one tip.
func (h *History) Forked(a Author) bool {
	if x := h.authors.extensions[a]; x != nil {
		return x.forked
	}
	branches := h.log.Branches(h.authors.toLog[a])
	unindexed := int(h.log.Len()-h.settled) - len(h.window.staged) // each of which may have opened one
	return branches > 1 && (branches > 1+unindexed || len(h.Tips(a)) > 1)
}

// A chainEnd says how a chain ends. It is zero for a chain that has no operation.
type chainEnd struct {
	forked bool
	tip    Index // zero if the chain has forked
}

func (h *History) endOf(a Author) chainEnd {
	if h.Forked(a) {
		return chainEnd{forked: true}
	}
	return chainEnd{tip: h.At(a, h.Top(a))}
}

// Ancestor is the operation numbered seq on the prev-chain that ends at i, i included, or zero.
func (h *History) Ancestor(i Index, seq uint32) Index {
	w := h.window.at(i)
	if w != nil && w.Seq >= seq && !h.Forked(w.Author) {
		return h.At(w.Author, seq)
	}
	for w != nil && w.Seq > seq {
		i = w.prev
		w = h.window.at(i)
	}
	switch {
	case w == nil && i != 0:
		return h.IndexOf(h.log.Ancestor(h.PosOf(i), seq))
	case w != nil && w.Seq == seq:
		return i
	}
	return 0
}

// extend adds a waiting operation to its author's chain, which ended as given.
func (a *authors) extend(w *waiting, end chainEnd) {
	x := a.extensions[w.Author]
	if x == nil {
		x = &extension{name: chainOf(w.op.Op())}
		a.extensions[w.Author] = x
	}
	at, _ := x.search(w.Seq + 1)
	x.ops = slices.Insert(x.ops, at, w)
	x.forked = end.forked || w.prev != end.tip
}

// retire takes a saved operation out of its author's extension.
func (a *authors) retire(w *waiting) {
	x := a.extensions[w.Author]
	switch at := slices.Index(x.ops, w); {
	case len(x.ops) == 1:
		a.extensions[w.Author] = nil
	case at == 0:
		x.ops[0] = nil
		x.ops = x.ops[1:]
	default:
		x.ops = slices.Delete(x.ops, at, at+1)
	}
}
