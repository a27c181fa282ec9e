package history

import "tidewatch.example/tidewatch/internal/core/op"

// SavedHeads gives the heads of each partition as of the last save, the latest last.
func (h *History) SavedHeads() map[string][]op.ID {
	heads := map[string][]op.ID{}
	for _, p := range h.heads {
		entry := h.log.Entry(p)
		partition := h.log.PartitionOf(entry.Author)
		heads[partition] = append(heads[partition], entry.ID)
	}
	return heads
}
