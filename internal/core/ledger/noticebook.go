package ledger

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A NoticeChain is the notices by one issuer in one group.
type NoticeChain struct {
	Tag     uint64    // the start of the chain's tag
	Sum     uint64    // of the starts of their ids
	Notices []*Notice // by Serial
	Full    bool      // one was left out for want of room

	bytes int
}

// A noticeBook holds notices within bounds. When it is full, the room is shared equally at each
// level of the tree of grants, so that a thief and its puppets crowd out only each other.
type noticeBook struct {
	byID    map[op.ID]*Notice
	byGrant map[op.Alias][]*Notice
	chains  []*NoticeChain // by Tag
	shares  noticeShare

	changes uint64 // counts additions and removals
}

// A noticeShare is what some key has signed, or all those whom it has enrolled.
type noticeShare struct {
	bytes   int
	below   map[op.Key]*noticeShare // The zero key stands for the key's own.
	notices []*Notice               // only under the zero key, oldest first
}

func newNoticeBook() noticeBook {
	return noticeBook{byID: map[op.ID]*Notice{}, byGrant: map[op.Alias][]*Notice{}}
}

// Changes is greater whenever a notice has come or gone.
func (b *noticeBook) Changes() uint64 { return b.changes }

// Chains has all the notices. It is good until the next change.
func (b *noticeBook) Chains() []*NoticeChain { return b.chains }

func (b *noticeBook) all() []*Notice {
	return slices.SortedFunc(maps.Values(b.byID), compareSerials)
}

func compareSerials(m, n *Notice) int { return cmp.Compare(m.Serial, n.Serial) }

// withoutNotice takes a notice out of a list that has it, and is in the order of Serial. The newest is the cheapest to take.
func withoutNotice(list []*Notice, n *Notice) []*Notice {
	i, _ := slices.BinarySearchFunc(list, n, compareSerials)
	return slices.Delete(list, i, i+1)
}

// cost is what a notice is charged. The least charge bounds their number, and that of chains.
func (n *Notice) cost() int { return max(n.size, limit.NoticeBytes/limit.Notices) }

func tagOf(n op.Notice) uint64 {
	sum := sha256.Sum256(slices.Concat(n.Issuer[:], []byte(n.Group)))
	return binary.LittleEndian.Uint64(sum[:])
}

func (n *Notice) check() uint64 { return binary.LittleEndian.Uint64(n.id[:]) }

func (n *Notice) path() []op.Key { return append(slices.Clip(n.sponsors), op.Key{}) }

func (b *noticeBook) findChain(tag uint64) (at int, found bool) {
	return slices.BinarySearchFunc(b.chains, tag, func(c *NoticeChain, tag uint64) int { return cmp.Compare(c.Tag, tag) })
}

// add reports whether there was room for a notice.
func (b *noticeBook) add(n *Notice) bool {
	if b.byID[n.id] != nil {
		return true
	}
	at, found := b.findChain(tagOf(n.Notice))
	if !found {
		b.chains = slices.Insert(b.chains, at, &NoticeChain{Tag: tagOf(n.Notice)})
	}
	chain := b.chains[at]
	if chain.bytes+n.cost() > limit.NoticeChainBytes {
		chain.Full = true
		return false
	}
	before := b.changes
	b.changes++
	n.Serial = b.changes
	chain.Notices = append(chain.Notices, n)
	chain.Sum += n.check()
	chain.bytes += n.cost()
	b.byID[n.id] = n
	for _, alias := range n.Grants {
		b.byGrant[alias] = append(b.byGrant[alias], n)
	}
	b.shares.add(n, n.path())

	for b.shares.bytes > limit.NoticeBytes {
		evicted := b.shares.newestOfLargest(n.path())
		b.remove(evicted)
		if evicted != n {
			continue
		}
		if b.changes == before+2 { // Nothing else has gone, so nothing has changed.
			b.changes = before
		}
		return false
	}
	return true
}

func (b *noticeBook) remove(n *Notice) {
	b.changes++
	at, _ := b.findChain(tagOf(n.Notice))
	chain := b.chains[at]
	chain.Notices = withoutNotice(chain.Notices, n)
	chain.Sum -= n.check()
	chain.bytes -= n.cost()
	chain.Full = false
	if len(chain.Notices) == 0 {
		b.chains = slices.Delete(b.chains, at, at+1)
	}
	delete(b.byID, n.id)
	for _, alias := range n.Grants {
		b.byGrant[alias] = withoutNotice(b.byGrant[alias], n)
		if len(b.byGrant[alias]) == 0 {
			delete(b.byGrant, alias)
		}
	}
	b.shares.remove(n, n.path())
}

func (s *noticeShare) add(n *Notice, path []op.Key) {
	s.bytes += n.cost()
	if len(path) == 0 {
		s.notices = append(s.notices, n)
		return
	}
	if s.below == nil {
		s.below = map[op.Key]*noticeShare{}
	}
	if s.below[path[0]] == nil {
		s.below[path[0]] = new(noticeShare)
	}
	s.below[path[0]].add(n, path[1:])
}

func (s *noticeShare) remove(n *Notice, path []op.Key) {
	s.bytes -= n.cost()
	if len(path) == 0 {
		s.notices = withoutNotice(s.notices, n)
		return
	}
	next := s.below[path[0]]
	next.remove(n, path[1:])
	if next.bytes == 0 {
		delete(s.below, path[0])
	}
}

// newestOfLargest is the notice to evict. Of equal shares the newcomer's pays, which has that
// path, so that a full book does not churn.
func (s *noticeShare) newestOfLargest(path []op.Key) *Notice {
	if len(s.notices) > 0 {
		return s.notices[len(s.notices)-1]
	}
	var largest op.Key
	most := 0
	for k, share := range s.below {
		if share.bytes > most || share.bytes == most && k.Compare(largest) < 0 {
			largest, most = k, share.bytes
		}
	}
	if len(path) > 0 && s.below[path[0]] != nil && s.below[path[0]].bytes == most {
		return s.below[path[0]].newestOfLargest(path[1:])
	}
	return s.below[largest].newestOfLargest(nil)
}
