//go:build linux

package check

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/lab/cluster"
	"tidewatch.example/tidewatch/lab/flood"
	"tidewatch.example/tidewatch/lab/load"
	"tidewatch.example/tidewatch/lab/oracle"
)

// Changes is what clients asked for in the writes that were saved, for the oracle to play.
func Changes(plan []load.Planned, facts []Fact) (changes []oracle.Stamped) {
	for _, f := range facts {
		for i := range f.Times {
			changes = append(changes, oracle.Stamped{Stamp: f.Stamp(i), Change: plan[f.N].Changes[i]})
		}
	}
	return changes
}

// Complete checks a whole run's facts: every write was answered, none wrote
// nothing without a reason, and logged counts no write besides.
func Complete(plan []load.Planned, facts []Fact, logged int, problems *Problems) {
	if len(facts) != len(plan) {
		problems.Addf("%d of %d writes were answered", len(facts), len(plan))
	}
	deleted, saved := map[flood.Row]bool{}, map[op.ID]bool{}
	for _, f := range facts {
		if f.Op == (op.ID{}) {
			continue
		}
		if saved[f.Op] {
			problems.Addf("two writes were answered with %s", f.Op.Short())
		}
		saved[f.Op] = true
		if c := plan[f.N].Changes[0]; c.Verb == flood.Delete {
			deleted[c.Row] = true
		}
	}
	var recounts, idleRecounts int
	for _, f := range facts {
		c := plan[f.N].Changes[0]
		if c.IsRecount() {
			recounts++
		}
		switch {
		case f.Op != op.ID{} || deleted[c.Row]:
		case c.IsRecount() && f.Rows == 1:
			idleRecounts++
		default:
			problems.Addf("write %d wrote nothing, though nobody deleted %v", f.N, c.Row)
		}
	}
	// A recount to the value that its writer holds changes nothing. The values are drawn at
	// random, so this bound is five times the expected number, and a few more.
	if most := 4 + 5*recounts/flood.RecountValues; idleRecounts > most {
		problems.Addf("%d of %d recounts wrote nothing, which chance does not explain", idleRecounts, recounts)
	}
	if logged != len(saved) {
		problems.Addf("clients were told of %d operations, and the log has %d that change rows", len(saved), logged)
	}
}

// A State is what a replica shows.
type State struct {
	Hash   string
	Tables oracle.Digests
}

// Read reads every row. Writes must have stopped.
func Read(ctx context.Context, r *cluster.Replica) (s State, err error) {
	for table := range flood.Tables {
		if err := r.Scan(ctx, table, func(row []any) { s.Tables[table].Add(oracle.Line(row)) }); err != nil {
			return s, fmt.Errorf("%v: %w", r, err)
		}
	}
	status, err := r.Status(ctx)
	s.Hash = status.StateHash
	return s, err
}

// Compare checks that the states, by seat, have one hash and the wanted tables.
func Compare(states map[int]State, want oracle.Digests, problems *Problems) {
	for table := range flood.Tables {
		wrong := slices.DeleteFunc(slices.Sorted(maps.Keys(states)), func(seat int) bool { return states[seat].Tables[table] == want[table] })
		if len(wrong) > 0 {
			problems.Addf("replica %d has the wrong %v: its %d rows are not the model's %d (wrong on %d replicas)",
				wrong[0], table, states[wrong[0]].Tables[table].Rows, want[table].Rows, len(wrong))
		}
	}
	hashes := map[string]int{}
	for _, s := range states {
		hashes[s.Hash]++
	}
	if len(hashes) != 1 || hashes[""] > 0 {
		problems.Addf("%d replicas have %d state hashes", len(states), len(hashes))
	}
}

// Explain names a row in which a running replica differs from the model. It
// cannot tell about retired rows.
func Explain(ctx context.Context, r *cluster.Replica, model *oracle.Model) (difference error) {
	seen := map[flood.Row]bool{}
	for table := range flood.Tables {
		err := r.Scan(ctx, table, func(values []any) {
			var key []string
			for _, k := range values[:table.Layout().KeyLen] {
				key = append(key, fmt.Sprint(k))
			}
			row := flood.Row{Table: table, Key: strings.Join(key, "/")}
			if _, known := model.Rows[row]; known {
				seen[row] = true
				if want, _ := model.Line(row); want != oracle.Line(values) {
					difference = fmt.Errorf("%v shows %v as [%s], and the model as [%s]", r, row, oracle.Line(values), want)
				}
			}
		})
		if err != nil {
			return err
		}
	}
	for row := range model.Rows {
		if _, shows := model.Line(row); shows && !seen[row] {
			return fmt.Errorf("%v lacks %v", r, row)
		}
	}
	return difference
}
