package schema

import (
	"fmt"
	"regexp"
	"strings"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A program reads the schema with a comment that names the database and the schema's versions. The comment survives an edit, and so
// tells what the editor had seen. A text that has it may change only that very schema.

const baseComment = "-- Keep this line, so that migrating undoes no later change: "

var baseLine = regexp.MustCompile(regexp.QuoteMeta(baseComment) + `([0-9a-f]{16}) ([0-9a-f]{16})\s*`)

// baseTags leaves out the standard raises, so that a text which was printed before an upgrade can be given after it.
func (c *Catalog) baseTags() (database, versions string) {
	var ids []op.ID
	for _, v := range c.versions {
		if v.Raise < firstStandardRaise {
			ids = append(ids, v.Op)
		}
	}
	hash := HashOfVersions(ids...)
	return fmt.Sprintf("%x", c.versions[0].Op[:8]), fmt.Sprintf("%x", hash[:8])
}

// Editable is SQL with that comment.
func (c *Catalog) Editable() string {
	if len(c.versions) == 0 {
		return ""
	}
	database, versions := c.baseTags()
	return baseComment + database + " " + versions + "\n\n" + c.SQL()
}

// WithoutBase takes that comment out of a text.
func WithoutBase(text string) string { return strings.Replace(text, baseLine.FindString(text), "", 1) }

// CheckBase refuses a text that was edited from another schema of this database.
func (c *Catalog) CheckBase(text string) error {
	line := baseLine.FindStringSubmatch(text)
	if line == nil || len(c.versions) == 0 {
		return nil
	}
	if database, versions := c.baseTags(); line[1] == database && line[2] != versions {
		return ErrOtherBase
	}
	return nil
}

// ErrOtherBase refuses a migration that could undo a change which its editor had not seen.
var ErrOtherBase = fmt.Errorf("%w: the schema has changed since this text was taken from it, so nothing was changed; "+
	"make the edit again on the present schema", ErrConstraint)
