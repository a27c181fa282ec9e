package schema

import (
	"regexp"
	"slices"
)

// This file has the type ERASABLE TEXT FOR role, whose values only the holders of that role may read. The role is a part of the
// type's name, and bears on no verdict: package value says what it does.

// confidentialRules is the first rules number under which such a column holds text, whatever the letters in its role's name.
const confidentialRules = 4

var confidentialType = regexp.MustCompile(`(?is)^ERASABLE(?: TEXT)? FOR (.+)$`)

// readerOfType is the name of the role that a type names, or "".
func readerOfType(typeName string) string {
	if !IsErasableType(typeName) {
		return ""
	}
	if match := confidentialType.FindStringSubmatch(typeName); match != nil {
		return match[1]
	}
	return ""
}

// Reader is the name of the role for whose holders the column's values are, or "" if they are for the row's whole group.
func (c *Column) Reader() string { return readerOfType(c.TypeName()) }

// HasHadConfidential reports whether any version of the schema has had a column with a Reader.
func (c *Catalog) HasHadConfidential() bool {
	return slices.ContainsFunc(c.versions, func(v *Version) bool { return v.hasConfidential })
}

// refuseWrongReader refuses a role that does not exist, and any change of a column's Reader. A value goes by the role for which
// it was stored, so the change would do nothing for the values that exist. Current may be nil.
func (c *compiler) refuseWrongReader(current *Catalog, d columnDecl) {
	reader := readerOfType(d.typeName)
	if reader != "" && !c.catalog.hasRole(reader) {
		refuse(d.name.at, "write ERASABLE TEXT FOR and the name of one role", "%s is for %.80q, and there is no such role", d.name.text, reader)
	}
	if reader != "" && !isNull(d.defaultValue) {
		refuse(d.defaultAt, "leave the default out", "%s is for a role, and every member could read its default", d.name.text)
	}
	if old := current.namesakeOf(d); old != nil && !sameName(old.Reader(), reader) {
		refuse(d.name.at, "add a new column, store each value again for it, and drop the old column",
			"who may read %s cannot change: its values were stored for their readers", d.name.text)
	}
}

// refuseSecondReader refuses ERASABLE TEXT FOR a, b. The comma ends that column, so the second role would become a column with no type.
func (c *compiler) refuseSecondReader(previous, d columnDecl) {
	follows := readerOfType(previous.typeName) != "" && sameName(previous.table.text, d.table.text)
	if follows && d.typeName == "" && c.catalog.hasRole(d.name.text) {
		refuse(d.name.at, "name one role, which the other readers outrank; or give the column a type, if it is meant to be one",
			"the values of %s are for one role, so %s would be a column, and could not read them", previous.name.text, d.name.text)
	}
}
