package merge

import "tidewatch.example/tidewatch/internal/core/op"

// HasPlainPast reports whether the key has had one insert, which was its first use, and no delete.
// Every live write of such a row is in it, if it shows.
func (r *Row) HasPlainPast(a Archive, log Log) (bool, error) {
	if !r.IsFirstUse() {
		return false, nil
	}
	inserts, err := r.Inserts(a, log)
	return len(inserts) == 1, err
}

// IsFirstUse reports whether the key has had one life, which is not reused.
func (r *Row) IsFirstUse() bool { return !r.divided && !r.reused }

// IsInRow reports whether an insert or an update belongs to a life that shows.
// If it writes a counter, that life must not have started afresh since, or ended the write.
//
// An orphan that writes no counter must name the life, or follow one of its inserts. If it fails only in that, it is overrun.
func (c *Census) IsInRow(w Write, writesCounter bool) (isInRow, isOverrun bool) {
	if !c.row.Shown {
		return false, false
	}
	return c.isInMember(w, writesCounter)
}

// IsInHiddenRow is IsInRow for a key that does not show, and for the lives that its hidden row is made of.
func (c *Census) IsInHiddenRow(w Write, writesCounter bool) bool {
	if c.row.Shown {
		return false
	}
	isInMember, _ := c.isInMember(w, writesCounter)
	return isInMember
}

func (c *Census) isInMember(w Write, writesCounter bool) (isInRow, isOverrun bool) {
	for life := range c.hostsOf(w.Stamp, w.lives, Item{Effect: Recount}) {
		isOwn := w.Verb != op.Insert || w.lives.Has(life.Name)
		if !isOwn || !c.row.IsMember(life.Name) || writesCounter && !c.counts(life, w.Stamp, Item{Effect: Recount}) {
			continue
		}
		if writesCounter || w.lives.Has(life.Name) || c.followsInsertOf(life, w.Stamp) {
			return true, false
		}
		isOverrun = true
	}
	return false, isOverrun
}

// followsInsertOf reports whether a write follows any insert of a life. A REPLACE that names the life may precede the last delete, where the census ends.
func (c *Census) followsInsertOf(life *Life, write Stamp) bool {
	return write.After(life.inserts[0].Stamp, c.log) || write.After(c.complete().lives[life.Name].inserts[0].Stamp, c.log)
}

// Err is the failure to read the history that has made an answer void, or nil.
func (c *Census) Err() error { return c.err }

// IsRepeat reports whether an insert adds nothing, since an earlier insert has made the same change of key.
func (c *Census) IsRepeat(w Write) bool { return c.repeats[w.Stamp] }
