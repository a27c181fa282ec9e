package scenario

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/model"
)

// compareConflicts holds tidewatch_conflicts to the model's list.
func compareConflicts(d *device, view *model.View) {
	d.replace(must(d.Flush(d.shown)))
	var got, want []string
	const query = "SELECT id, kind, table_name, key, iif(reason LIKE 'it is in its row%', written, recounts) FROM tidewatch_conflicts"
	for _, row := range d.query(d.shown, query).Rows {
		var recounts map[string]op.Value
		check(json.Unmarshal([]byte(row[4].Text()), &recounts))
		got = append(got, fmt.Sprintln(row[0].Text(), row[1].Text(), row[2].Text(), row[3].Text(), recounts))
	}
	for _, c := range view.Conflicts() {
		want = append(want, fmt.Sprintln(c.ID, c.Kind, c.Table, string(must(json.Marshal(c.Key))), c.Recounts))
	}
	slices.Sort(got)
	slices.Sort(want)
	if !slices.Equal(got, want) {
		panic(fmt.Sprintf("the replica lists the conflicts\n%sand the model\n%s", strings.Join(got, ""), strings.Join(want, "")))
	}
}

// settlement mostly settles a conflict that its writer sees, or one that has been settled. Its marker may be a poor
// copy, and its application may go to any row and set any cell.
func (t *turn) settlement() op.Body {
	candidates := t.changesIn(pick(t.rng, t.past, t.past, t.past, t.history.Ops()))
	conflicts := t.history.View(t.heads, t.heads).Conflicts()
	likely := slices.DeleteFunc(slices.Clone(candidates), func(c signedChange) bool {
		return c.Settles == 0 && !slices.ContainsFunc(conflicts, func(listed model.Conflict) bool { return listed.ID == c.id })
	})
	if len(likely) > 0 && t.chance(0.85) {
		candidates = likely
	}
	if len(candidates) == 0 || !t.catalog.HasLives() {
		return t.rows()
	}
	settled := pick(t.rng, candidates...)
	table := t.catalog.TableByID(settled.table.ID)
	if table == nil || settled.Verb == op.Delete && t.catalog.Rules() < 4 {
		return nil
	}
	if settled.Verb == op.Delete {
		entry := t.changeOf(table)
		settled.Verb, settled.Sets = op.Insert, entry.Sets
	}
	marker := op.Change{Table: table.Number, Verb: settled.Verb, Key: settled.Key, Sets: settled.Sets, Settles: settled.name}
	if settled.Settles != 0 {
		marker.Settles = settled.Settles
	}
	if t.chance(0.1) {
		poor := t.changeOf(table)
		marker.Verb, marker.Sets = poor.Verb, poor.Sets
	}
	if t.chance(0.2) {
		return op.Rows{marker}
	}
	application := t.changeOf(table)
	application.Verb, application.Key = op.Update, pick(t.rng, application.Key, marker.Key)
	if t.chance(0.95) {
		application.Sets = slices.DeleteFunc(application.Sets, func(s op.Set) bool { return table.IsConstrained(s.Column) })
	}
	application.Lives = t.someLives(&application)
	return op.Rows{marker, application}
}
