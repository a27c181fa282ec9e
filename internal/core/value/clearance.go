package value

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/schema"
)

// A Clearance says which confidential values a key may read. The zero Clearance admits only the values that are not confidential.
type Clearance struct {
	// Catalog ranks the roles. It is nil only if Held is empty.
	Catalog *schema.Catalog
	// Held has the role and the scope of the key's live grants, each once, in a fixed order.
	Held []schema.Held
}

// Admits reports whether has_role is true of the key for a value's role and group. For a value of the root, any scope will do.
// It goes by the handle alone, so no row, schema change or damaged label can widen a value's readers.
func (c Clearance) Admits(h Handle) bool {
	return !h.IsConfidential() || slices.ContainsFunc(c.Held, func(held schema.Held) bool {
		hasRank := held.Role == h.Reader || c.Catalog.Outranks(held.Role, h.Reader)
		return hasRank && (held.Scope == schema.EveryScope || h.IsOf(held.Scope) || h.IsOf(schema.Root))
	})
}

// Equal reports whether two clearances rest on the same rights.
func (c Clearance) Equal(other Clearance) bool { return slices.Equal(c.Held, other.Held) }
