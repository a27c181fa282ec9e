package engine

import (
	"cmp"
	"errors"
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/sync/missing"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// What one link can make a replica hold is bounded, at a few megabytes. But a hub has thousands of links, and a thief may have
// the keys for all of them. So there is a bound on the sum too, beyond which the heaviest links are closed.
// The phones of one group all list the same operations, so the sum counts a missing operation once, however many links have listed it.

const idBytes = len(op.ID{})

var errHeaviest = errors.New("this replica's links take too much memory, and this one takes most")

// weigh works out about how much memory the peer has had the link take, apart from the missing operations. Queued is what its socket has yet to take.
func (l *link) weigh(queued int) {
	weight := queued + cap(l.out.bytes) + cap(l.out.spare) + l.list.Bytes() + l.source.Bytes()
	if l.greeted() {
		weight += l.feed.Bytes()
	}
	weight += l.wordsBytes()
	l.engine.weight += weight - l.weight
	l.weight = weight
}

// wordsBytes is the most memory that the link's copies of the peer's scopes, statements, requests and credentials take.
func (l *link) wordsBytes() (bytes int) {
	const nameBytes = 16 + limit.NameBytes
	scopes := [...]wire.Scope{
		l.wants, l.wanted, l.kept, l.listedScope, l.levelWith,
		l.claimed.WaitsIn, l.claimed.Handed, l.believed.WaitsIn, l.believed.Handed,
	}
	for _, scope := range scopes {
		bytes += nameBytes * len(scope.Groups)
	}
	bytes += nameBytes*len(l.unexplainedDrops) + idBytes*(len(l.offered)+len(l.wantLost))
	for _, parts := range [...][]coverage.Part{l.statement.Parts, l.unheeded} {
		if len(parts) > 0 {
			bytes += l.partsBytes
		}
	}
	for _, shown := range [...][]op.Verified{l.credentials, l.unproved, l.recalling.received} {
		for _, v := range shown {
			bytes += v.Op().Size()
		}
	}
	return bytes
}

// bytesOfParts is about the memory that a statement's parts take.
func bytesOfParts(parts []coverage.Part) (bytes int) {
	const partBytes = 80
	for i := range parts {
		bytes += partBytes + len(parts[i].Partition) + idBytes*(len(parts[i].Heads)+len(parts[i].Lacks))
	}
	return bytes
}

// mostFreed is the most memory that closing the link could give back.
func (l *link) mostFreed() int { return l.weight + l.list.SharedBytes() }

// shedWeight closes the heaviest links, until the rest are within the bound.
func (e *Engine) shedWeight() {
	excess := e.weight + missing.OpBytes*e.table.Len() - cmp.Or(e.config.LinkMemory, limit.AllLinksBytes)
	if excess <= 0 {
		return
	}
	for _, l := range slices.SortedStableFunc(slices.Values(e.links), func(a, b *link) int { return b.mostFreed() - a.mostFreed() }) {
		if excess <= 0 {
			return
		}
		excess -= l.mostFreed()
		l.close(errHeaviest)
		l.wake()
	}
}
