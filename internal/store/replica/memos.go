package replica

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"iter"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// memosFile has the memos of operations that have been cut or dropped from the log, since those come back without
// them. An action has none in the log; here its memo has the ids of its operations in place of results.
// Each entry is a length, a checksum, and then so many bytes: the operation's id and its memo.
const memosFile = requestsFile + ".results"

const memoHeader = 8

// keepMemos saves the memos that the log is about to lose, and those that it has lost
// before, as far as their requests are still remembered.
func (r *requests) keepMemos(memos iter.Seq2[op.ID, []byte]) error {
	kept := map[op.ID]bool{}
	return disk.Replace(r.folder, memosFile, func(file io.Writer) error {
		w := bufio.NewWriter(file) // Its errors are sticky.
		keep := func(id op.ID, memo []byte) bool {
			if len(memo) > memoBytes && r.byKey[requestKey(memo)].witness == id && !kept[id] {
				kept[id] = true
				w.Write(appendMemo(nil, id, memo))
			}
			return true
		}
		r.keptMemos(keep)
		memos(keep)
		return w.Flush()
	})
}

// cutMemos yields the memos of the device's own records that a cut removes.
func (r *requests) cutMemos(own iter.Seq[oplog.CutRecord]) iter.Seq2[op.ID, []byte] {
	actions := map[op.ID]answer{}
	for _, a := range r.byKey {
		if a.opCount() > 0 {
			actions[a.witness] = a
		}
	}
	return func(yield func(op.ID, []byte) bool) {
		var run []op.ID // the latest operations that share a time, as those of an action do
		var timeMs int64
		for cut := range own {
			if cut.Op.Body.Kind() == op.KindMerge {
				continue
			}
			if cut.Op.Time != timeMs {
				run, timeMs = nil, cut.Op.Time
			}
			run = append(run, cut.Op.ID)
			memo := ledger.MemoOfCut(cut)
			if a, found := actions[cut.Op.ID]; found && len(run) >= a.opCount() {
				memo = a.actionMemo(run[len(run)-a.opCount():])
			}
			if !yield(cut.Op.ID, memo) {
				return
			}
		}
	}
}

// droppedMemos yields the memos of the writes in a group, and of every action, since one may span several groups.
func (r *requests) droppedMemos(l *ledger.Ledger, own op.Key, group string) iter.Seq2[op.ID, []byte] {
	log := l.Log()
	return func(yield func(op.ID, []byte) bool) {
		for _, key := range slices.SortedFunc(maps.Keys(r.byKey), func(a, b requestKey) int { return bytes.Compare(a[:], b[:]) }) {
			a := r.byKey[key]
			p := log.Find(a.witness)
			var memo []byte
			switch {
			case p == 0 || !a.wrote:
			case a.opCount() > 0:
				memo = a.actionMemo(opsEndingIn(log, own, a.witness, a.opCount()))
			case log.PartitionOf(log.Entry(p).Author) == group:
				if record, err := log.Read(p); err == nil { // The log remembers a failure.
					memo = l.Memo(p, record)
				}
			}
			if !yield(a.witness, memo) {
				return
			}
		}
	}
}

// actionMemo is the memo of an action with these operations.
func (a answer) actionMemo(ops []op.ID) []byte {
	memo := a.memo()
	for _, id := range ops {
		memo = append(memo, id[:]...)
	}
	return memo
}

// keptOps returns the operations that an action had before a cut or a drop, or nil.
func (r *requests) keptOps(a answer) (ops []op.ID) {
	memo := r.keptMemo(a.witness)
	for id := range slices.Chunk(memo[min(len(memo), memoBytes):], len(op.ID{})) {
		if len(id) == len(op.ID{}) {
			ops = append(ops, op.ID(id))
		}
	}
	return ops
}

// keptMemo returns the memo that an operation had before it was cut or dropped from the log, or nil.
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

func appendMemo(b []byte, id op.ID, memo []byte) []byte {
	entry := append(id[:], memo...)
	b = binary.LittleEndian.AppendUint32(b, uint32(len(entry)))
	b = binary.LittleEndian.AppendUint32(b, crc32.ChecksumIEEE(entry))
	return append(b, entry...)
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
