package alert

import (
	"cmp"
	"slices"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A tally is what each key has spent under its live grants. Counting 40,000 keys takes as long as
// all else that a quiet replica does in five seconds, so after a few operations only their authors are counted again.
type tally struct {
	writers   flat.Array[apitype.Writer] // in order of key
	halfSpent []op.Key                   // all that have used half of an allowance, and perhaps others, in order
	// These are as of the last update.
	length    ledger.Pos
	cancelled bitmap.Set
}

// update reports whether so much has come since the last that the tally is not worth its memory.
func (t *tally) update(l *ledger.Ledger) (isBusy bool) {
	const keysPerOp = 8 // Counting one operation's author costs as much as so many keys do in a whole count.
	view := l.View()
	isMuch := int(view.Len-t.length) > l.Log().Authors()/keysPerOp
	if isMuch || t.writers.Len() == 0 || !t.countAuthors(l) {
		t.countAll(l)
	}
	slices.SortFunc(t.halfSpent, op.Key.Compare)
	isBusy = isMuch && t.length > 0
	t.halfSpent, t.length, t.cancelled = slices.Compact(t.halfSpent), view.Len, view.Cancelled
	return isBusy
}

func (t *tally) release() {
	t.writers.Release()
	t.writers, t.halfSpent = flat.Array[apitype.Writer]{}, nil
}

func (t *tally) noteAccount(key op.Key, spent, allowance uint64) {
	if spent >= allowance/2 {
		t.halfSpent = append(t.halfSpent, key)
	}
}

func (t *tally) countAll(l *ledger.Ledger) {
	t.release()
	t.writers = flat.Reserve[apitype.Writer](l.Log().Authors())
	l.Roster().VisitSpending(func(key op.Key, spent, allowance uint64) {
		if key != (op.Key{}) { // the founders' grant has no key
			t.writers.Append(apitype.Writer{Key: key, Spent: spent})
		}
		t.noteAccount(key, spent, allowance)
	})
	sumByKey(&t.writers)
}

// countAuthors counts the authors of the new operations. It reports false if any other key's figures may have changed.
func (t *tally) countAuthors(l *ledger.Ledger) bool {
	if added, removed := bitmap.Diff(t.cancelled, l.View().Cancelled); len(added)+len(removed)+len(l.TurningPoints(t.length)) > 0 {
		return false
	}
	counted := map[op.Key]bool{}
	for _, e := range l.Log().Entries(t.length+1, l.View().Len) {
		key := l.Log().KeyOf(e.Author)
		concernsOthers := e.Kind != op.KindRows && e.Kind != op.KindMerge && e.Kind != op.KindGrants
		if concernsOthers || !counted[key] && !t.count(key, l.Roster().SpendingOf(key)) {
			return false
		}
		counted[key] = true
	}
	return true
}

// count takes in one key's accounts. It reports false if the key may have more than those.
func (t *tally) count(key op.Key, accounts []ledger.Spender) bool {
	writer := apitype.Writer{Key: key}
	for _, account := range accounts {
		writer.Spent += account.Spent
		t.noteAccount(key, account.Spent, account.Allowance)
	}
	at, isKnown := slices.BinarySearchFunc(t.writers.Items(), key, func(w apitype.Writer, key op.Key) int { return w.Key.Compare(key) })
	if !isKnown && writer.Spent > 0 {
		t.writers.Append(writer)
		copy(t.writers.Items()[at+1:], t.writers.Items()[at:])
	}
	if isKnown || writer.Spent > 0 {
		t.writers.Set(at, writer)
	}
	return len(accounts) < limit.Listed
}

// sumByKey sorts some writers by their keys, and adds up those that have the same key.
func sumByKey(writers *flat.Array[apitype.Writer]) {
	all := writers.Items()
	slices.SortFunc(all, func(a, b apitype.Writer) int {
		if first, second := word(a.Key), word(b.Key); first != second {
			return cmp.Compare(first, second)
		}
		return a.Key.Compare(b.Key)
	})
	summed := all[:0]
	for _, writer := range all {
		if last := len(summed) - 1; last >= 0 && summed[last].Key == writer.Key {
			summed[last].Spent += writer.Spent
		} else {
			summed = append(summed, writer)
		}
	}
	writers.Truncate(len(summed))
}
