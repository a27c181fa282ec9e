package tables

import (
	"cmp"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A Clash is the arrival of a write to some lives of a key, which has an earlier write to other lives.
type Clash struct {
	Row            merge.RowKey
	At             Pos
	Earlier, Later op.Lives
}

// KeyLives divides those of a clash's lives that were present.
type KeyLives struct {
	Shown, Hidden op.Lives
	// RestsOn has the encoded primary keys of the rows that the answer was read from.
	RestsOn map[string]bool
	// RestsOnNews says that the verdict on an operation that is news was asked for.
	RestsOnNews bool
}

// LivesAt says which lives showed just after a clash, under the present verdicts and the schema of that time.
// The finder keeps what it has read, so the clashes of one key or one operation cost little more than the first.
// IsNews, which may be nil, picks out the operations whose verdicts have changed.
func (w *WriteFinder) LivesAt(c Clash, isNews func(Pos) bool) (lives KeyLives, _ error) {
	f := w.fold
	f.db.guard(func() {
		if w.source == nil {
			w.source = newConflictSource(f)
		}
		defer w.source.trim()
		held := &logPrefix{source: w.source, end: c.At, isNews: isNews}
		names := slices.AppendSeq(slices.Collect(c.Earlier.All()), c.Later.All())
		lives.Shown, lives.Hidden, lives.RestsOn = w.source.scan.Divide(f.view.CatalogUpTo(c.At), held, c.Row.Table, op.ReadValues(nil, []byte(c.Row.Key)), names)
		lives.RestsOnNews = held.hasMetNews
	})
	return lives, w.failure("judge a key's lives")
}

// A logPrefix is the live operations up to a clash.
type logPrefix struct {
	source     *conflictSource
	end        Pos
	isNews     func(Pos) bool
	hasMetNews bool
}

func (l *logPrefix) Has(p Pos) bool {
	if p > l.end {
		return false
	}
	l.hasMetNews = l.hasMetNews || l.isNews != nil && l.isNews(p)
	return l.source.Has(p)
}

func (l *logPrefix) Horizon(string) Pos { return l.end }

// Rivals reports whether a key has had several lives. If one of some lives shows, it also gives merge.Row.Rivals.
func (w *WriteFinder) Rivals(k merge.RowKey, lives op.Lives, timeMs int64) (isDivided bool, rivals []merge.Stamp, _ error) {
	f := w.fold
	f.db.guard(func() {
		row := f.own.decode(f.stateOf(k))
		if isDivided = row.IsDivided(); row.Shown && slices.ContainsFunc(slices.Collect(lives.All()), row.IsMember) {
			var err error
			rivals, err = row.Rivals(lives, timeMs, &f.own.archive, f.own)
			f.db.ok(asDamage(err))
		}
	})
	return isDivided, rivals, w.failure("read a key's lives")
}

func (w *WriteFinder) failure(step string) error {
	if err := cmp.Or(w.fold.log.Err(), w.conn.Cause(w.fold.db.err)); err != nil {
		return fmt.Errorf("%s: %w", step, err)
	}
	return nil
}
