package schema

import (
	"fmt"
	"strings"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// SQLite holds every different term of a row in memory while it indexes the row, and valid writes can give a row more terms than
// any replica has room for. So a row has a budget in each full-text index. A row that is too short to pass the budget is indexed
// at once, and a longer row is first indexed on trial. A row that fails its trial is left out, and the index lists its rowid. While
// an index lists a row, searches of that index are refused. Nothing here decides what is valid, or which rows show.

// FitsFunction is an SQL function that says whether a row passes its trial. It takes a budget
// in bytes, the index's options with a comma before each, and the values to be indexed. With no arguments it is false.
const FitsFunction = "_tw_fits"

const (
	termBytes = 160 // of memory, for each different term of a row
	// bytesPerWord is the fewest that a word and its separator take on average, in a text with millions of different words.
	bytesPerWord = 4
	// mostPrefixes is the most prefix lengths that SQLite lets an index have.
	mostPrefixes = 31
	// mostTrialValues is fewer than the arguments that SQLite lets a function take.
	mostTrialValues = 990
	// indexesPerBudget is how many indexes may have the whole budget each. An index never gives back up to an eighth of what it has used.
	indexesPerBudget = 4
)

// FullTextTrialBytes is all the memory of a trial: the budget, and room for a few copies of an ordinary row.
func FullTextTrialBytes(budget int64) int64 {
	return min(budget, limit.FullTextRowBytes) + 4*limit.RowBytes
}

// FullTextHeapBytes is the memory that a connection needs, beyond its usual heap, to keep the catalog's full-text indexes.
func (c *Catalog) FullTextHeapBytes() int64 {
	if c == nil || len(c.FullTexts) == 0 {
		return 0
	}
	return limit.FullTextHeapBytes
}

func (c *Catalog) fullTextBudget() int64 {
	return limit.FullTextRowBytes / int64((len(c.FullTexts)+indexesPerBudget-1)/indexesPerBudget)
}

// weightOfByte is the most memory that one byte of text can take in the index. An option that only looks costly counts too.
func (f *FullText) weightOfByte() int64 {
	weight, prefixes := int64(termBytes/bytesPerWord), 0
	for _, option := range f.options {
		if strings.Contains(fold(option), "trigram") {
			weight = termBytes
		}
		if strings.Contains(fold(option), "prefix") {
			prefixes += len(strings.FieldsFunc(option, func(r rune) bool { return r < '0' || r > '9' }))
		}
	}
	return weight * int64(1+min(prefixes, mostPrefixes))
}

// tokenized spells the columns whose words an index holds, each after a prefix.
func (s speller) tokenized(f *FullText, prefix string) (columns []string) {
	for i, name := range s.indexed(f) {
		if !f.unindexed[i] {
			columns = append(columns, prefix+name)
		}
	}
	return columns
}

// lengthOf spells the bytes of some columns together. A chain of additions could be too deep for SQLite.
func lengthOf(columns []string) string {
	switch half := len(columns) / 2; len(columns) {
	case 0:
		return "0"
	case 1:
		return "ifnull(octet_length(" + columns[0] + "), 0)"
	default:
		return "(" + lengthOf(columns[:half]) + " + " + lengthOf(columns[half:]) + ")"
	}
}

// isShort spells whether a row cannot take more than so much memory in an index.
func (s speller) isShort(f *FullText, prefix string, memory int64) string {
	return fmt.Sprintf("%s <= %d", lengthOf(s.tokenized(f, prefix)), memory/f.weightOfByte())
}

// canBeCopied spells whether a row's texts keep within the index's share of limit.FullTextCopyBytes.
// Each index's trigger holds several copies of them until the statement ends.
func (s speller) canBeCopied(f *FullText) string {
	sharers := 0
	for _, other := range s.catalog.FullTexts {
		if other.Table == f.Table {
			sharers++
		}
	}
	return fmt.Sprintf("%s <= %d", lengthOf(s.indexed(f)), limit.FullTextCopyBytes/sharers)
}

// plainlyFits spells whether a row keeps within its budgets, and needs no trial.
func (s speller) plainlyFits(f *FullText) string {
	return s.canBeCopied(f) + " AND " + s.isShort(f, "", s.catalog.fullTextBudget())
}

// fits spells whether a row keeps within its budgets.
func (s speller) fits(f *FullText) string {
	budget, columns := s.catalog.fullTextBudget(), s.tokenized(f, "")
	if len(columns) == 0 || len(columns) > mostTrialValues {
		return fmt.Sprintf("CASE WHEN %s THEN 1 ELSE %s() END", s.plainlyFits(f), FitsFunction)
	}
	options := ""
	for _, option := range f.options {
		options += ", " + s.text(option)
	}
	return fmt.Sprintf("CASE WHEN %s THEN 1 WHEN %s THEN %s(%d, '%s', %s) ELSE %[3]s() END",
		s.plainlyFits(f), s.canBeCopied(f), FitsFunction, budget, strings.ReplaceAll(options, "'", "''"), strings.Join(columns, ", "))
}

// leftOutList names the table in which an index lists the rows that it has left out. That is the table of the
// index's settings, which goes when the index does. SQLite passes over the settings whose names are numbers.
func (s speller) leftOutList(f *FullText) string { return s.name(f.Name + "_config") }

// leftOutOf is a query for the rowids of the rows that a stored full-text index has left out.
func (c *Catalog) leftOutOf(f *FullText) string {
	return "SELECT k FROM " + c.storing(f).leftOutList(f) + " WHERE k < ''"
}

// FirstLeftOutOf is a query that names a row which a stored full-text index has left out, if there is one.
// In a client's transaction, the list may still have a row that REPLACE has deleted.
func (c *Catalog) FirstLeftOutOf(f *FullText) string {
	s := c.storing(f)
	return fmt.Sprintf("SELECT %s FROM %s WHERE %s IN (%s) LIMIT 1", s.table.RowName(), s.name(s.table.Name), s.rowID(), c.leftOutOf(f))
}
