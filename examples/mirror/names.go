package main

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
)

// longestName is the most bytes that PostgreSQL keeps of a name.
const longestName = 63

// systemColumns are in every table of PostgreSQL's.
var systemColumns = []string{"tableoid", "xmin", "cmin", "xmax", "cmax", "ctid"}

// inPostgres is the table under the names that its copy has.
func (t table) inPostgres() table {
	copied := table{Name: shortened(t.Name)}
	for _, c := range t.Columns {
		copied.Columns = append(copied.Columns, column{t.columnInPostgres(c.Name), c.Type})
	}
	for _, name := range t.Key {
		copied.Key = append(copied.Key, t.columnInPostgres(name))
	}
	return copied
}

func (t table) columnInPostgres(name string) string {
	isTaken := slices.Contains(systemColumns, name)
	for isTaken {
		name += "_"
		isTaken = slices.ContainsFunc(t.Columns, func(c column) bool { return c.Name == name })
	}
	return shortened(name)
}

// shortened ends a name that is too long with a hash of the whole.
func shortened(name string) string {
	if len(name) <= longestName {
		return name
	}
	suffix := fmt.Sprintf("_%.4x", sha256.Sum256([]byte(name)))
	return strings.ToValidUTF8(name[:longestName-len(suffix)], "") + suffix
}
