package replica

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"iter"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/local"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// A request to an earlier folder of this device's is known only by the receipt in its last operation.

const restoredWarning = "this request was saved before the device was restored, and the results and warnings of its first answer are no longer known"

// receiptFor is the receipt in the last operation of a request, whose answer will have that rowsAffected.
func (r *Replica) receiptFor(requestID string, rowsAffected int64) op.Receipt {
	if requestID == "" {
		return op.Receipt{}
	}
	return op.Receipt{Request: r.Signer.TagOf(requestID), Outcome: uint32(rowsAffected)}
}

// answerInReceipt is what an operation that has been fetched says of a request.
func (r *Replica) answerInReceipt(requestID string) (a local.Answer, found bool) {
	tag := r.Signer.TagOf(requestID)
	kept, found := r.receipts[tag]
	if p, receipt := r.Author.FetchedReceipt(r.Signer.Key(), tag); p != 0 {
		kept, found = keptReceipt{r.Log.ID(p), receipt.Outcome}, true
	}
	return local.Answer{Witness: kept.op, Wrote: true, Outcome: kept.outcome, Warning: restoredWarning}, found
}

// keptReceipts has the receipts that the ledger does not find: those of the groups that have been dropped, and those
// of local writes whose answers have been lost. In the journal, each is a tag, an id, an outcome and a checksum.
type keptReceipts map[op.RequestTag]keptReceipt

type keptReceipt struct {
	op      op.ID
	outcome uint32
}

func readReceipts(journal *local.Journal) keptReceipts {
	const receiptBytes = 8 + 32 + 4 + 4
	kept := keptReceipts{}
	for b := range slices.Chunk(journal.Get(local.ReceiptsFact), receiptBytes) {
		if len(b) == receiptBytes && binary.LittleEndian.Uint32(b[44:]) == crc32.ChecksumIEEE(b[:44]) {
			kept[op.RequestTag(b)] = keptReceipt{op.ID(b[8:]), binary.LittleEndian.Uint32(b[40:])}
		}
	}
	return kept
}

func (kept keptReceipts) add(log *oplog.Log, receipts iter.Seq2[Pos, op.Receipt]) {
	for p, receipt := range receipts {
		if _, isKnown := kept[receipt.Request]; !isKnown {
			kept[receipt.Request] = keptReceipt{log.ID(p), receipt.Outcome}
		}
	}
}

func (kept keptReceipts) save(log *oplog.Log) error {
	var value []byte
	for _, tag := range slices.SortedFunc(maps.Keys(kept), func(a, b op.RequestTag) int { return bytes.Compare(a[:], b[:]) }) {
		receipt := kept[tag]
		b := binary.LittleEndian.AppendUint32(slices.Concat(tag[:], receipt.op[:]), receipt.outcome)
		value = append(value, binary.LittleEndian.AppendUint32(b, crc32.ChecksumIEEE(b))...)
	}
	if err := log.Err(); err != nil || bytes.Equal(value, log.Journal().Get(local.ReceiptsFact)) {
		return err
	}
	return log.Journal().Put(local.ReceiptsFact, value)
}

// recallReceipts reads the kept receipts. If both copies of some answers are lost, it adds those of the device's latest writes.
func (r *Replica) recallReceipts() error {
	journal := r.Log.Journal()
	r.receipts = readReceipts(journal)
	if !journal.LacksAnswers() {
		return nil
	}
	r.receipts.add(r.Log, r.localReceipts)
	if r.receipts.save(r.Log) == nil { // Otherwise the next start reads them again.
		_ = journal.ForgetLackOfAnswers()
	}
	return r.Log.Err()
}

// localReceipts yields the receipts of the latest requests that were written in this log, the last first.
func (r *Replica) localReceipts(yield func(Pos, op.Receipt) bool) {
	var written []Pos
	for p, e := range r.Log.Entries(1, r.Log.Len()) {
		if ledger.IsWrittenHere(e.Mark) {
			written = append(written, p)
		}
	}
	left := limit.RequestIDs
	for _, p := range slices.Backward(written) {
		record, err := r.Log.Read(p)
		if err != nil || left == 0 { // The log remembers a failure.
			return
		}
		if receipt, err := op.ReadReceipt(record.Seq, record.Rest); err == nil && receipt != (op.Receipt{}) {
			left--
			if !yield(p, receipt) {
				return
			}
		}
	}
}
