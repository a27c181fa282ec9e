package author

import (
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// No operation in the root descends from one in a group, so a delete there cannot say which of a group's writes it has seen.
// Its author says so in the group, with a merge that it signs just before the delete, and with the same time: a witness.
// Witnesses bear on no verdict and no row. A write that none covers is listed as a conflict.

// witness stages a merge in each of some groups.
// The removal is drafted to follow rootHeads. If it cannot be signed, nothing is staged.
func (a *Author) witness(s *op.Signer, removal op.Draft, rootHeads []Pos, groups []string) error {
	trial, _ := a.place(s.Key(), removal, rootHeads)
	if _, err := s.Prepare(trial); err != nil {
		return err
	}
	heads := a.headsByPartition()
	for _, group := range groups {
		merge := op.Draft{DB: removal.DB, Partition: group, Time: removal.Time, Body: op.Merge{}}
		// A key may be unable to write in the group, as when its allowance there is spent. That must not stop the removal.
		_ = a.stageMerge(s, ledger.Draft{Draft: merge}, heads.in(schema.Root, group))
	}
	return a.desk.Err()
}

func (a *Author) stageMerge(s *op.Signer, merge ledger.Draft, heads []Pos) (err error) {
	if err := a.desk.CheckWritable(merge.Partition); err != nil {
		return err
	}
	if merge.Uses, err = a.cite(s.Key(), &merge, len(a.desk.WithKeepers(heads))); err != nil {
		return err
	}
	if heads, err = a.narrow(s, merge.Draft, heads); err != nil {
		return err
	}
	d, parents := a.place(s.Key(), merge.Draft, heads)
	_, err = a.desk.Stage(s, d, parents)
	return err
}
