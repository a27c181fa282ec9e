package watch

import (
	"cmp"
	"errors"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/tables"
)

// The log alone does not say how far an anchor on an author moves a write, so a watch asks the row's history.

// A timeFinder lists a row's writes, with the times that the present verdicts give them. It fails with tables.ErrNoTable after a drop.
type timeFinder func(table schema.TableID, key string) ([]merge.Stamp, error)

// timesIn is a source's timeFinder. Each call takes a flush.
func timesIn(s Source) timeFinder {
	return func(table schema.TableID, key string) ([]merge.Stamp, error) {
		latest, err := s.Flushed()
		if err != nil {
			return nil, err
		}
		defer latest.Release()
		return latest.Stamps(s.Life(), table, []byte(key))
	}
}

// placed gives a write the time that it has in its row's history. A failure is kept in w.err.
func (w *overwriteWatch) placed(write merge.Stamp, table schema.TableID, key []byte) merge.Stamp {
	f, row := w.anchors, merge.RowKey{Table: table, Key: string(key)}
	signed := merge.Stamp{Pos: write.Pos, Place: write.Place}
	if _, isKnown := f.times[signed]; !isKnown || f.timesOf != row || f.timesUnder != w.view.Generation {
		stamps, err := f.findTimes(table, row.Key)
		if !errors.Is(err, tables.ErrNoTable) {
			w.err = cmp.Or(w.err, err)
		}
		f.times, f.timesOf, f.timesUnder = map[merge.Stamp]int64{}, row, w.view.Generation
		for _, s := range stamps {
			f.times[merge.Stamp{Pos: s.Pos, Place: s.Place}] = s.Time
		}
	}
	write.Time = max(write.Time, f.times[signed])
	return write
}
