package history

import (
	"slices"
	"sort"

	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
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

// authors has one record for each chain, and translates between this numbering and the log's.
type authors struct {
	chains  flat.Array[chain]  // by Author
	fromLog flat.Array[Author] // for the authors that have a saved operation

	// These have the other authors.
	unsaved      map[chainName]Author
	unsavedNames map[Author]chainName

	named [namedTips]namedTip // by Index, modulo the length
}

// A chain is how one author's operations end, as far as they have an Index.
type chain struct {
	tip      Index        // the first to be admitted of those with the greatest seq
	latest   Index        // the last to be admitted
	top      uint32       // the greatest seq
	inLog    oplog.Author // oplog.NoAuthor until one of them is saved
	isForked bool
}

// A namedTip is the tip of an unforked chain that has just been looked up by its seq. An old tip is
// about to be a prev, and the log can describe it without a read if it is told the chain.
type namedTip struct {
	index Index
	seq   uint32
	inLog oplog.Author
}

const namedTips = 512

func (a *authors) namedTip(i Index) *namedTip { return &a.named[i%namedTips] }

// nameTip returns a chain's tip.
func (a *authors) nameTip(c *chain) Index {
	if !c.isForked {
		*a.namedTip(c.tip) = namedTip{c.tip, c.top, c.inLog}
	}
	return c.tip
}

// load takes in the authors of a log whose positions are its Indexes.
func (a *authors) load(log *oplog.Log) {
	a.unsaved, a.unsavedNames = map[chainName]Author{}, map[Author]chainName{}
	a.chains.Extend(log.Authors())
	a.fromLog.Extend(log.Authors())
	for inLog := range oplog.Author(log.Authors()) {
		top := log.Top(inLog)
		a.chains.Set(int(inLog), chain{tip: Index(log.At(inLog, top)), top: top, inLog: inLog, isForked: log.Forked(inLog)})
		a.fromLog.Set(int(inLog), Author(inLog))
	}
}

// at is valid until the next chain is numbered.
func (a *authors) at(author Author) *chain { return a.chains.At(int(author)) }

// ofSaved translates the number of a chain that has a saved operation.
func (a *authors) ofSaved(inLog oplog.Author) Author { return a.fromLog.Get(int(inLog)) }

// number numbers a chain that is new.
func (a *authors) number(name chainName) Author {
	author := Author(a.chains.Len())
	a.chains.Append(chain{inLog: oplog.NoAuthor})
	a.unsaved[name], a.unsavedNames[author] = author, name
	return author
}

// noteSaved takes in the authors that the log has gained. Nothing may be staged.
func (a *authors) noteSaved(log *oplog.Log) {
	for a.fromLog.Len() < log.Authors() {
		inLog := oplog.Author(a.fromLog.Len())
		name := chainName{log.KeyOf(inLog), log.PartitionOf(inLog)}
		author, ok := a.unsaved[name]
		if !ok {
			author = a.number(name)
		}
		delete(a.unsaved, name)
		delete(a.unsavedNames, author)
		a.fromLog.Append(author)
		a.at(author).inLog = inLog
	}
}

// add takes an operation that has just got an Index. It returns the rung below, if the operation is a rung.
func (c *chain) add(i Index, seq uint32) (below Index) {
	c.latest, c.isForked = i, c.isForked || seq <= c.top
	if seq > c.top {
		below, c.tip, c.top = c.tip, i, seq
	}
	return below
}

// Authors is the number of authors.
func (h *History) Authors() int { return h.authors.chains.Len() }

// AuthorIn returns the number of a key's chain in a partition, if the history has any of it.
func (h *History) AuthorIn(k op.Key, partition string) (Author, bool) {
	if inLog, ok := h.log.AuthorIn(k, partition); ok && int(inLog) < h.authors.fromLog.Len() {
		return h.authors.ofSaved(inLog), true
	}
	a, ok := h.authors.unsaved[chainName{k, partition}]
	return a, ok
}

// KeyOf is an author's key.
func (h *History) KeyOf(a Author) op.Key {
	if inLog := h.authors.at(a).inLog; inLog != oplog.NoAuthor {
		return h.log.KeyOf(inLog)
	}
	return h.authors.unsavedNames[a].key
}

// PartitionOf is an author's partition.
func (h *History) PartitionOf(a Author) string {
	if !h.ledger.Partitioned() {
		return schema.Root
	}
	if inLog := h.authors.at(a).inLog; inLog != oplog.NoAuthor {
		return h.log.PartitionOf(inLog)
	}
	return h.authors.unsavedNames[a].partition
}

// Top is the author's greatest seq.
func (h *History) Top(a Author) uint32 { return h.authors.at(a).top }

// Forked reports whether the author has more than one tip.
func (h *History) Forked(a Author) bool { return h.authors.at(a).isForked }

// hasUnindexed reports whether the log has staged operations that did not come through the window.
func (h *History) hasUnindexed() bool { return int(h.log.Len()-h.settled) > len(h.window.staged) }

// At is the first that was admitted of the author's operations with that seq, or zero.
func (h *History) At(a Author, seq uint32) Index {
	c := h.authors.at(a)
	switch {
	case seq > c.top || seq == 0:
		return 0
	case seq == c.top:
		return h.authors.nameTip(c)
	}
	if i := h.recent.at(a, rung{c.tip, c.top}, seq, &h.window); i != 0 {
		return i
	}
	return h.IndexOf(h.log.At(c.inLog, seq))
}

// Tips lists the leaves of the author's tree of prev links, ascending, in a new slice.
// More than one means that it has forked. A liar can make thousands, so admitting never asks for them.
func (h *History) Tips(a Author) []Index {
	c := h.authors.at(a)
	if !c.isForked {
		return []Index{h.authors.nameTip(c)}
	}
	tips := h.tipsInLog(a)
	if c.latest > h.Saved() {
		for w := range h.window.unlogged {
			if w.Author == a {
				tips = append(slices.DeleteFunc(tips, func(tip Index) bool { return tip == w.prev }), w.index)
			}
		}
	}
	slices.Sort(tips)
	return slices.Compact(tips)
}

// tipsInLog is Tips, in no order, for the operations that are in the log and have an Index.
func (h *History) tipsInLog(a Author) (tips []Index) {
	var buried []Index
	inLog, isKnown := h.log.AuthorIn(h.KeyOf(a), h.PartitionOf(a)) // which finds a chain that is only staged
	if !isKnown {
		return nil
	}
	for _, tip := range h.log.Tips(inLog) {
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

// Ancestor is the operation numbered seq on the prev-chain that ends at i, i included, or zero.
func (h *History) Ancestor(i Index, seq uint32) Index {
	if h.window.has(i) {
		if e := h.Entry(i); e.Seq < seq {
			return 0
		} else if !h.Forked(e.Author) {
			return h.At(e.Author, seq)
		}
	}
	w := h.window.at(i) // Nothing of a forked chain is paged out.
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
