package merge

import "tidewatch.example/tidewatch/internal/core/bitmap"

// Since visits each item of at least those writes, live or not, that were recorded after
// the log ended at a position. The stamps have their signed times, and the items of Sets have no values.
func (r *Row) Since(a Archive, end bitmap.Pos, visit func(Stamp, Item)) error {
	c := decodedChunk{entries: r.tail, previous: r.chunk}
	for {
		var write Stamp
		reached := false
		err := scanEntries(c.entries, func(e *entry) { write = e.Stamp }, func(it Item) {
			reached = reached || write.Pos <= end
			visit(write, it)
		})
		if err != nil || reached || c.previous == 0 {
			return err
		}
		if c, err = readChunk(a, c.previous, 0); err != nil {
			return err
		}
	}
}
