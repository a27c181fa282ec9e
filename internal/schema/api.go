package schema

import (
	"errors"

	"tidewatch.example/tidewatch/internal/op"
)

type rule struct{}

// A Policy allows some changes to a table.
type Policy struct{ Name string }

// A Version is one genesis or schema change, compiled against its own past.
type Version struct {
	Op    op.ID
	Depth uint32
}

// A Migration is a schema change, and what it does in words. Both are empty
// if there is nothing to change.
type Migration struct {
	Text  string
	Steps []string
}

func Compile(past *Catalog, id op.ID, depth uint32, text string) (*Version, error) {
	return nil, errors.ErrUnsupported
}
func Merge(versions []*Version) *Catalog { return &Catalog{versions: versions} }
func Check(text string) error            { return errors.ErrUnsupported }
func Diff(current *Catalog, text string) (Migration, error) {
	return Migration{}, errors.ErrUnsupported
}
func (c *Catalog) SQL() string                  { return "" }
func (c *Catalog) Validate(ch *op.Change) error { return ErrConstraint }
func (c *Catalog) Allows(ch *op.Change, author op.Key, held []Held) error {
	return ErrForbidden
}
func (v *Version) IsBarrier() bool { return false }
func (v *Version) Permits(own *Catalog, c *op.Change, author op.Key, held []Held) bool {
	return false
}
