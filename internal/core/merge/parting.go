package merge

import "slices"

// This file answers what a writer must know in order to keep a hidden life out of its row for good.

// PresentInserts lists, in order, the life's inserts that follow every delete.
func (l *Life) PresentInserts() (inserts []Stamp) {
	for _, insert := range l.present {
		inserts = append(inserts, insert.Stamp)
	}
	return inserts
}

// MayHaveAdopted reports whether the row may show work that was done on a cancelled insert, and that any delete of the key would end.
func (c *Census) MayHaveAdopted() (bool, error) {
	inserts, err := c.row.Inserts(c.archive, c.log)
	isCancelled := func(insert Insert) bool { return !c.log.Live(insert.Pos) }
	adopts := func(life *Life) bool { return c.row.IsMember(life.Name) && !life.reused }
	return slices.ContainsFunc(inserts, isCancelled) && slices.ContainsFunc(c.Present, adopts), err
}
