package transfer

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// A form is a statement that saves rows, and the columns whose values are its parameters.
type form struct {
	sql    string
	params []int
}

// A rowShape is what decides the forms that save a row.
type rowShape struct {
	unset    string // spelt
	mayExist bool
}

// appendStatements appends the SQL that saves a row. To update, that sets the row if it exists and differs, and otherwise inserts it.
func (s *sheet) appendStatements(statements []sandbox.Statement, r row, update bool) []sandbox.Statement {
	shape := rowShape{mayExist: update && r.keyIn(s.table, s.table.Key) != ""}
	for _, number := range r.unset {
		shape.unset += strconv.Itoa(number) + " "
	}
	forms := s.forms[shape]
	if forms == nil {
		if s.forms == nil || len(s.forms) == limit.CachedStatements {
			s.forms = map[rowShape][]form{}
		}
		forms = s.formsFor(r.unset, update, shape.mayExist)
		s.forms[shape] = forms
	}
	for _, f := range forms {
		statements = append(statements, sandbox.Statement{SQL: f.sql, Params: f.paramsFrom(r.values), Reconciles: update})
	}
	return statements
}

// paramsFrom picks the parameters out of a row's values. It shares those that are already in their places.
func (f form) paramsFrom(values []op.Value) []op.Value {
	inPlace := 0
	for inPlace < len(f.params) && f.params[inPlace] == inPlace {
		inPlace++
	}
	params := slices.Grow(values[:inPlace:inPlace], len(f.params)-inPlace)
	for _, number := range f.params[inPlace:] {
		params = append(params, values[number])
	}
	return params
}

func (s *sheet) formsFor(unset []int, update, mayExist bool) (forms []form) {
	table := sandbox.Quote(s.table.Name)
	given := slices.DeleteFunc(slices.Clone(s.columns), func(number int) bool { return number < 0 || slices.Contains(unset, number) })
	if len(given) == 0 {
		return []form{{sql: "INSERT INTO " + table + " DEFAULT VALUES"}}
	}
	each := func(columns []int, format, between string) string {
		parts := make([]string, len(columns))
		for i, number := range columns {
			parts[i] = strings.Replace(format, "NAME", sandbox.Quote(s.table.Columns[number].Name), 1)
		}
		return strings.Join(parts, between)
	}
	due := ""
	if update && s.table.HasConflictClause() { // The table's own clause could pass over a line.
		due = sandbox.DueFunction
	}
	insert := fmt.Sprintf("INSERT INTO %s (%s)", table, each(given, "NAME", ", "))
	switch {
	case mayExist:
	case due == "":
		return []form{{fmt.Sprintf("%s VALUES (%s)", insert, each(given, "?", ", ")), given}}
	default:
		return []form{{fmt.Sprintf("%s SELECT %s WHERE %s(1)", insert, each(given, "?", ", "), due), given}}
	}

	// Each counter has a statement of its own, so that only one which differs is recounted.
	sets := [][]int{nil}
	for _, number := range given {
		if column := s.table.Columns[number]; column.Counter {
			sets = append(sets, []int{number})
		} else if column.Cell >= 0 {
			sets[0] = append(sets[0], number)
		}
	}
	hasKey := each(s.table.Key, "NAME = ?", " AND ")
	for _, set := range sets {
		if len(set) > 0 {
			differs := each(set, "NAME IS NOT ? COLLATE BINARY", " OR ")
			sql := fmt.Sprintf("UPDATE %s SET %s WHERE %s AND %s(%[3]s AND (%[5]s))", table, each(set, "NAME = ?", ", "), hasKey, due, differs)
			forms = append(forms, form{sql, slices.Concat(set, s.table.Key, s.table.Key, set)})
		}
	}
	sql := fmt.Sprintf("%s SELECT %s WHERE %s(NOT EXISTS (SELECT 1 FROM %s WHERE %s))", insert, each(given, "?", ", "), due, table, hasKey)
	return append(forms, form{sql, slices.Concat(given, s.table.Key)})
}
