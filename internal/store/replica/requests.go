package replica

import (
	"crypto/sha256"
	"slices"

	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/local"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// The folder's journal has the answers to the latest request ids. It commits each together with the
// request's operations, so a retry finds either both or neither.

func keyOfRequest(id string) local.RequestKey {
	sum := sha256.Sum256([]byte(id))
	return local.RequestKey(sum[:])
}

// isAction is set in the outcome of an action, whose other bits then count its operations. Its results are their ids.
const isAction = 1 << 31

// savedCounterBack is set in the outcome of a transaction if it has counterWarning. The other bits count the rows affected.
const savedCounterBack = 1 << 30

const counterWarning = "a counter was saved back with its row at the value that it had, which is no recount, so other devices' " +
	"earlier additions will still be added to it; to record a count, write SET n = recount(x)"

// IsInJournal reports whether the folder's journal has an answer to a request id. It is safe on any goroutine.
func (r *Replica) IsInJournal(requestID string) bool {
	_, isKnown := r.Log.Journal().Answer(keyOfRequest(requestID))
	return isKnown
}

// IsInDoubt reports whether a request id has an answer whose operation has been cut from the log since.
func (r *Replica) IsInDoubt(requestID string) bool {
	a, isKnown := r.Log.Journal().Answer(keyOfRequest(requestID))
	return isKnown && !r.stands(a)
}

func (r *Replica) stands(a local.Answer) bool { return a.IsDropped || r.Log.Find(a.Witness) != 0 }

// Answered returns the first answer to a request id, if it stands. The answer to a write
// that is only staged is true once Commit has succeeded.
func (r *Replica) Answered(requestID string) (Result, bool) {
	if requestID == "" {
		return Result{}, false
	}
	a, isKnown := r.latestAnswer(keyOfRequest(requestID))
	isKnown = isKnown && r.stands(a)
	// A retry that came before its write was fetched may have run afresh, and written nothing.
	if !isKnown || !a.Wrote {
		if first, found := r.answerInReceipt(requestID); found {
			a, isKnown = first, true
		}
	}
	if !isKnown {
		return Result{}, false
	}
	result := resultOf(a)
	if a.Outcome&isAction != 0 {
		result = r.withOps(result, r.opsOf(a))
	} else {
		result.Results, result.IsResultsLost = readResults(r.resultsOf(a)), a.Warning == restoredWarning
	}
	return result, true
}

func (r *Replica) latestAnswer(key local.RequestKey) (local.Answer, bool) {
	for _, a := range slices.Backward(r.Log.StagedAnswers()) {
		if a.Key == key {
			return a, true
		}
	}
	return r.Log.Journal().Answer(key)
}

// opsOf lists the operations of an action that has been answered. An answer from a receipt, or from a log of version 9, may not have them.
func (r *Replica) opsOf(a local.Answer) (ids []op.ID) {
	count := int(a.Outcome &^ isAction)
	if len(a.Results) != count*len(op.ID{}) {
		return opsEndingIn(r.Log, r.Signer.Key(), a.Witness, count)
	}
	for id := range slices.Chunk(a.Results, len(op.ID{})) {
		ids = append(ids, op.ID(id))
	}
	return ids
}

// opsEndingIn lists an action's operations, given the last. They were saved in a row, but
// for merges. It returns nil if a repair or a drop has parted them since.
func opsEndingIn(log *oplog.Log, own op.Key, last op.ID, count int) (ids []op.ID) {
	var timeMs int64
	for p := log.Find(last); p > 0 && len(ids) < count; p-- {
		o, err := log.Op(p)
		if err != nil || o.Author != own || len(ids) > 0 && o.Time != timeMs {
			return nil
		}
		if o.Body.Kind() != op.KindMerge {
			ids, timeMs = append(ids, o.ID), o.Time
		}
	}
	slices.Reverse(ids)
	return ids
}

// resultsOf gives a transaction's encoded results. A log of version 9 also had them in the operation's memo, after the key and the outcome.
func (r *Replica) resultsOf(a local.Answer) []byte {
	const memoHeader = len(local.RequestKey{}) + 4
	p := r.Log.Find(a.Witness)
	if len(a.Results) > 0 || !a.Wrote || p == 0 {
		return a.Results
	}
	record, err := r.Log.Read(p)
	if err != nil { // The log remembers the failure.
		return nil
	}
	memo := r.Ledger.Memo(p, record)
	return memo[min(len(memo), memoHeader):]
}

// answer makes the result of a request whose last operation is staged at p, or that staged none if p is zero, and has Commit remember it.
func (r *Replica) answer(requestID string, p Pos, outcome int64, results []byte, warning string) Result {
	a := local.Answer{Wrote: p != 0, Outcome: uint32(outcome), Warning: warning}
	if a.Wrote || len(results) <= limit.RememberedIdleBytes {
		a.Results = results
	}
	if !a.Wrote {
		p = r.Log.Len()
	}
	a.Witness = r.Log.ID(p)
	if requestID == "" {
		return resultOf(a)
	}
	if a.Outcome&isAction != 0 {
		for _, id := range r.opsOf(a) {
			a.Results = append(a.Results, id[:]...)
		}
	}
	a.Key = keyOfRequest(requestID)
	r.Log.StageAnswer(a)
	return resultOf(a)
}

func resultOf(a local.Answer) Result {
	result := Result{Warning: a.Warning}
	if a.Wrote {
		result.Op = &a.Witness
	}
	if a.Outcome&isAction == 0 {
		result.RowsAffected = int64(a.Outcome &^ savedCounterBack)
		if a.Outcome&savedCounterBack != 0 {
			result.Warning = counterWarning
		}
	}
	return result
}

// keepAnswers has the answers stand whose operations are about to leave the log.
func keepAnswers(log *oplog.Log, isLeaving func(Pos) bool) error {
	var dropped []local.RequestKey
	for key, witness := range log.Journal().Witnesses() {
		if p := log.Find(witness); p != 0 && isLeaving(p) {
			dropped = append(dropped, key)
		}
	}
	if err := log.Err(); err != nil {
		return err
	}
	return log.Journal().MarkDropped(dropped)
}

// outlastDrop has the answers and the receipts in a group stand once that is dropped.
func outlastDrop(l *ledger.Ledger, own op.Key, group string) error {
	log := l.Log()
	if err := keepAnswers(log, isInGroup(log, group)); err != nil {
		return err
	}
	kept := readReceipts(log.Journal())
	if chain, hasWritten := log.AuthorIn(own, group); hasWritten {
		kept.add(log, author.New(l.Desk()).FetchedReceipts(chain, 0))
	}
	return kept.save(log)
}
