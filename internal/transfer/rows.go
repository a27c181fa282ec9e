package transfer

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A row is the values of a record, or why the record has none.
type row struct {
	line   int
	values []op.Value // by column
	// unset lists the columns of the file that the record does not set. Those keep their defaults, or what they hold.
	unset    []int
	err      error
	fraction float64 // of the file that ends with this row
}

// rows yields the file's rows in the order in which to save them.
func (s *sheet) rows(note func(line int, why string)) iter.Seq[row] {
	inFileOrder := func(note func(int, string)) iter.Seq[row] {
		return func(yield func(row) bool) {
			for r, fraction := range s.records(note) {
				values, unset, err := s.valuesOf(r)
				if doubt := s.doubtAbout(r); err == nil && doubt != "" {
					note(r.line, doubt)
				}
				if !yield(row{r.line, values, unset, err, fraction}) {
					return
				}
			}
		}
	}
	if len(s.keysToItself()) == 0 {
		return inFileOrder(note)
	}
	keys := map[string]bool{}
	for r := range inFileOrder(func(int, string) {}) {
		keys[r.keyIn(s.table, s.table.Key)] = true
	}
	delete(keys, "")
	return s.parentsFirst(inFileOrder(note), keys)
}

// valuesOf takes an empty field for NULL. Where NULL is not allowed, the field is empty text, or else sets nothing.
func (s *sheet) valuesOf(r record) (values []op.Value, unset []int, _ error) {
	if err := cmp.Or(s.checkWidth(r), s.checkIsOneRow(r)); err != nil {
		return nil, nil, err
	}
	if r.line == s.totalLine {
		return nil, nil, errors.New("this last line looks like a total of the others; delete it, or move it up if it is a row")
	}
	values = make([]op.Value, len(s.table.Columns))
	for i, number := range s.columns {
		if number < 0 {
			continue
		}
		column, f := s.table.Columns[number], r.fields[i]
		if !keepsSpaces(column) || s.isPadded && !f.isQuoted {
			f.text = f.trimmed()
		}
		switch {
		case f.text != "" && contentOf(column) == anything && s.isMeantAsText(f):
			values[number] = column.Convert(op.Text(f.text))
		case f.text != "":
			value, err := valueOf(column, f.text, s.decimalMark)
			if err != nil {
				return nil, nil, err
			}
			values[number] = value
		case !column.NotNull:
			values[number] = op.Value{}
		case column.Type == op.TypeText && column.Cell >= 0:
			values[number] = op.Text("")
		default:
			unset = append(unset, number)
		}
	}
	return values, unset, nil
}

// doubtAbout says why a record, which is saved as it stands, may not be what its author meant. It is "" for most.
func (s *sheet) doubtAbout(r record) string {
	if s.spansRows(r) {
		return "a field in quotes runs over several lines, which could also be rows"
	}
	for i, f := range r.fields[:min(len(r.fields), len(s.columns))] {
		if number := s.columns[i]; number >= 0 && contentOf(s.table.Columns[number]) == dates && millisecondsForm.MatchString(f.trimmed()) {
			return fmt.Sprintf("%s is kept in milliseconds, which SQL's date functions read only once they are divided by 1000", s.table.Columns[number].Name)
		}
		hasStraySpace := !s.isPadded && !f.isQuoted && f.text != f.trimmed()
		if number := s.columns[i]; hasStraySpace && number >= 0 && keepsSpaces(s.table.Columns[number]) {
			return fmt.Sprintf("%s is %.80q, and keeps the spaces at its ends", s.table.Columns[number].Name, f.text)
		}
	}
	return ""
}

func keepsSpaces(c *schema.Column) bool { return contentOf(c) == texts || contentOf(c) == anything }

// keyIn encodes the row's values in some columns, as the table's primary key compares them. It is "" if any of them is NULL, or is not set.
func (r row) keyIn(table *schema.Table, columns []int) string {
	var key []byte
	for i, number := range columns {
		if r.values[number].Type() == op.TypeNull {
			return ""
		}
		key = op.AppendValue(key, table.Columns[table.Key[i]].Collated(r.values[number]))
	}
	return string(key)
}

func (s *sheet) keysToItself() []schema.ForeignKey {
	return slices.DeleteFunc(slices.Clone(s.table.ForeignKeys), func(fk schema.ForeignKey) bool { return fk.Parent != s.table.ID })
}

// parentsFirst holds a row back until the rows of the file that it points at have come. Pending has the keys
// of all the rows, and is used up. Rows that point at each other in a cycle come last.
func (s *sheet) parentsFirst(rows iter.Seq[row], pending map[string]bool) iter.Seq[row] {
	foreignKeys := s.keysToItself()
	awaitedBy := func(r row) string {
		for _, fk := range foreignKeys {
			if parent := r.keyIn(s.table, fk.Columns); pending[parent] && parent != r.keyIn(s.table, s.table.Key) {
				return parent
			}
		}
		return ""
	}
	return func(yield func(row) bool) {
		waiting := map[string][]row{} // by the parent's key
		for read := range rows {
			for due := []row{read}; len(due) > 0; due = due[1:] {
				r := due[0]
				r.fraction = read.fraction
				if parent := awaitedBy(r); parent != "" {
					waiting[parent] = append(waiting[parent], r)
					continue
				}
				if !yield(r) {
					return
				}
				key := r.keyIn(s.table, s.table.Key)
				due = append(due, waiting[key]...)
				delete(waiting, key)
				delete(pending, key)
			}
		}
		var cyclic []row
		for _, children := range waiting {
			cyclic = append(cyclic, children...)
		}
		slices.SortFunc(cyclic, func(a, b row) int { return a.line - b.line })
		for _, r := range cyclic {
			if r.fraction = 1; !yield(r) {
				return
			}
		}
	}
}
