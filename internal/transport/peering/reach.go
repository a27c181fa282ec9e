package peering

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A Reach says whether others can call a device.
type Reach uint8

const (
	Callable Reach = iota
	Untested       // no hub has been asked to call yet
	Uncallable
)

// Callbacks remembers which of the last few hubs that were asked have called the device back.
// The device sees each call for itself, so a hub can lie only by not calling. The zero value is Untested.
type Callbacks struct {
	latest []callback // oldest first, and one for each hub
}

type callback struct {
	hub     op.Key
	hasCome bool
}

// Note records whether a hub's call has come.
func (c *Callbacks) Note(hub op.Key, hasCome bool) {
	c.latest = slices.DeleteFunc(c.latest, func(earlier callback) bool { return earlier.hub == hub })
	c.latest = append(c.latest[max(len(c.latest)+1-HubPlaces, 0):], callback{hub, hasCome})
}

// Reach goes by the majority. A tie counts as Uncallable, since such a device links to a third hub.
func (c *Callbacks) Reach() Reach {
	come := 0
	for _, call := range c.latest {
		come += oneIf(call.hasCome)
	}
	switch {
	case len(c.latest) == 0:
		return Untested
	case 2*come > len(c.latest):
		return Callable
	}
	return Uncallable
}

// IsLeaf reports whether a device with those links relies on its hubs: nobody can call it, and it has a hub.
// A leaf has no use for circuits, which would only carry second copies through the same hubs.
func (in Interest) IsLeaf(links []Peer) bool {
	return in.HasPlacesForHubs() && in.Reach == Uncallable && len(in.Needed) == 0 && !in.Stranded(links)
}

// HasPlacesForHubs reports whether the device follows only some of a database's groups.
func (in Interest) HasPlacesForHubs() bool { return in.Partitioned && !in.All }
