package ledger

import (
	"fmt"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// An original is what only its own log knows of an operation.
type original struct {
	received int64
	local    bool
	recalled bool
	presumed bool
	memo     []byte
}

var errBadSavedSignature = fmt.Errorf("%w: a saved operation has a bad signature", oplog.ErrDamaged)

// Copy gives another ledger the saved operations from first to last, but for some. Each
// operation is verified and judged again, and keeps its memo and the time when it was received.
func (l *Ledger) Copy(first, last Pos, isLeftOut func(Pos) bool, to *Ledger) error {
	var (
		ops       []*op.Op
		originals []original
		bytes     int
	)
	for p, record := range l.log.Scan(first, last) {
		if isLeftOut(p) {
			continue
		}
		o, err := l.log.Assemble(p, record)
		if err != nil {
			return err
		}
		ops, originals = append(ops, o), append(originals, l.originalOf(p, record))
		bytes += o.Size()
		if len(ops) < limit.ImportBatchOps && bytes < limit.ImportBatchBytes {
			continue
		}
		if err := to.saveCopies(op.VerifyAll(ops), originals); err != nil {
			return err
		}
		ops, originals, bytes = nil, nil, 0
	}
	if err := l.failure(); err != nil {
		return err
	}
	return to.saveCopies(op.VerifyAll(ops), originals)
}

func (l *Ledger) originalOf(p Pos, record oplog.Record) original {
	return original{
		received: record.Received,
		local:    flags(record.Mark.Flags)&flagLocal != 0,
		recalled: flags(record.Mark.Flags)&flagRecalled != 0,
		presumed: flags(record.Mark.Flags)&flagPresumed != 0,
		memo:     append([]byte(nil), l.Memo(p, record)...),
	}
}

// saveCopies makes one commit for each run of operations that were received together.
func (l *Ledger) saveCopies(ops []op.Verified, originals []original) error {
	for i, v := range ops {
		if err := l.stageCopy(v, originals[i]); err != nil {
			return err
		}
		received := originals[i].received
		if i+1 < len(ops) && originals[i+1].received == received {
			continue
		}
		if _, err := l.Commit(received); err != nil {
			return err
		}
	}
	return nil
}

func (l *Ledger) stageCopy(v op.Verified, from original) error {
	o := v.Op()
	if o == nil {
		return errBadSavedSignature
	}
	parents, missing := l.Resolve(o)
	if len(missing) > 0 {
		return fmt.Errorf("copying operation %s: its parent %s is missing", o.ID.Short(), missing[0].Short())
	}
	valid, err := l.CheckFully(v, parents)
	if err != nil {
		return fmt.Errorf("copying operation %s: %w", o.ID.Short(), err)
	}
	valid.local, valid.memo = from.local, from.memo
	valid.recalled, valid.presumed = from.recalled, from.presumed
	l.Append(valid)
	return nil
}
