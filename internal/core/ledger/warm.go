package ledger

import "tidewatch.example/tidewatch/internal/core/op"

// Warm brings into the processor's caches what judging and appending a few
// operations will read. It changes nothing, and its result means nothing.
func (l *Ledger) Warm(ops []*op.Op) (sum int) {
	for _, o := range ops {
		sum += int(o.Rest()[0]) + int(o.Rest()[len(o.Rest())-1]) + int(o.ID[0])
		if rows, _ := o.Body.(op.Rows); len(rows) > 0 && len(rows[0].Sets) > 0 {
			sum += len(rows[0].Key[0].Text()) + rows[0].Sets[0].Column
		}
	}
	return sum + l.tree.Warm(ops) + l.log.Warm(ops)
}
