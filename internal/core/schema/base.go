package schema

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A schema is printed with a comment that names its versions. The comment survives an edit, and so tells what the editor had seen.

const baseComment = "-- Keep this line, so that migrating undoes no later change. Versions:"

var baseLine = regexp.MustCompile(regexp.QuoteMeta(baseComment) + `((?: [0-9a-f]{16})+)`)

func (v *Version) tag() string { return fmt.Sprintf("%x", v.Op[:8]) }

// Editable is SQL with that comment, which has the genesis and then the latest versions.
func (c *Catalog) Editable() string {
	if len(c.versions) == 0 {
		return ""
	}
	var latest []*Version
	tags := c.versions[0].tag()
	for _, v := range slices.Backward(c.versions[1:]) {
		if !slices.ContainsFunc(latest, func(later *Version) bool { return later.follows(v) }) {
			latest, tags = append(latest, v), tags+" "+v.tag()
		}
	}
	return c.SQL() + "\n" + baseComment + " " + tags + "\n"
}

// CheckBase refuses the steps of a migration if its text was edited from an earlier schema, and they would undo a change since.
// That is any step which the editor did not ask for, or which changes a thing that has changed meanwhile.
func (c *Catalog) CheckBase(text string, steps []string) error {
	line := baseLine.FindStringSubmatch(text)
	if line == nil || len(steps) == 0 || !strings.HasPrefix(line[1], " "+c.versions[0].tag()) { // It may be another database's.
		return nil
	}
	var versions []*Version
	for tag := range strings.FieldsSeq(line[1]) {
		v := find(c.versions, func(v *Version) bool { return v.tag() == tag })
		if v == nil {
			return fmt.Errorf("%w: this text was taken from a later schema than this device has, so nothing was changed; sync first", ErrConstraint)
		}
		if !slices.Contains(versions, v) {
			versions = append(append(versions, v.past...), v)
		}
	}
	base := Merge(versions)
	if base.SQL() == c.SQL() {
		return nil
	}
	asked, errAsked := Diff(base, text)
	since, errSince := Diff(base, c.SQL())
	undoes := func(step string) bool {
		return !slices.Contains(asked.Steps, step) || slices.Contains(since.Steps, step)
	}
	if errAsked == nil && errSince == nil && !slices.ContainsFunc(steps, undoes) {
		return nil
	}
	return fmt.Errorf("%w: the schema has changed since this text was taken from it, and the text could undo that, so nothing was changed; "+
		"make the edit again on the present schema, or delete the text's line of versions", ErrConstraint)
}
