package conflict

import (
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// Divide sorts those of some lives of a key that exist into the shown and the hidden, in the tables that some operations make under a catalog.
func (s *Scan) Divide(catalog *schema.Catalog, held Knowledge, table schema.TableID, key []op.Value, names []op.Life) (shown, hidden op.Lives) {
	v := &view{scan: s, catalog: catalog, held: held}
	k := v.at(table, key)
	byShowing := map[bool][]op.Life{}
	for i := 0; i < len(names) && k != nil; i++ {
		if l := k.life(names[i]); l != nil {
			byShowing[l.shows()] = append(byShowing[l.shows()], l.name)
		}
	}
	return op.MakeLives(byShowing[true]...), op.MakeLives(byShowing[false]...)
}
