package history

import (
	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
)

// WarmedOps is the most operations that Warm takes.
const WarmedOps = ledger.WarmedOps

// Warm says that some operations are about to be offered, which is then quicker: see package flat.
func (h *History) Warm(ops []*op.Op) {
	chains := h.warmer.BeforeCheck(h.ledger, ops)
	for i, inLog := range chains {
		if uint64(inLog) < uint64(h.authors.fromLog.Len()) {
			chains[i] = uint32(h.authors.fromLog.Get(int(inLog)))
		}
	}
	h.authors.chains.Warm(chains)
}

// WarmChains says that the keys and tips of some authors are about to be looked up. It overwrites the authors.
func (h *History) WarmChains(authors []uint32) {
	h.authors.chains.Warm(authors)
	for i, a := range authors {
		if a != flat.NoItem {
			authors[i] = uint32(h.authors.at(Author(a)).inLog)
		}
	}
	h.log.WarmChains(authors)
}

// warmForStage is Warm for the first of some unstaged operations, which are not paged out.
func (h *History) warmForStage(unstaged []Index) {
	valids := make([]*ledger.Valid, 0, WarmedOps)
	for _, i := range unstaged[:min(len(unstaged), WarmedOps)] {
		w := h.window.at(i)
		flat.Touch(w)
		valids = append(valids, &w.valid)
		flat.TouchSlice(w.parents)
	}
	h.warmer.BeforeAppend(h.ledger, valids)
}
