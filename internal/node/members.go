package node

import (
	"slices"
	"sync"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/sync/engine"
)

// members is a copy of who holds a grant, for the mesh's goroutines, which must
// not wait for a step. It only steers the choice of peers: the sync engine decides who reads.
type members struct {
	view ledger.View // as of the last update; guarded by the step's lock

	mu     sync.RWMutex
	byKey  flat.Map[op.Key, uint32] // the place in scopes of each one's scope, which is "" for a former member
	scopes []string
	places map[string]uint32 // the inverse of scopes
	// outsiders are linked peers who have shown a grant that was made in a group which is not held here.
	outsiders map[op.Key]bool
	nonce     []byte // the genesis's, or nil until that is held
}

// update costs what has changed. The caller holds the step's lock.
func (m *members) update(l *ledger.Ledger) {
	if m.places != nil && l.Generation() == m.view.Generation {
		return
	}
	// A thief's puppets can leave many scopes behind, which only starting afresh removes.
	const spareScopes = 1024
	afresh := m.places == nil || len(m.scopes) > m.byKey.Len()+spareScopes
	if afresh {
		m.view = ledger.View{}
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
	if afresh {
		m.byKey, m.scopes, m.places = flat.Map[op.Key, uint32]{}, nil, map[string]uint32{}
	}
	for key, listed := range changed {
		if scope := l.Scope(key); scope != "" || listed {
			m.set(key, scope)
		} else {
			m.byKey.Delete(key)
		}
	}
	if len(founders) > 0 {
		nonce := l.Nonce()
		m.nonce = nonce[:]
	}
	for _, k := range founders {
		m.set(k, schema.EveryScope)
	}
}

func (m *members) set(k op.Key, scope string) {
	place, known := m.places[scope]
	if !known {
		place = uint32(len(m.scopes))
		m.scopes, m.places[scope] = append(m.scopes, scope), place
	}
	m.byKey.Set(k, place)
}

func (m *members) group(k op.Key) (scope string, member bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	place, known := m.byKey.Get(k)
	if !known {
		return "", m.outsiders[k]
	}
	return m.scopes[place], m.scopes[place] != ""
}

// secret is what only those who have read the database know.
func (m *members) secret() []byte {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.nonce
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
		if _, known := m.byKey.Get(p.Key); p.Member && !known {
			m.outsiders[p.Key] = true
		}
	}
}

func (m *members) keys() []op.Key {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return slices.Collect(m.byKey.Keys())
}
