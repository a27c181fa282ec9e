package backfill

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"maps"
	"math"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/dag"
)

// Loans stay in the log, which does not say who brought them. So their accounts are saved too.
//
// What is saved is a log of changes, so that a save costs no more for all the loans before it. It is
// compacted at each start. Until then it grows by less than the operations that are lent.
//
// A batch of changes is a checksum, a length, and a record for each account that has changed. That has
// the account's number, borrower, flags, raises and wait, the loans that have been replaced, and the new
// ones. A loan is its id and its child's, since indexes and chains' numbers do not outlast a run.
// Repayments are not recorded, since the history shows them.

const batchHeader = crc32.Size + 4

// An account's flags.
const (
	flagExempt = 1 << iota
	flagStray
)

func (l *Loans) noteChange(ac *account) {
	if !ac.isChanged {
		ac.isChanged = true
		l.changed = append(l.changed, ac)
	}
}

// noteWait is for an account that has been refused.
func (l *Loans) noteWait(ac *account) {
	if ac.wait.isWorthSaving() {
		ac.wait.savedInRun = ac.wait.inRun
		l.hasWaited = true
		l.noteChange(ac)
	}
}

// HasWaited reports whether the changes are to be saved even if no operation is.
func (l *Loans) HasWaited() bool { return l.hasWaited }

// TakeChanges encodes what has changed since the last call, or returns nil. The first result of a
// run replaces what earlier runs have saved, and each later one is appended.
func (l *Loans) TakeChanges() []byte {
	if len(l.changed) == 0 {
		return nil
	}
	b := make([]byte, batchHeader)
	for _, ac := range l.changed {
		b = ac.appendChanges(b)
	}
	l.changed, l.hasWaited = nil, false
	binary.LittleEndian.PutUint32(b[crc32.Size:], uint32(len(b)-batchHeader))
	binary.LittleEndian.PutUint32(b, crc32.ChecksumIEEE(b[crc32.Size:]))
	return b
}

// appendChanges appends the account's record, and takes it for saved.
func (ac *account) appendChanges(b []byte) []byte {
	var flags byte
	if ac.key.mayBeExempt {
		flags |= flagExempt
	}
	if ac.key.chain == strayProofs {
		flags |= flagStray
	}
	b = binary.LittleEndian.AppendUint64(b, ac.number)
	b = append(append(b, ac.key.Carrier[:]...), ac.key.Peer[:]...)
	b = codec.AppendInt(append(b, flags), ac.raises)
	b = binary.LittleEndian.AppendUint64(b, uint64(ac.wait.length))
	b = binary.LittleEndian.AppendUint64(b, uint64(ac.wait.until.UnixMilli()))
	b = codec.AppendInt(b, len(ac.replaced))
	for _, id := range ac.replaced {
		b = append(b, id[:]...)
	}
	firstNew := len(ac.loans)
	for firstNew > 0 && !ac.loans[firstNew-1].isSaved {
		firstNew--
		ac.loans[firstNew].isSaved = true
	}
	b = codec.AppendInt(b, len(ac.loans)-firstNew)
	for _, open := range ac.loans[firstNew:] {
		b = append(append(b, open.id[:]...), open.child[:]...)
	}
	ac.isChanged, ac.replaced = false, nil
	return b
}

// Restore takes in what an earlier run has saved. It leaves out the loans that the history has lost
// since, in a crash or a repair. If a batch is torn or damaged, it keeps those before it, and returns an error.
// All that it keeps counts as changed.
func (l *Loans) Restore(history dag.Reader, saved []byte) error {
	accounts := savedAccounts{}
	var err error
	for len(saved) > 0 && err == nil {
		saved, err = accounts.readBatch(saved)
	}
	l.accounts = map[accountKey]*account{}
	for _, number := range slices.Sorted(maps.Keys(accounts)) {
		l.reopen(history, accounts[number])
	}
	return err
}

func (l *Loans) reopen(history dag.Reader, saved *savedAccount) {
	var loans []loan
	for id, child := range saved.children {
		if i := history.Find(id); i != 0 && history.Find(child) == 0 {
			loans = append(loans, loan{index: i, id: id, child: child})
		}
	}
	if len(loans) == 0 {
		return
	}
	slices.SortFunc(loans, func(a, b loan) int { return cmp.Compare(a.index, b.index) })
	key := accountKey{saved.borrower, history.Entry(loans[0].index).Author, saved.flags&flagExempt != 0}
	if saved.flags&flagStray != 0 {
		key.chain = strayProofs
	}
	// An account that was forgotten, and opened again, has been saved under two numbers.
	ac := l.accounts[key]
	if ac == nil {
		ac = l.open(key)
	}
	ac.loans, ac.raises, ac.wait = append(ac.loans, loans...), saved.raises, saved.wait
	l.noteChange(ac)
}

// savedAccounts has the accounts of an earlier run, by their numbers.
type savedAccounts map[uint64]*savedAccount

type savedAccount struct {
	borrower Borrower
	flags    byte
	raises   int
	wait     wait
	children map[op.ID]op.ID // by the ids of the loans
}

var errBadBatch = errors.New("the accounts of loans are cut short or damaged")

// readBatch applies the first batch, and returns the others.
func (s savedAccounts) readBatch(b []byte) (rest []byte, err error) {
	if len(b) < batchHeader {
		return nil, errBadBatch
	}
	end := batchHeader + uint64(binary.LittleEndian.Uint32(b[crc32.Size:]))
	if end > uint64(len(b)) || binary.LittleEndian.Uint32(b) != crc32.ChecksumIEEE(b[crc32.Size:end]) {
		return nil, errBadBatch
	}
	r := codec.NewReader(b[batchHeader:end])
	for r.Len() > 0 && r.Err() == nil {
		number := r.Uint64()
		if s[number] == nil {
			s[number] = &savedAccount{children: map[op.ID]op.ID{}}
		}
		s[number].readChanges(&r)
	}
	return b[end:], r.Finish()
}

func (ac *savedAccount) readChanges(r *codec.Reader) {
	r.Fill(ac.borrower.Carrier[:])
	r.Fill(ac.borrower.Peer[:])
	ac.flags = r.Byte()
	ac.raises = int(r.AtMost(math.MaxInt32, "the number of raises"))
	ac.wait = wait{length: time.Duration(r.Uint64()), isRestored: true}
	ac.wait.until = time.UnixMilli(int64(r.Uint64()))
	var id, child op.ID
	for range r.Count(math.MaxInt32, len(id), "the number of replaced loans") {
		r.Fill(id[:])
		delete(ac.children, id)
	}
	for range r.Count(math.MaxInt32, 2*len(id), "the number of loans") {
		r.Fill(id[:])
		r.Fill(child[:])
		ac.children[id] = child
	}
}
