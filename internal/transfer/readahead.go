package transfer

import (
	"iter"
	"sync/atomic"
)

// readAhead yields the file's rows with their statements, in batches of the sizes that sizeOf gives for their numbers.
// Another goroutine reads the next batch meanwhile.
func (job *csvImport) readAhead(sizeOf func(batch int) int, note func(line int, why string)) iter.Seq[[]row] {
	type batch struct {
		rows  []row
		notes []LineProblem
	}
	return func(yield func([]row) bool) {
		batches, isUnwanted := make(chan batch), new(atomic.Bool)
		go func() {
			defer close(batches)
			next, number := batch{}, 0
			for r := range job.sheet.rows(func(line int, why string) { next.notes = listed(next.notes, line, why) }) {
				if isUnwanted.Load() {
					return
				}
				if r.err == nil {
					r.statements = job.sheet.statements(r, job.Update)
				}
				if next.rows = append(next.rows, r); len(next.rows) == sizeOf(number) {
					batches <- next
					next, number = batch{}, number+1
				}
			}
			batches <- next
		}()
		for b := range batches {
			for _, n := range b.notes {
				note(n.Line, n.Message)
			}
			if len(b.rows) > 0 && !isUnwanted.Load() {
				isUnwanted.Store(!yield(b.rows))
			}
		}
	}
}
