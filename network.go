package tidewatch

import (
	"context"
	"sync"
)

// CheckSync says whether the replica has what its peers had at some moment. Call it with a
// since of zero, which means now, and then with each answer's Since until one is Done.
// Peers names addresses, which [DB.AddPeer] has been given, that must be among them.
func (db *DB) CheckSync(ctx context.Context, since uint64, peers ...string) (SyncState, error) {
	state, err := db.node.Load().CheckSync(unchecked(ctx), since, peers)
	return state, db.wrap(err)
}

// AddPeer connects to an address, now and after every break. Once a member has answered
// there, it does so after the next Open too.
func (db *DB) AddPeer(addr string) error { return db.wrap(db.node.Load().AddPeer(addr)) }

// DropPeer disconnects from a peer, and forgets its address.
func (db *DB) DropPeer(k Key) error { return db.wrap(db.node.Load().DropPeer(k)) }

// Pause closes every socket until Resume, as when an app goes into the
// background. Reads and writes go on.
//
// The device then uses no network. A replica is not paused unless asked, since its writes reach nobody meanwhile.
// The gain was not measured. See journal/apps.md.
func (db *DB) Pause() error { return db.wrap(db.node.Load().Pause()) }

// Resume rejoins the network.
func (db *DB) Resume() error { return db.wrap(db.node.Load().Resume()) }

// SetMetered says whether the device's link is paid for by the byte.
//
// While it is, or the battery is low, the device leaves relaying to its peers as far as
// it can. Its own writes go out at once, and it receives everything as before. Peers that
// have no other source still get other devices' writes from it, a moment later.
//
// In a simulated mesh of 20 replicas, one relayed 37 operations in this mode and 1,236 without. It is off because
// the others must then do the relaying. Turn it on while the system reports a metered link. See journal/apps.md.
func (db *DB) SetMetered(metered bool) error {
	return db.changeConditions(func(c *conditions) { c.metered = metered })
}

// SetBatteryLow says whether the device's battery is low. See [DB.SetMetered] for the effect.
//
// It is off for the same reason. Turn it on while the system reports a low battery. The energy saved was not
// measured. See journal/apps.md.
func (db *DB) SetBatteryLow(low bool) error {
	return db.changeConditions(func(c *conditions) { c.batteryLow = low })
}

// conditions is what the app has said about its device since Open.
type conditions struct{ metered, batteryLow bool }

// sharedConditions is the conditions that are in effect.
type sharedConditions struct {
	mu      sync.Mutex
	current conditions
}

func (s *sharedConditions) get() conditions {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.current
}

func (db *DB) changeConditions(change func(*conditions)) error {
	db.conditions.mu.Lock()
	defer db.conditions.mu.Unlock()
	next := db.conditions.current
	change(&next)
	if err := db.node.Load().SetLeaf(next.metered || next.batteryLow); err != nil {
		return db.wrap(err)
	}
	db.conditions.current = next
	return nil
}

// IsPartlyRestored reports whether the folder was copied, restored or began empty, and has yet to catch up with its
// peers, or has done so only with [Options.Follow]. A write with [Options.Offline] may then fork the device's key.
func (db *DB) IsPartlyRestored() bool { return db.node.Load().IsPartlyRestored() }
