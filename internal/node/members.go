package node

import (
	"hash/maphash"
	"maps"
	"slices"
	"sync"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/transport/peering"
)

// members is a copy of who holds a grant, for the mesh's goroutines, which must
// not wait for a step. It only steers the choice of peers: the sync engine decides who reads.
type members struct {
	view ledger.View // as of the last update; guarded by the step's lock

	mu       sync.RWMutex
	byKey    flat.Map[keyHash, uint32] // the place in scopes of each one's scope, which is "" for a former member
	scopes   []string
	places   map[string]uint32                 // the inverse of scopes
	families flat.Map[keyHash, peering.Family] // of the hubs
	// outsiders are linked peers who have shown a grant that is not held here.
	outsiders map[op.Key]bool
	nonce     []byte // the genesis's, or nil until that is held
}

// A keyHash stands for a key in a quarter of the room. Its seed is secret, so nobody can choose a key that passes for another.
type keyHash uint64

var keySeed = maphash.MakeSeed()

func hashOfKey(k op.Key) keyHash { return keyHash(maphash.Comparable(keySeed, k)) }

// updateMembers follows a save. It leaves a change of very many grants to another goroutine, which takes
// the step's lock for a part at a time. The caller holds that lock.
func (n *Node) updateMembers() {
	l := n.replica.Ledger
	if n.members.isLevelWith(l) { // So it is after nearly every save, which is then spared a copy of the view.
		return
	}
	since := n.members.view
	if n.members.update(l) {
		return
	}
	view := l.View()
	n.busy.Go(func() {
		changed := changedKeys{}
		for g := range view.ChangedGrants(since) {
			if n.life.Err() != nil {
				return
			}
			changed.add(g)
		}
		const keysAtOnce = 4096
		for keys := range slices.Chunk(slices.Collect(maps.Keys(changed)), keysAtOnce) {
			if n.life.Err() != nil {
				return
			}
			n.mu.Lock()
			n.members.mu.Lock()
			n.members.apply(l, keys, changed)
			n.members.mu.Unlock()
			n.mu.Unlock()
		}
	})
}

// changedKeys has the keys whose grants have changed, and whether each is still to be listed if it has no live one.
type changedKeys map[op.Key]bool

func (c changedKeys) add(g ledger.Grant) {
	if g.Local != authority.Founders {
		c[g.Key] = c[g.Key] || g.Status != authority.Cancelled
	}
}

func (m *members) isLevelWith(l *ledger.Ledger) bool {
	return m.places != nil && l.Generation() == m.view.Generation
}

// update costs what has changed. If that is too much, it reports false, and the caller must apply
// the change. The caller holds the step's lock.
func (m *members) update(l *ledger.Ledger) (done bool) {
	if m.isLevelWith(l) {
		return true
	}
	// A thief's puppets can leave many scopes behind, which only starting afresh removes.
	const spareScopes = 1024
	since := m.view
	m.view = l.View()
	if m.places == nil || len(m.scopes) > m.byKey.Len()+spareScopes {
		m.refill(l)
		return true
	}
	changed, count := changedKeys{}, 0
	for g := range m.view.ChangedGrants(since) {
		count++
		if count > limit.CostlyGrants {
			return false
		}
		changed.add(g)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.apply(l, slices.Collect(maps.Keys(changed)), changed)
	return true
}

// refill starts afresh, from what the ledger has in memory. The caller holds the step's lock.
func (m *members) refill(l *ledger.Ledger) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.byKey, m.scopes, m.places = flat.Map[keyHash, uint32]{}, nil, map[string]uint32{}
	m.families = flat.Map[keyHash, peering.Family]{}
	roster := l.Roster()
	for key := range roster.Authority().Holders() {
		if _, isSet := m.byKey.Get(hashOfKey(key)); !isSet {
			m.set(roster, key, roster.Scope(key))
		}
	}
	m.apply(l, nil, nil)
}

// apply looks some keys up. The caller holds both locks.
func (m *members) apply(l *ledger.Ledger, keys []op.Key, changed changedKeys) {
	founders, _ := l.Founders()
	for _, key := range keys {
		if scope := l.Roster().Scope(key); scope != "" || changed[key] {
			m.set(l.Roster(), key, scope)
		} else {
			m.byKey.Delete(hashOfKey(key))
			m.families.Delete(hashOfKey(key))
		}
	}
	if len(founders) > 0 {
		nonce := l.Nonce()
		m.nonce = nonce[:]
	}
	if catalog := l.Catalog(); catalog != nil {
		for _, k := range catalog.Founders().Retired {
			m.set(l.Roster(), k, l.Roster().Scope(k))
		}
	}
	for _, k := range founders {
		m.set(l.Roster(), k, schema.EveryScope)
	}
}

func (m *members) set(roster ledger.Roster, k op.Key, scope string) {
	if scope == schema.EveryScope && roster.Partitioned() {
		m.families.Set(hashOfKey(k), peering.FamilyOf(roster.HeadOf(k)))
	} else {
		m.families.Delete(hashOfKey(k))
	}
	place, known := m.places[scope]
	if !known {
		place = uint32(len(m.scopes))
		m.scopes, m.places[scope] = append(m.scopes, scope), place
	}
	m.byKey.Set(hashOfKey(k), place)
}

func (m *members) group(k op.Key) (scope string, member bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	place, known := m.byKey.Get(hashOfKey(k))
	if !known {
		return "", m.outsiders[k]
	}
	return m.scopes[place], m.scopes[place] != ""
}

// family is zero for a key that is not known as a hub's.
func (m *members) family(hub op.Key) peering.Family {
	m.mu.RLock()
	defer m.mu.RUnlock()
	family, _ := m.families.Get(hashOfKey(hub))
	return family
}

func (m *members) hubCount() int {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.families.Len()
}

// secret is what only those who have read the database know.
func (m *members) secret() []byte {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.nonce
}

// noteOutsiders takes in whom the sync engine has believed on the strength of their credentials.
// One whose grant is awaited has to send it, and so must not be rationed as a stranger is.
func (m *members) noteOutsiders(peers []engine.PeerStatus) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.outsiders == nil {
		m.outsiders = map[op.Key]bool{}
	}
	clear(m.outsiders)
	for _, p := range peers {
		if _, known := m.byKey.Get(hashOfKey(p.Key)); (p.Member || p.IsAwaited) && !known {
			m.outsiders[p.Key] = true
		}
	}
}
