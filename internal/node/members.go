package node

import (
	"maps"
	"slices"
	"sync"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/sync/engine"
)

// members is a copy of who holds a grant, for the mesh's goroutines, which must
// not wait for a step. It only steers the choice of peers: the sync engine decides who reads.
type members struct {
	view ledger.View // as of the last update; guarded by the step's lock

	mu    sync.RWMutex
	byKey map[op.Key]string // the scope, or "" for a former member
	// outsiders are linked peers who have shown a grant that was made in a group which is not held here.
	outsiders map[op.Key]bool
}

// update costs what has changed. The caller holds the step's lock.
func (m *members) update(l *ledger.Ledger) {
	if m.byKey != nil && l.Generation() == m.view.Generation {
		return
	}
	changed := map[op.Key]bool{} // whether the key is still to be listed, if it has no live grant
	for g := range l.View().ChangedGrants(m.view) {
		if g.Local != authority.Founders {
			changed[g.Key] = changed[g.Key] || g.Status != authority.Cancelled
		}
	}
	m.view = l.View()
	founders, _ := l.Founders()
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.byKey == nil {
		m.byKey = make(map[op.Key]string, len(changed))
	}
	before := len(m.byKey)
	for key, listed := range changed {
		m.byKey[key] = l.Scope(key)
		if m.byKey[key] == "" && !listed {
			delete(m.byKey, key)
		}
	}
	if len(m.byKey) < before/2 { // A thief's puppets have gone, and a map does not shrink by itself.
		m.byKey = maps.Collect(maps.All(m.byKey))
	}
	for _, k := range founders {
		m.byKey[k] = schema.EveryScope
	}
}

func (m *members) group(k op.Key) (scope string, member bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	scope, known := m.byKey[k]
	return scope, scope != "" || !known && m.outsiders[k]
}

// noteOutsiders takes in whom the sync engine has let read on the strength of their credentials.
func (m *members) noteOutsiders(peers []engine.PeerStatus) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.outsiders == nil {
		m.outsiders = map[op.Key]bool{}
	}
	clear(m.outsiders)
	for _, p := range peers {
		if _, known := m.byKey[p.Key]; p.Member && !known {
			m.outsiders[p.Key] = true
		}
	}
}

func (m *members) keys() []op.Key {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return slices.Collect(maps.Keys(m.byKey))
}
