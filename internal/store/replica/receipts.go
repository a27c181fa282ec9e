package replica

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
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
func (r *Replica) answerInReceipt(requestID string) (a answer, found bool) {
	tag := r.Signer.TagOf(requestID)
	kept, found := r.droppedReceipts[tag]
	if p, receipt := r.Ledger.FetchedReceipt(r.Signer.Key(), tag); p != 0 {
		kept, found = keptReceipt{r.Log.ID(p), receipt.Outcome}, true
	}
	return answer{witness: kept.op, wrote: true, rowsAffected: kept.outcome, warning: restoredWarning}, found
}

// receiptsFile keeps the fetched receipts of the groups that have been dropped. Each record
// is a tag, an id, an outcome and a checksum.
const (
	receiptsFile = "requests.dropped"
	receiptBytes = 8 + 32 + 4 + 4
)

type keptReceipt struct {
	op      op.ID
	outcome uint32
}

// readReceipts passes over the records that are damaged.
func readReceipts(folder disk.FS) (map[op.RequestTag]keptReceipt, error) {
	file, err := readSectors(folder, receiptsFile)
	kept := map[op.RequestTag]keptReceipt{}
	for b := range slices.Chunk(file, receiptBytes) {
		if len(b) == receiptBytes && binary.LittleEndian.Uint32(b[44:]) == crc32.ChecksumIEEE(b[:44]) {
			kept[op.RequestTag(b)] = keptReceipt{op.ID(b[8:]), binary.LittleEndian.Uint32(b[40:])}
		}
	}
	return kept, err
}

// keepReceipts adds to the file those of a group that is about to be dropped.
func keepReceipts(folder disk.FS, l *ledger.Ledger, own op.Key, group string) error {
	log := l.Log()
	chain, hasWritten := log.AuthorIn(own, group)
	if !hasWritten {
		return log.Err()
	}
	kept, err := readReceipts(folder)
	if err != nil {
		return err
	}
	had := len(kept)
	for p, receipt := range l.FetchedReceipts(chain, 0) {
		if _, known := kept[receipt.Request]; !known {
			kept[receipt.Request] = keptReceipt{log.ID(p), receipt.Outcome}
		}
	}
	if err := log.Err(); err != nil || len(kept) == had {
		return err
	}
	var file []byte
	for tag, receipt := range kept {
		b := binary.LittleEndian.AppendUint32(slices.Concat(tag[:], receipt.op[:]), receipt.outcome)
		file = append(file, binary.LittleEndian.AppendUint32(b, crc32.ChecksumIEEE(b))...)
	}
	return disk.WriteFile(folder, receiptsFile, file)
}
