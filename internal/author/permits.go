package author

import (
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// Permits reports whether a key's accepted grants would let it make one change under a catalog.
func (a *Author) Permits(k op.Key, c *schema.Catalog, change *op.Change) bool {
	partition, _ := c.TableByNumber(change.Table).PartitionOf(change.Key)
	grants, err := a.usable(k, partition)
	if err != nil || c.Validate(change) != nil {
		return false
	}
	grants, _ = acceptance{a, k}.sort(grants)
	_, err = earliestSufficient(grants, func(held []schema.Held) error { return c.Allows(change, k, held) })
	return err == nil
}
