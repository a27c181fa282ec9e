package judge

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/wire"
)

var splitRow = regexp.MustCompile(`would split rows[^:]*: (\w+) \[\\?"(\w+)\\?" \\?"(\w+)\\?"\] \((use a device|first set)`)

// lacksTie reports whether a refusal is the documented one for a tie that cannot be made. See "Adjustments" in docs/protocol/writers.md.
//
// The row that it names must have several lives, and people must have pointed the row both at the parent that the transaction removes and elsewhere.
// The reason must be true too: the row is another organisation's, or a person's write to that reference has anchors.
func (j *judge) lacksTie(replica int, t app.Transaction, refusal string) bool {
	named := splitRow.FindStringSubmatch(refusal)
	last := t.Statements[len(t.Statements)-1]
	removes := strings.HasPrefix(last.SQL, "DELETE") || strings.HasPrefix(last.SQL, "REPLACE")
	if named == nil || !removes || len(last.Params) < 2 {
		return false
	}
	table, org, id, reason := named[1], named[2], named[3], named[4]
	lives, pointsThere, isAnchored := 0, map[bool]bool{}, false
	for _, op := range j.ops {
		for _, c := range op.Changes {
			if !isOfRow(c, table, []string{org, id}) {
				continue
			}
			if c.Verb == wire.Insert && len(c.Lives) == 0 && c.Place == nil {
				lives++
			}
			isTie := op.Time == 0 && c.Verb == wire.Update
			if parent := hidingParent(c); parent != nil && !isTie {
				pointsThere[fmt.Sprint(parent) == fmt.Sprint(last.Params[:2])] = true
				isAnchored = isAnchored || len(c.Anchors) > 0
			}
		}
	}
	isTrue := reason == "use a device" && org != app.Org(replica) || reason == "first set" && isAnchored
	return lives > 1 && len(pointsThere) == 2 && isTrue
}

// hidingParent is the key at which a change points its table's first foreign key, or nil if it does not set that. No other can hide a row.
func hidingParent(c wire.Change) (parent []wire.Value) {
	foreign := app.Tables[c.Table].Foreign
	if len(foreign) == 0 {
		return nil
	}
	for _, column := range foreign[0].Columns {
		switch i := slices.IndexFunc(c.Sets, func(set wire.Set) bool { return int(set.Column) == column }); {
		case column < len(c.Key):
			parent = append(parent, c.Key[column])
		case i >= 0:
			parent = append(parent, c.Sets[i].Value)
		default:
			return nil
		}
	}
	return parent
}

func isOfRow(c wire.Change, table string, key []string) bool {
	return int(c.Table) < len(app.Tables) && app.Tables[c.Table].Name == table && fmt.Sprint(c.Key) == fmt.Sprint(key)
}
