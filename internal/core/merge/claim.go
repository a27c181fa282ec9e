package merge

import (
	"crypto/sha256"
	"iter"
	"slices"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A Claim names one value of one UNIQUE constraint. The value belongs to the row of its last
// live write, in the order of ClaimStamp.
type Claim [sha256.Size]byte

// OwnerSlot is the one slot of a claim's merge state, which has the key of the row that the value belongs to.
const OwnerSlot = 0

// ClaimOf returns the claim to a row's value, if the row has one. Values is by column.
func ClaimOf(u *schema.Unique, values []op.Value) (_ Claim, has bool) {
	value, has := u.Value(slices.Clone(u.ID[:]), values)
	return sha256.Sum256(value), has
}

// Claims yields the UNIQUE values that a change to a table writes, each with its constraint.
func Claims(t *schema.Table, c *op.RawChange) iter.Seq2[*schema.Unique, Claim] {
	return func(yield func(*schema.Unique, Claim) bool) {
		if len(t.Uniques) == 0 {
			return
		}
		values, isSet := make([]op.Value, len(t.Columns)), make([]bool, len(t.Columns))
		key := codec.NewReader(c.Key)
		for _, column := range t.Key {
			values[column] = op.ReadValue(&key)
		}
		for s := range c.Sets.All() {
			values[s.Column], isSet[s.Column] = s.Value, true
		}
		for i := range t.Uniques {
			u := &t.Uniques[i]
			writes := c.Verb == op.Insert || slices.ContainsFunc(u.Columns, func(column int) bool { return isSet[column] })
			claim, has := ClaimOf(u, values)
			if writes && has && !yield(u, claim) {
				return
			}
		}
	}
}

// ClaimStamp is a write's place among those of a claim. It leaves out the time, or a clock
// that is set far ahead would keep a value for ever.
func ClaimStamp(write Stamp) Stamp {
	write.Time = 0
	return write
}

// ClaimsOf lists the UNIQUE values that a change writes.
func ClaimsOf(t *schema.Table, c *op.Change) (claims []Claim) {
	if len(t.Uniques) == 0 || c.Verb == op.Delete {
		return nil
	}
	values := make([]op.Value, len(t.Columns))
	for i, column := range t.Key {
		values[column] = c.Key[i]
	}
	for _, s := range c.Sets {
		values[s.Column] = s.Value
	}
	for i := range t.Uniques {
		u := &t.Uniques[i]
		writes := c.Verb == op.Insert || slices.ContainsFunc(c.Sets, func(s op.Set) bool { return slices.Contains(u.Columns, s.Column) })
		if claim, has := ClaimOf(u, values); writes && has {
			claims = append(claims, claim)
		}
	}
	return claims
}
