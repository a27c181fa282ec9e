package ledger

import (
	"sort"

	"tidewatch.example/tidewatch/internal/core/schema"
)

// CatalogUpTo is the catalog that the replica had when its log ended at a position.
func (v View) CatalogUpTo(p Pos) *schema.Catalog {
	schemas := &v.source.schemas
	return schemas.under(versionSet{first: sort.Search(len(schemas.all), func(i int) bool { return schemas.all[i].pos > p })})
}
