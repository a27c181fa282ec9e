package replica

import (
	"bufio"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"iter"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// memosFile has the memos of operations that have been cut from the log, since those come back without
// them. Each entry is a length, a checksum, and then so many bytes: the operation's id and its memo.
const memosFile = requestsFile + ".results"

const memoHeader = 8

// keepMemos saves the memos that are about to be cut, and those of earlier cuts, as
// far as their requests are still remembered. If the disk is full it does without.
func (r *requests) keepMemos(own iter.Seq[oplog.CutRecord]) error {
	kept := map[op.ID]bool{}
	err := disk.Replace(r.folder, memosFile, func(file io.Writer) error {
		w := bufio.NewWriter(file) // Its errors are sticky.
		keep := func(id op.ID, memo []byte) bool {
			if len(memo) > memoBytes && r.byKey[requestKey(memo)].witness == id && !kept[id] {
				kept[id] = true
				entry := append(id[:], memo...)
				head := binary.LittleEndian.AppendUint32(nil, uint32(len(entry)))
				w.Write(binary.LittleEndian.AppendUint32(head, crc32.ChecksumIEEE(entry)))
				w.Write(entry)
			}
			return true
		}
		for cut := range own {
			keep(cut.Op.ID, ledger.MemoOfCut(cut))
		}
		r.keptMemos(keep)
		return w.Flush()
	})
	if disk.IsFull(err) {
		return nil
	}
	return err
}

// keptMemo returns the memo that an operation had before it was cut from the log, or nil.
func (r *requests) keptMemo(id op.ID) []byte {
	for of, memo := range r.keptMemos {
		if of == id {
			return memo
		}
	}
	return nil
}

// keptMemos yields the entries of memosFile, as far as they can be read. The
// others' retries lack their results, which is better than a repair that cannot go on.
func (r *requests) keptMemos(yield func(op.ID, []byte) bool) {
	if found, _ := disk.Exists(r.folder, memosFile); !found {
		return
	}
	file, err := r.folder.Open(memosFile)
	if err != nil {
		return
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return
	}
	for in := bufio.NewReader(io.NewSectionReader(file, 0, size)); ; {
		id, memo, err := readMemo(in)
		if err != nil || !yield(id, memo) {
			return
		}
	}
}

var errBadMemo = errors.New("a kept memo is damaged")

func readMemo(in io.Reader) (id op.ID, memo []byte, err error) {
	var head [memoHeader]byte
	if _, err := io.ReadFull(in, head[:]); err != nil {
		return id, nil, err
	}
	size := int(binary.LittleEndian.Uint32(head[:]))
	if size < len(id) || size > len(id)+memoBytes+limit.RememberedBytes {
		return id, nil, errBadMemo
	}
	entry := make([]byte, size)
	if _, err := io.ReadFull(in, entry); err != nil {
		return id, nil, err
	}
	if crc32.ChecksumIEEE(entry) != binary.LittleEndian.Uint32(head[4:]) {
		return id, nil, errBadMemo
	}
	return op.ID(entry), entry[len(id):], nil
}
