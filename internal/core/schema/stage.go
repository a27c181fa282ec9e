package schema

import (
	"slices"
	"strings"
)

// Under rules 2, the statement THEN cuts a schema change into stages. Each is compiled as if it were a later version, so
// the statements of a transaction mean in one operation what they would in several.

// JoinStages gives the text of one schema change that makes some changes in turn.
func JoinStages(texts []string) string { return strings.Join(texts, "\n;\nTHEN;\n") }

// acceptsThen takes the end of a stage, if that comes next. A genesis has no stages.
func (c *compiler) acceptsThen() bool {
	return c.version.rules >= 2 && len(c.version.past) > 0 && c.accept("THEN")
}

// beginStage notes what the views and triggers mean before a stage.
func (c *compiler) beginStage() {
	c.referents, c.stale = c.catalog.allReferents(), c.catalog.Stale()
	if c.respells() {
		c.stars = c.catalog.starGraph()
		c.noteDoubts()
	}
}

func (c *compiler) endStage() {
	c.flush()
	if c.respells() {
		c.keepOriginals()
	} else {
		c.keepBases()
	}
}

// nextStage has all that the text has declared so far count as old.
func (c *compiler) nextStage() {
	c.endStage()
	c.requireWholeCells()
	c.catalog = Merge(append(slices.Clip(c.version.past), c.version))
	c.made, c.defined = map[[16]byte]int{}, map[policyID]bool{}
	c.beginStage()
}
