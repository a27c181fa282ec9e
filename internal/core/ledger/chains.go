package ledger

import (
	"iter"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// This file finds and walks the chains of one key.

// keyChains remembers the chains of the key that was last asked about, which is nearly always this device's.
type keyChains struct {
	key     op.Key
	scanned oplog.Author // of the log's chains
	chains  []oplog.Author
}

// ChainsOf lists a key's chains. The list is good until the next call.
func (r Roster) ChainsOf(k op.Key) []oplog.Author {
	l := r.l
	c := &l.keyChains
	if c.key != k {
		*c = keyChains{key: k}
	}
	for ; int(c.scanned) < l.log.Authors(); c.scanned++ {
		if l.log.KeyOf(c.scanned) == k {
			c.chains = append(c.chains, c.scanned)
		}
	}
	return c.chains
}

// rollback forgets the chains that a log no longer has.
func (c *keyChains) rollback(log *oplog.Log) {
	c.scanned = min(c.scanned, oplog.Author(log.Authors()))
	c.chains = slices.DeleteFunc(c.chains, func(chain oplog.Author) bool { return chain >= c.scanned })
}

// TipsBefore goes back from some operations of a chain, to the first on each branch that is
// not to be dropped. It passes each operation once, however many branches share it.
func (r Roster) TipsBefore(tips []Pos, drop func(Pos) bool) (kept []Pos) {
	passed := map[Pos]bool{}
	for _, at := range tips {
		for at != 0 && !passed[at] && drop(at) {
			passed[at] = true
			at = r.l.log.Entry(at).Prev
		}
		if !passed[at] {
			kept = append(kept, at)
		}
	}
	return kept
}

// WalkBack yields some operations of one chain and all that precede them, the latest first.
func (r Roster) WalkBack(tips []Pos) iter.Seq[authority.Op] { return r.l.walkBack(tips) }

// AuthorAt is the key that signed the operation at p.
func (r Roster) AuthorAt(p Pos) op.Key { return r.l.log.KeyOf(r.l.log.Entry(p).Author) }
