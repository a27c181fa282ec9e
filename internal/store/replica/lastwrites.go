package replica

import (
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// A device that drops a group keeps the signed header of each author's last write there. An author
// who is restored from a backup asks this device, and learns from that header what it must wait for.

// lastWritesFact, followed by a group's name, is a fact of the folder's journal. The value is a count, and then the headers, the latest last.
const lastWritesFact = "last writes in "

// DroppedWrites gives, by author, the latest writes that drops of a group have deleted. It is nil if no drop has left a record of those.
func DroppedWrites(log *oplog.Log, group string) map[op.Key][]op.SignedHeader {
	headers, isKnown := readLastWrites(log, group)
	if !isKnown {
		return nil
	}
	byAuthor := map[op.Key][]op.SignedHeader{}
	for _, h := range slices.Backward(headers) {
		if len(byAuthor[h.Author]) < limit.KeyBranches {
			byAuthor[h.Author] = append(byAuthor[h.Author], h)
		}
	}
	return byAuthor
}

func readLastWrites(log *oplog.Log, group string) (headers []op.SignedHeader, isKnown bool) {
	r := codec.NewReader(log.Journal().Get(lastWritesFact + group))
	for range r.Count(r.Len(), len(op.Signature{}), "the number of last writes") {
		headers = append(headers, op.ReadSignedHeader(&r))
	}
	return headers, r.Err() == nil
}

// keepLastWrites records the ends of a group's branches, leftovers apart. What an earlier drop has recorded stays, unless it has come back.
func keepLastWrites(l *ledger.Ledger, group string) error {
	log, leftover := l.Log(), l.View().Leftover
	tips := map[Pos]bool{}
	for p, e := range log.Entries(1, log.Len()) {
		if log.PartitionOf(e.Author) == group && !leftover.Has(p) && e.Kind != op.KindProof { // Nobody signs a proof.
			delete(tips, e.Prev)
			tips[p] = true
		}
	}
	headers, _ := readLastWrites(log, group)
	headers = slices.DeleteFunc(headers, func(h op.SignedHeader) bool { return log.Find(h.ID()) != 0 })
	for _, p := range slices.Sorted(maps.Keys(tips)) {
		o, err := log.Op(p)
		if err != nil {
			return err
		}
		headers = append(headers, o.SignedHeader())
	}
	if err := log.Err(); err != nil {
		return err
	}
	fact := codec.AppendInt(nil, len(headers))
	for i := range headers {
		fact = headers[i].Append(fact)
	}
	return log.Journal().Put(lastWritesFact+group, fact)
}
