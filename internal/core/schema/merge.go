package schema

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"sync"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A Version is one genesis or schema change, compiled against its own past.
type Version struct {
	Op    op.ID
	Depth uint32
	Raise uint32 // the rules number, if the version is a raise, and otherwise 0
	// Succession is set if the version changes the founders.
	Succession *Succession

	rules      uint32 // under which it was written: those of its past, or those that a genesis states
	past       []*Version
	edits      []edit
	barrier    bool
	wordings   map[policyID]*wording // of each policy that it makes, replaces or drops
	allowances map[RoleID]allowance  // of each role that it alters
	joined     joinCache
	// changesColumns says that it adds a column to an older table, drops a column, or creates a full-text index.
	changesColumns bool
	// hasErasable says that it declares an erasable column.
	hasErasable bool
	// hasConfidential says that such a column is for a role.
	hasConfidential bool
	overShare       error // see CheckShare
	// pastTrials gives the trials that were open in the catalog of past. It is nil if there were none.
	pastTrials func() []Trial
}

// An edit is one checked declaration. It names things only by id, and cannot fail on a catalog that has its version's past, whatever
// other versions that catalog has.
type edit func(*Catalog)

// compareVersions is a total order in which ancestors come first.
func compareVersions(a, b *Version) int {
	return cmp.Or(cmp.Compare(a.Depth, b.Depth), a.Op.Compare(b.Op))
}

// follows reports whether another version is in v's past.
func (v *Version) follows(other *Version) bool {
	_, found := slices.BinarySearchFunc(v.past, other, compareVersions)
	return found
}

func (v *Version) isConcurrentWith(other *Version) bool {
	return v != other && !v.follows(other) && !other.follows(v)
}

// Merge makes the catalog of a set of versions, which must hold the past of
// each. Their order, and repeats, make no difference.
func Merge(versions []*Version) *Catalog {
	c := merge(versions, false)
	c.withDropped = sync.OnceValue(func() *Catalog { return merge(c.versions, true) })
	return c
}

func merge(versions []*Version, keepsDropped bool) *Catalog {
	c := &Catalog{
		keepsDropped: keepsDropped,
		versions:     slices.SortedFunc(slices.Values(versions), compareVersions),
		tableNames:   map[string]*Table{},
		tableIDs:     map[TableID]*Table{},
		roleNames:    map[string]*Role{},
		roleIDs:      map[RoleID]*Role{},
	}
	c.versions = slices.CompactFunc(c.versions, func(a, b *Version) bool { return a.Op == b.Op })
	c.addRole(Role{ID: Founder, Name: "founder"})
	c.addNames()
	var ids []op.ID
	hasConcurrent := false
	for i, v := range c.versions {
		ids = append(ids, v.Op)
		for _, apply := range v.edits {
			apply(c)
		}
		hasConcurrent = hasConcurrent || len(v.past) < i
		if hasConcurrent && c.rules >= 2 {
			c.dropUnsoundUniques()
		}
	}
	c.hash = HashOfVersions(ids...)
	for _, t := range c.Tables {
		t.lay()
	}
	for _, d := range c.dependents() {
		c.relist(d)
	}
	c.markReferenced()
	return c
}

// HashOfVersions is the Hash of the catalog that has the versions with those ids,
// which must be in order of depth and then of id.
func HashOfVersions(ids ...op.ID) [32]byte {
	b := append(make([]byte, 0, 64), "tidewatch catalog\x00"...)
	for _, id := range ids {
		b = append(b, id[:]...)
	}
	return sha256.Sum256(b)
}

// stemBytes is how much of a name is kept when it gets a suffix.
const stemBytes = 55

// freeName is name, unless a concurrent version that sorts earlier took it.
// Then it has a suffix from the id, and is still a name that one could write.
func freeName(name string, id [16]byte, taken func(string) bool) string {
	stem := strings.ToValidUTF8(name[:min(len(name), stemBytes)], "")
	for suffix := binary.BigEndian.Uint32(id[:]); taken(name); suffix++ {
		name = fmt.Sprintf("%s_%08x", stem, suffix)
	}
	return name
}

func (c *Catalog) hasRole(name string) bool { return c.roleNames[fold(name)] != nil }

func (t *Table) inKey(column int) bool { return slices.Contains(t.Key, column) }

func (c *Catalog) addRole(r Role) {
	r.Name = freeName(r.Name, r.ID, c.hasRole)
	c.Roles = append(c.Roles, &r)
	c.roleNames[fold(r.Name)], c.roleIDs[r.ID] = &r, &r
}

func (t *Table) numbers(ids []ColumnID) []int {
	var numbers []int
	for _, id := range ids {
		numbers = append(numbers, t.ColumnByID(id))
	}
	return numbers
}

func (t *Table) ids(numbers []int) []ColumnID {
	var ids []ColumnID
	for _, number := range numbers {
		ids = append(ids, t.Columns[number].ID)
	}
	return ids
}

// lay works out what follows from the table's declarations.
func (t *Table) lay() {
	if t.catalog.hasDropped || t.columnRoom.ever >= limit.Columns {
		t.removeDependents()
	}
	t.fields = nil
	for _, c := range t.listed() {
		t.fields = append(t.fields, slices.Index(t.Columns, c))
	}
	t.layIndexes()
	t.layCells()
	t.boundSizes()
	t.layFilters()
}

// layCells groups the columns outside the key that a constraint ties together. Only
// the version that makes a column can put it in a CHECK or a foreign key, so no write
// that is valid anywhere sets part of either.
func (t *Table) layCells() {
	first := make([]int, len(t.Columns)) // each column's lowest fellow so far
	for i := range first {
		first[i] = i
	}
	for _, fk := range t.ForeignKeys {
		t.tie(first, fk.Columns)
	}
	for _, check := range t.checks {
		t.tie(first, t.numbers(check.columns))
	}
	for _, u := range t.Uniques {
		t.tie(first, u.Columns)
	}
	t.Cells = nil
	for i, c := range t.Columns {
		switch {
		case t.inKey(i):
			c.Cell = -1
			continue
		case first[i] == i:
			c.Cell, t.Cells = len(t.Cells), append(t.Cells, Cell{})
		default:
			c.Cell = t.Columns[first[i]].Cell
		}
		t.Cells[c.Cell].Columns = append(t.Cells[c.Cell].Columns, i)
	}
}

func (t *Table) tie(first, columns []int) {
	var groups []int
	for _, number := range columns {
		if !t.inKey(number) {
			groups = append(groups, first[number])
		}
	}
	slices.Sort(groups)
	for i := range first {
		if _, tied := slices.BinarySearch(groups, first[i]); tied {
			first[i] = groups[0]
		}
	}
}
