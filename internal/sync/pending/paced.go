package pending

import (
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/missing"
)

// The history paces a stolen key, by putting off that key's operations for as long as nobody else needs them (history.ErrPaced). Paced
// operations wait here with their descendants, apart from the arrivals that are put off for a moment. They fill their own link's
// memory, which stops that link's list, and hold up no other link.

func (p *Pool) putAmongPaced(a *arrival) {
	a.paced, a.Op.Paced = true, true
	p.paced = append(p.paced, a)
}

func (a *arrival) hasPacedParent() bool {
	return slices.ContainsFunc(a.unheld, func(parent *missing.Op) bool { return parent.Paced })
}

// retryPaced offers the paced arrivals again, and forgets those whose list has ended.
func (p *Pool) retryPaced(now time.Time) {
	paced := p.paced
	p.paced = nil
	for _, a := range paced {
		a.Op.Paced = false
		switch bulk, before := a.form.Bulk(), p.Admitted; {
		case !a.source.isCurrent(a):
			p.Table.Withdraw(a.Op)
			p.release(a)
		case p.work >= p.budget:
			p.putAmongPaced(a)
		default:
			p.offer(now, a)
			if p.Admitted > before {
				p.work += bulk
			}
		}
	}
}

// listers is an arrival as history.Peers: the peers that have listed its operation, or the
// descendant that it is taken for.
type listers arrival

func (a *listers) Any(test func(op.Key) bool) bool {
	for _, s := range a.source.pool.sources {
		lists := s == a.source || a.Op != nil && a.Op.Listed.Has(s.list.Link())
		lists = lists || a.sake != nil && a.sake.Listed.Has(s.list.Link())
		if lists && test(s.Key) {
			return true
		}
	}
	return false
}
