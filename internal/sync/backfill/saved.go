package backfill

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
	"time"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/dag"
)

// Loans stay in the log, which does not say who brought them. So their accounts are saved too.
//
// The encoding is a checksum, and then for each account its borrower, its flags, its raises, its roomAt
// and its loans. A loan is its id and its child's, since indexes and chains' numbers do not outlast a run.

// An account's flags.
const (
	flagExempt = 1 << iota
	flagStray
)

// mostRaises is more than could be earned in a century, and keeps the next wait from overflowing.
const mostRaises = 25

// TakeChanges encodes all the accounts. It returns nil if no loan has been added since the last call.
func (l *Loans) TakeChanges(history dag.Reader) []byte {
	if !l.changed {
		return nil
	}
	l.changed = false
	b := make([]byte, crc32.Size)
	for key, ac := range l.accounts {
		var flags byte
		if key.mayBeExempt {
			flags |= flagExempt
		}
		if key.chain == strayProofs {
			flags |= flagStray
		}
		b = append(append(b, key.Carrier[:]...), key.Peer[:]...)
		b = codec.AppendInt(append(b, flags), ac.raises)
		b = binary.LittleEndian.AppendUint64(b, uint64(ac.roomAt.UnixMilli()))
		b = codec.AppendInt(b, len(ac.loans))
		for _, open := range ac.loans {
			b = append(append(b, open.id[:]...), open.child[:]...)
		}
	}
	binary.LittleEndian.PutUint32(b, crc32.ChecksumIEEE(b[crc32.Size:]))
	return b
}

// Restore takes in what TakeChanges returned in an earlier run. It leaves out the loans that the
// history has lost since, in a crash or a repair.
func (l *Loans) Restore(history dag.Reader, saved []byte) error {
	if len(saved) == 0 {
		return nil
	}
	if len(saved) < crc32.Size || binary.LittleEndian.Uint32(saved) != crc32.ChecksumIEEE(saved[crc32.Size:]) {
		return errors.New("the accounts of loans have a wrong checksum")
	}
	l.accounts = map[accountKey]*account{}
	r := codec.NewReader(saved[crc32.Size:])
	for r.Len() > 0 && r.Err() == nil {
		var key accountKey
		r.Fill(key.Carrier[:])
		r.Fill(key.Peer[:])
		flags := r.Byte()
		ac := &account{raises: int(r.AtMost(mostRaises, "the number of raises"))}
		ac.roomAt = time.UnixMilli(int64(r.Uint64()))
		for range r.Count(math.MaxInt32, 2*len(op.ID{}), "the number of loans") {
			var open loan
			r.Fill(open.id[:])
			r.Fill(open.child[:])
			if open.index = history.Find(open.id); open.index != 0 {
				ac.loans = append(ac.loans, open)
			}
		}
		if len(ac.loans) == 0 {
			continue
		}
		key.chain, key.mayBeExempt = history.Entry(ac.loans[0].index).Author, flags&flagExempt != 0
		if flags&flagStray != 0 {
			key.chain = strayProofs
		}
		l.accounts[key] = ac
	}
	return r.Finish()
}
