package coverage

import "tidewatch.example/tidewatch/internal/core/op"

// mostGivenUp bounds the given-up entries that outlast a run.
const mostGivenUp = mostDoubts

// A waiver has the entries that the owner has given up. Peers and files go on naming those, and may have heard of them from this very replica.
type waiver struct {
	// isOfThisRun has every entry, and says whether it was given up since the start.
	isOfThisRun map[op.ID]bool
	// ids has the same entries but for Unnamed, the latest last.
	ids []op.ID
}

func (w *waiver) add(ids []op.ID, isOfThisRun bool) {
	if w.isOfThisRun == nil {
		w.isOfThisRun = map[op.ID]bool{}
	}
	for _, id := range ids {
		if !w.has(id) && id != Unnamed {
			w.ids = append(w.ids, id)
		}
		w.isOfThisRun[id] = isOfThisRun
	}
}

func (w *waiver) has(id op.ID) bool {
	_, found := w.isOfThisRun[id]
	return found
}

func (w *waiver) toSave() []op.ID { return w.ids[max(len(w.ids)-mostGivenUp, 0):] }

// HasAccountOf reports whether the folder knows why it lacks an operation: it has dropped or lost the operation, or the owner has accepted or given up the loss.
func (f *Floor) HasAccountOf(partition string, id op.ID) bool {
	return f.IsGivenUp(id) || f.IsOpen() && f.rowOf(partition).names(had|accepted, id)
}

// IsGivenUp reports whether the owner has given up an operation.
func (f *Floor) IsGivenUp(id op.ID) bool { return f.givenUp.has(id) }
