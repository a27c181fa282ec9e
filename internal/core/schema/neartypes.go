package schema

import (
	"slices"
	"strings"
	"unicode/utf8"

	"tidewatch.example/tidewatch/internal/core/op"
)

// CheckDraft is Compile for a text that is yet to be signed. It also refuses a type that almost says COUNTER or ERASABLE, as Diff does.
// That decides no validity, so a signed text keeps its meaning. Current is nil for a genesis. Errors are *Error.
func CheckDraft(current *Catalog, text string) (err error) {
	defer catch(text, &err)
	var id op.ID
	if current != nil {
		id = current.hash
	}
	compile(current, id, 0, text).refuseNearTypes(current)
	return nil
}

// CheckEncoding refuses a text that is not UTF-8. Errors are *Error.
func CheckEncoding(text string) (err error) {
	defer catch(text, &err)
	checkText(text)
	return nil
}

// refuseNearTypes refuses a type that almost says COUNTER or ERASABLE. That would make an ordinary column.
// It also refuses to take the word from an erasable column.
func (c *compiler) refuseNearTypes(current *Catalog) {
	for i, d := range c.columns {
		if i > 0 && !current.declares(d) {
			c.refuseSecondReader(c.columns[i-1], d)
		}
		words := strings.FieldsFunc(fold(d.typeName), func(r rune) bool { return r < utf8.RuneSelf && (r < 'a' || r > 'z') })
		isConfidential := readerOfType(d.typeName) != ""
		isErasable := d.generated == nil && (isConfidential || slices.Equal(words, []string{"erasable"}) || slices.Equal(words, []string{"erasable", "text"}))
		_, afterFor, _ := strings.Cut(fold(d.typeName), " for ")
		isForRole := c.catalog.hasRole(afterFor)
		switch {
		case current.declares(d):
		case current.hasErasable(d) && !IsErasableType(d.typeName):
			refuse(d.name.at, "keep the type ERASABLE TEXT, or drop the column to have its values erased",
				"%s is ERASABLE, and cannot become %.80q: its rows name values by it", d.name.text, d.typeName)
		case isErasable:
			c.refuseWrongReader(current, d)
		case slices.ContainsFunc(words, resemblesCounter) && !sameName(d.typeName, "COUNTER"):
			refuse(d.name.at, "write COUNTER by itself, or INTEGER for an ordinary number, and check that no comma is missing",
				"the type of %s is %.80q, which is not COUNTER, so concurrent additions to it would be lost", d.name.text, d.typeName)
		case slices.ContainsFunc(words, resemblesErasable) || isForRole:
			refuse(d.name.at, "write ERASABLE TEXT or ERASABLE TEXT FOR a role, for a column that is not generated",
				"%s is declared %.80q, and is not ERASABLE: it would keep no value, and what it held could not be erased", d.name.text, d.typeName)
		}
	}
}

// namesakeOf is the column of that name in the catalog, which may be nil. It is nil if there is none.
func (c *Catalog) namesakeOf(d columnDecl) *Column {
	if c == nil || c.Table(d.table.text) == nil {
		return nil
	}
	return c.Table(d.table.text).anyColumn(d.name.text)
}

// declares reports whether the catalog already has a column with that name and type.
func (c *Catalog) declares(d columnDecl) bool {
	column := c.namesakeOf(d)
	return column != nil && sameName(column.TypeName(), d.typeName)
}

// hasErasable reports whether the catalog has an erasable column with that name.
func (c *Catalog) hasErasable(d columnDecl) bool {
	column := c.namesakeOf(d)
	return column != nil && IsErasableType(column.TypeName())
}

// HasHadErasable reports whether any version of the schema has had an erasable column. Only then can there be values for rows to name.
func (c *Catalog) HasHadErasable() bool {
	return slices.ContainsFunc(c.versions, func(v *Version) bool { return v.hasErasable })
}

// IsErasableType reports whether a type's name begins with ERASABLE.
func IsErasableType(name string) bool {
	const word, lowerCase = "erasable", 0x20
	for i := range len(word) {
		if i == len(name) || name[i]|lowerCase != word[i] {
			return false
		}
	}
	return true
}

func resemblesCounter(word string) bool {
	return word == "count" || strings.Contains(word, "counter") || isOneSlipApart([]rune(word), []rune("counter"))
}

func resemblesErasable(word string) bool { return isOneSlipApart([]rune(word), []rune("erasable")) }

// isOneSlipApart reports whether at most one letter is added, left out, changed or swapped with the next.
func isOneSlipApart(a, b []rune) bool {
	for len(a) > 0 && len(b) > 0 && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	for len(a) > 0 && len(b) > 0 && a[len(a)-1] == b[len(b)-1] {
		a, b = a[:len(a)-1], b[:len(b)-1]
	}
	isSwap := len(a) == 2 && slices.Equal(b, []rune{a[1], a[0]})
	return len(a) <= 1 && len(b) <= 1 || isSwap
}
