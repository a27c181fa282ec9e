package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// A Past is view(at, from) with its verdicts settled, and the slow part to come.
type Past struct {
	judged View
	log    *oplog.Reader
	heads  []Pos
	at     []Pos
	atPast authority.Barriers
}

// PastView begins view(at, from): the operations at and their ancestors, judged
// by the barriers among from and their ancestors. An empty list stands for all
// that is saved. Nothing may be staged. The cost is that of the verdicts that
// differ from today's.
func (l *Ledger) PastView(at, from []Pos) (*Past, error) {
	if len(l.staged) > 0 {
		return nil, errors.New("a past view was asked for while operations are staged")
	}
	for _, p := range slices.Concat(at, from) {
		if p == 0 || p > l.view.Len {
			return nil, fmt.Errorf("%w: no operation is saved at position %d", ErrNotFound, p)
		}
	}
	judged := l.view
	if len(from) > 0 {
		judged = l.rejudge(l.view, l.pastOfAll(from).Barriers)
	}
	judged.Generation = ^l.view.Generation
	return &Past{judged, l.log.Snapshot(), l.log.Heads(), slices.Clone(at), l.pastOfAll(at).Barriers}, l.failure()
}

// View finishes the view, on any goroutine. It reads the log back as far as the
// earliest operation outside the version. Those operations are among Cancelled,
// and their grants and revocations are Absent. Catalog is the version's, and
// Len stays today's.
func (p *Past) View(ctx context.Context) (View, error) {
	v := p.judged
	if len(p.at) == 0 {
		return v, nil
	}
	left, err := outside(ctx, p.log, v.Len, p.heads, p.at)
	if err != nil {
		return View{}, fmt.Errorf("finding a past version: %w", err)
	}
	v.Cancelled = v.Cancelled.Union(left)
	v.verdicts = v.authority().Within(func(q Pos) bool { return !left.Has(q) })
	v.AuthorityHash, v.Catalog = v.verdicts.Hash(), v.schemas.under(p.atPast)
	return v, nil
}
