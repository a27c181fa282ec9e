package merge

import "tidewatch.example/tidewatch/internal/core/bitmap"

// Since visits each item of at least those writes, live or not, that were recorded after
// the log ended at a position. The items of Sets have no values.
func (r *Row) Since(a Archive, end bitmap.Pos, visit func(Stamp, Item)) error {
	entries, previous := r.tail, r.chunk
	for {
		reached := false
		err := scan(entries, func(write Stamp, it Item) {
			reached = reached || write.Pos <= end
			visit(write, it)
		})
		if err != nil || reached || previous == 0 {
			return err
		}
		if entries, previous, _, err = readChunk(a, previous, 0); err != nil {
			return err
		}
	}
}
