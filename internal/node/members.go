package node

import (
	"maps"
	"slices"
	"sync"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// members is a copy of who holds a grant, for the mesh's goroutines, which must
// not wait for a step. It only steers the choice of peers: the sync engine decides who reads.
type members struct {
	view ledger.View // as of the last update; guarded by the step's lock

	mu    sync.RWMutex
	byKey map[op.Key]string // the scope, or "" for a former member
}

// update costs what has changed. The caller holds the step's lock.
func (m *members) update(l *ledger.Ledger) {
	if m.byKey != nil && l.Generation() == m.view.Generation {
		return
	}
	grants, _ := l.View().Changes(m.view)
	m.view = l.View()
	founders, _ := l.Founders()
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.byKey == nil {
		m.byKey = make(map[op.Key]string, len(grants))
	}
	for _, g := range grants {
		if g.Key != (op.Key{}) {
			m.byKey[g.Key] = l.Scope(g.Key)
		}
	}
	for _, k := range founders {
		m.byKey[k] = schema.EveryScope
	}
}

func (m *members) group(k op.Key) (scope string, member bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	scope = m.byKey[k]
	return scope, scope != ""
}

func (m *members) keys() []op.Key {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return slices.Collect(maps.Keys(m.byKey))
}
