package replica

import (
	"fmt"
	"math"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/store/tables"
)

// A local rowid is in no operation, and no checkpoint holds the tables during a rebuild. So the journal keeps the numbers that
// this device's transactions give meanwhile, with one fact for each showing, until the rebuilt tables have taken over.

func rowIDFact(number int) string { return fmt.Sprint("rowids ", number) }

// recallRowIDs hands the journal's numbers to tables that have just been opened.
func (r *Replica) recallRowIDs() {
	for r.rowIDFacts = nil; ; {
		name := rowIDFact(len(r.rowIDFacts))
		fact := r.Log.Journal().Get(name)
		if fact == nil {
			return
		}
		r.tables.KeepRowIDs(readRowIDs(fact))
		r.rowIDFacts = append(r.rowIDFacts, name)
	}
}

// saveRowIDs comes before any reader sees a state. A full disk must not keep the state from showing, so a failure only risks the numbers.
func (r *Replica) saveRowIDs(state *tables.State) {
	switch journal := r.Log.Journal(); {
	case len(state.UnsavedRowIDs) > 0:
		name := rowIDFact(len(r.rowIDFacts))
		if journal.Put(name, appendRowIDs(nil, state.UnsavedRowIDs)) == nil {
			r.rowIDFacts = append(r.rowIDFacts, name)
		}
	case len(r.rowIDFacts) > 0 && !r.tables.IsStandIn():
		if journal.Remove(r.rowIDFacts...) == nil {
			r.rowIDFacts = nil
		}
	}
}

func appendRowIDs(b []byte, rows []sandbox.LocalRowID) []byte {
	for _, row := range rows {
		values := op.AppendValue(nil, op.Int(row.Number))
		for _, v := range row.Key {
			values = op.AppendValue(values, v)
		}
		b = codec.AppendBytes(append(b, row.Table[:]...), values)
	}
	return b
}

func readRowIDs(b []byte) (rows []sandbox.LocalRowID) {
	for in := codec.NewReader(b); in.Len() > 0; {
		var row sandbox.LocalRowID
		in.Fill(row.Table[:])
		values := op.ReadValues(nil, in.Bytes(math.MaxInt32, "a row's number and key"))
		if in.Err() != nil || len(values) == 0 {
			break
		}
		row.Number, row.Key = values[0].Int(), values[1:]
		rows = append(rows, row)
	}
	return rows
}
