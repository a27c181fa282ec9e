package app

import (
	"fmt"
	"hash/fnv"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/check/wire"
)

// A Row is a table's number and then its columns, as Query returns them.
type Row []wire.Value

// AsRows converts the rows of an answer.
func AsRows(answer [][]any) []Row {
	rows := make([]Row, len(answer))
	for i, values := range answer {
		rows[i] = values
	}
	return rows
}

const rowWidth = 9

// Query reads every row of the tables numbered below n.
func Query(n int) string {
	var selects []string
	for i, t := range Tables[:n] {
		padding := strings.Repeat(", NULL", rowWidth-1-len(t.Columns))
		selects = append(selects, fmt.Sprintf("SELECT %d, %s%s FROM %s", i, strings.Join(t.Columns, ", "), padding, t.Name))
	}
	return strings.Join(selects, " UNION ALL ")
}

// String tells apart any two rows that differ in a value or its type.
func (r Row) String() string {
	var b []byte
	for _, v := range r {
		switch v := v.(type) {
		case nil:
			b = append(b, ',')
		case float64:
			b = fmt.Appendf(b, "%gr,", v)
		default:
			b = fmt.Appendf(b, "%#v,", v)
		}
	}
	return strings.TrimRight(string(b), ",")
}

// Digest is a row's share of the digest of a result, which is their sum.
func (r Row) Digest() uint32 {
	h := fnv.New64a()
	h.Write([]byte(r.String()))
	return uint32(h.Sum64() * 0x9e3779b97f4a7c15 >> 32)
}

// Broken says how a result of Query breaks the schema, if it does.
func Broken(rows []Row) string {
	keys := map[string]bool{}
	taken := map[UniqueValue]bool{}
	for _, r := range rows {
		if !r.fits() {
			return "a row breaks a type or a CHECK: " + r.String()
		}
		key := r[:1+r.table().Key].String()
		if keys[key] {
			return "two rows have the key " + key
		}
		keys[key] = true
		if value, ok := r.UniqueValue(); ok {
			if taken[value] {
				return "two rows have the UNIQUE value of " + r.String()
			}
			taken[value] = true
		}
	}
	for _, r := range rows {
		for _, fk := range r.table().Foreign {
			if parent := r.ParentKey(fk); parent != "" && !keys[parent] {
				return "a row has no parent: " + r.String()
			}
		}
	}
	return ""
}

func (r Row) table() Table { return Tables[r[0].(int64)] }

// A UniqueValue is a value under the one UNIQUE constraint.
type UniqueValue struct{ Org, Channel wire.Value }

// UniqueValue is the row's value, unless that has a NULL or the table has no UNIQUE constraint.
func (r Row) UniqueValue() (value UniqueValue, ok bool) {
	column := r.table().Unique
	if column == 0 || r[1+column] == nil {
		return value, false
	}
	return UniqueValue{r[1], r[1+column]}, true
}

// ParentKey is the String of the table and key that a foreign key points at, or "" if it has a NULL.
func (r Row) ParentKey(fk ForeignKey) string {
	key := Row{int64(fk.Parent)}
	for _, column := range fk.Columns {
		if r[1+column] == nil {
			return ""
		}
		key = append(key, r[1+column])
	}
	return key.String()
}

func (r Row) fits() bool {
	if len(r) != rowWidth || !is[string](r[1:3]...) {
		return false
	}
	c := r[1:]
	switch r[0] {
	case int64(Shelters):
		name, _ := c[Name].(string)
		reserved, _ := c[Reserved].(int64)
		beds, _ := c[Beds].(int64)
		numbersFit := is[float64](c[Lat]) && is[int64](c[Beds], c[Reserved], c[Occupancy])
		textsFit := name != "" && len(name) <= 120 && (c[Note] == nil || is[string](c[Note]))
		return numbersFit && textsFit && 0 <= reserved && reserved <= beds
	case int64(Tasks):
		return is[string](c[2], c[3])
	case int64(Assignments):
		return is[string](c[2], c[3]) && slices.Contains([]string{"assigned", "accepted", "done"}, c[3].(string))
	case int64(Receipts), int64(GroupReceipts), int64(Stock):
		return is[string](c[2]) && is[int64](c[3])
	case int64(Crates):
		return is[string](c[2]) && (is[string](c[3], c[4]) || c[3] == nil && c[4] == nil)
	case int64(Radios):
		return (c[2] == nil || is[int64](c[2])) && is[string](c[3])
	case int64(Tallies):
		return is[int64](c[2])
	case int64(Depots), int64(Batteries), int64(Diary):
		return is[string](c[2])
	}
	return false
}

func is[T any](values ...wire.Value) bool {
	return !slices.ContainsFunc(values, func(v wire.Value) bool {
		_, ok := v.(T)
		return !ok
	})
}
