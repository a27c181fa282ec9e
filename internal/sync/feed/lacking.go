package feed

// Lacking is about how many operations of the list the reader has not said that it has saved. It reports false if no list is open.
func (f *Feed) Lacking() (count uint64, isKnown bool) {
	if !f.open {
		return 0, false
	}
	return f.told.end - min(max(f.saved, f.first), f.told.end) + f.Backlog(), true
}
