package author

import (
	"iter"
	"slices"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// fetchedReceipts indexes the receipts of the device's own operations that were not written in this log,
// as after a restore. Those of local ones are not needed, since the folder has their whole answers.
type fetchedReceipts struct {
	scanned Pos // The saved operations up to here have been looked at.
	byTag   map[op.RequestTag]Pos
}

// FetchedReceipt finds the saved operation that completed a request in an earlier folder of the device
// with key k, or returns zero. It knows at least those that FetchedReceipts yields.
func (a *Author) FetchedReceipt(k op.Key, tag op.RequestTag) (p Pos, receipt op.Receipt) {
	a.indexReceipts(k)
	if p = a.receipts.byTag[tag]; p == 0 {
		return 0, receipt
	}
	return p, a.desk.Receipt(p)
}

// indexReceipts takes in what has been saved since its last call.
func (a *Author) indexReceipts(k op.Key) {
	index, saved := &a.receipts, a.log.Snapshot().Len()
	if index.scanned == saved {
		return
	}
	if index.byTag == nil {
		index.byTag = map[op.RequestTag]Pos{}
	}
	for _, chain := range a.desk.ChainsOf(k) {
		for p, receipt := range a.FetchedReceipts(chain, index.scanned) {
			if p <= saved {
				index.byTag[receipt.Request] = max(p, index.byTag[receipt.Request])
			}
		}
	}
	if a.desk.Err() == nil {
		index.scanned = saved
	}
}

// FetchedReceipts yields the receipts of a chain's operations after a position that were not written in this log, the latest
// first. It looks at limit.RequestIDs operations for each branch that a key may have, since a restored device cannot tell which was its own.
func (a *Author) FetchedReceipts(chain oplog.Author, after Pos) iter.Seq2[Pos, op.Receipt] {
	return func(yield func(Pos, op.Receipt) bool) {
		next := slices.Sorted(slices.Values(a.log.Tips(chain)))
		for left := limit.RequestIDs * min(len(next), limit.KeyBranches); left > 0 && next[len(next)-1] > after; left-- {
			p := next[len(next)-1]
			next = next[:len(next)-1]
			e := a.log.Entry(p)
			if at, met := slices.BinarySearch(next, e.Prev); !met {
				next = slices.Insert(next, at, e.Prev)
			}
			if ledger.IsWrittenHere(e.Mark) {
				continue
			}
			if receipt := a.desk.Receipt(p); receipt != (op.Receipt{}) && !yield(p, receipt) {
				return
			}
		}
	}
}
