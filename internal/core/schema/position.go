package schema

import (
	"fmt"
	"slices"
)

// A text can use a column without naming it, as INSERT INTO t VALUES (…) does. If a concurrent version
// drops that column, and any version adds one, the count is right again and the values go to other columns.

// positionTrials has a trial for each view and trigger that may use a table from which a concurrent version has dropped a column.
func (c *Catalog) positionTrials() (trials []Trial) {
	droppers := slices.DeleteFunc(slices.Clone(c.versions), func(v *Version) bool { return len(v.droppedColumns) == 0 })
	catalogs := map[*Version]*Catalog{}
	for _, d := range c.dependents() {
		author := d.provenanceOf().author
		var dropped []referent
		for _, v := range droppers {
			if v != author && !v.follows(author) && !author.follows(v) {
				dropped = append(dropped, v.droppedColumns...)
			}
		}
		if len(dropped) == 0 {
			continue
		}
		if catalogs[author] == nil {
			catalogs[author] = Merge(append(slices.Clip(author.past), author))
		}
		if trial, isNeeded := catalogs[author].trialOfPositions(d.id(), dropped); isNeeded {
			trials = append(trials, trial)
		}
	}
	return trials
}

// follows reports whether another version is in v's past.
func (v *Version) follows(other *Version) bool {
	_, found := slices.BinarySearchFunc(v.past, other, compareVersions)
	return found
}

// trialOfPositions is for the catalog in which a text was created. The text takes
// none of the dropped columns by position if it still compiles with one more column beside each.
func (c *Catalog) trialOfPositions(id [16]byte, dropped []referent) (_ Trial, isNeeded bool) {
	used := c.usedBy(id)
	var additions []Definition
	for _, t := range c.Tables {
		for _, col := range t.all {
			if !used[t.ID] || !slices.Contains(dropped, referent{object: t.ID, column: col.ID}) {
				continue
			}
			sql := fmt.Sprintf("ALTER TABLE %s ADD _tw_beside_%s ANY", quote(t.Name, `"`), col.ID)
			if col.generated != nil { // An insert does not count it.
				sql += " AS (NULL)"
			}
			additions = append(additions, Definition{t.Name, sql})
		}
	}
	if len(additions) == 0 {
		return Trial{}, false
	}
	side := c.trialSide(id, used, c)
	for _, v := range c.Views { // One that takes the columns by position fails by itself, unless it has been mended.
		if used[v.ID] && v.Name != side.Subject {
			side.LaterViews = append(side.LaterViews, v.Name)
		}
	}
	widened := side
	widened.Definitions = slices.Concat(side.Definitions, additions)
	return Trial{ID: id, Merged: widened, Original: side, IsWidened: true}, true
}
