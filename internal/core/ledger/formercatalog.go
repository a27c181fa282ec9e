package ledger

import (
	"sort"

	"tidewatch.example/tidewatch/internal/core/schema"
)

// CatalogUpTo is the catalog that the replica had when its log ended at a position.
func (v View) CatalogUpTo(p Pos) *schema.Catalog {
	return v.source.schemas.under(versionSet{first: v.schemaChangesUpTo(p)})
}

// SchemaChangeAfter is the position of the view's first schema change after p, or 0.
func (v View) SchemaChangeAfter(p Pos) Pos {
	if later := v.source.schemas.all[v.schemaChangesUpTo(p):]; len(later) > 0 && later[0].pos <= v.Len {
		return later[0].pos
	}
	return 0
}

func (v *View) schemaChangesUpTo(p Pos) int {
	all := v.source.schemas.all
	return sort.Search(len(all), func(i int) bool { return all[i].pos > p })
}
