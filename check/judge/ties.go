package judge

import (
	"fmt"
	"regexp"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/wire"
)

var splitRow = regexp.MustCompile(`would split rows[^:]*: (\w+) \[\\?"(\w+)\\?" \\?"(\w+)\\?"\]`)

// lacksTie reports whether a refusal names a row for which the replica may have been unable to make a tie. The row must have
// several lives, and must be another organisation's or have an anchored write. See "Adjustments" in docs/protocol/writers.md.
func (j *judge) lacksTie(replica int, refusal string) bool {
	named := splitRow.FindStringSubmatch(refusal)
	if named == nil {
		return false
	}
	table, org, id := named[1], named[2], named[3]
	lives, isAnchored := 0, false
	for _, op := range j.ops {
		for _, c := range op.Changes {
			if int(c.Table) >= len(app.Tables) || app.Tables[c.Table].Name != table || fmt.Sprint(c.Key) != fmt.Sprint([]string{org, id}) {
				continue
			}
			if c.Verb == wire.Insert && len(c.Lives) == 0 && c.Place == nil {
				lives++
			}
			isAnchored = isAnchored || len(c.Anchors) > 0
		}
	}
	return lives > 1 && (org != app.Org(replica) || isAnchored)
}
