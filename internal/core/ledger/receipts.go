package ledger

import (
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// fetchedReceipts indexes the receipts of the device's own operations that were not written in this log,
// as after a restore. Those of local ones are not needed, since the folder has their whole answers.
type fetchedReceipts struct {
	scanned Pos // The saved operations up to here have been looked at.
	byTag   map[op.RequestTag]Pos
}

// FetchedReceipt finds the saved operation that completed a request in an earlier folder of the device with
// key k. It looks at the last limit.RequestIDs operations of the device's branch in each partition.
func (l *Ledger) FetchedReceipt(k op.Key, tag op.RequestTag) (p Pos, receipt op.Receipt) {
	l.indexReceipts(k)
	if p = l.receipts.byTag[tag]; p == 0 {
		return 0, receipt
	}
	if e := l.log.Entry(p); l.log.Top(e.Author)-e.Seq >= limit.RequestIDs {
		return 0, receipt
	}
	return p, l.receiptAt(p)
}

// indexReceipts takes in what has been saved since its last call.
func (l *Ledger) indexReceipts(k op.Key) {
	index, saved := &l.receipts, l.log.Snapshot().Len()
	if index.scanned == saved {
		return
	}
	if index.byTag == nil {
		index.byTag = map[op.RequestTag]Pos{}
	}
	for _, chain := range l.chainsOfKey(k) {
		p := l.ownTip(k, l.log.PartitionOf(chain))
		for steps := 0; p > index.scanned && steps < limit.RequestIDs; steps++ {
			e := l.log.Entry(p)
			if p <= saved && flags(e.Mark.Flags)&flagLocal == 0 {
				if receipt := l.receiptAt(p); receipt != (op.Receipt{}) {
					index.byTag[receipt.Request] = max(p, index.byTag[receipt.Request])
				}
			}
			p = e.Prev
		}
	}
	if l.failure() == nil {
		index.scanned = saved
	}
}

func (l *Ledger) receiptAt(p Pos) op.Receipt {
	record := l.source.read(p)
	receipt, err := op.ReadReceipt(record.Seq, record.Rest)
	l.source.fail(p, err)
	return receipt
}
