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

// Complete checks a whole run's facts: every write was answered, and all are Accounted for.
func Complete(plan []load.Planned, facts []Fact, logged int, problems *Problems) {
	if len(facts) != len(plan) {
		problems.Addf("%d of %d writes were answered", len(facts), len(plan))
	}
	Accounted(plan, facts, logged, problems)
}

// Accounted checks that no write wrote nothing without a reason, and that logged counts no write besides those of the facts.
func Accounted(plan []load.Planned, facts []Fact, logged int, problems *Problems) {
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
	for _, f := range facts {
		if c := plan[f.N].Changes[0]; f.Op == (op.ID{}) && !deleted[c.Row] {
			problems.Addf("write %d wrote nothing, though nobody deleted %v", f.N, c.Row)
		}
	}
	if logged != len(saved) {
		problems.Addf("clients were told of %d operations, and the log has %d that change rows", len(saved), logged)
	}
}

// A State is what a replica shows.
type State struct {
	Follows int // a group, or flood.AllGroups
	Hash    string
	Tables  oracle.Digests
}

// Read reads every row. Writes must have stopped.
func Read(ctx context.Context, r *cluster.Replica, schema flood.Schema) (s State, err error) {
	s.Follows = r.Follows
	for _, table := range schema.Tables() {
		if err := r.Scan(ctx, table, func(row []any) { s.Tables[table].Add(oracle.Line(row)) }); err != nil {
			return s, fmt.Errorf("%v: %w", r, err)
		}
	}
	status, err := r.Status(ctx)
	s.Hash = status.StateHash
	return s, err
}

// Compare checks that the states, by node, have the model's tables, and that those which
// follow the same groups have one hash.
func Compare(states map[int]State, model *oracle.Model, problems *Problems) {
	byGroup := model.ByGroup()
	want := map[int]oracle.Digests{}
	hashes := map[int]map[string]int{}
	for _, s := range states {
		if hashes[s.Follows] == nil {
			want[s.Follows], hashes[s.Follows] = byGroup.Following(s.Follows), map[string]int{}
		}
		hashes[s.Follows][s.Hash]++
	}
	for table := range flood.Tables {
		right := func(node int) bool { return states[node].Tables[table] == want[states[node].Follows][table] }
		if wrong := slices.DeleteFunc(slices.Sorted(maps.Keys(states)), right); len(wrong) > 0 {
			first := states[wrong[0]]
			problems.Addf("replica %d has the wrong %v: its %d rows are not the model's %d (wrong on %d replicas)",
				wrong[0], table, first.Tables[table].Rows, want[first.Follows][table].Rows, len(wrong))
		}
	}
	for _, group := range slices.Sorted(maps.Keys(hashes)) {
		if counts := hashes[group]; len(counts) != 1 || counts[""] > 0 {
			problems.Addf("the replicas that follow %s have %d state hashes", flood.Describe(group), len(counts))
		}
	}
}

// Explain names a row in which a running replica differs from the model. It
// cannot tell about retired rows.
func Explain(ctx context.Context, r *cluster.Replica, schema flood.Schema, model *oracle.Model) (difference error) {
	seen := map[flood.Row]bool{}
	for _, table := range schema.Tables() {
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
		followed := r.Follows == flood.AllGroups || row.Table == flood.RootShelters || row.Org() == flood.GroupName(r.Follows)
		if _, shows := model.Line(row); shows && followed && !seen[row] {
			return fmt.Errorf("%v lacks %v", r, row)
		}
	}
	return difference
}
