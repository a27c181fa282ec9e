package engine

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/sync/feed"
)

// Hubs with many links all link to each other (package peering). An operation enters that mesh at its author's hubs, and each of
// those pushes it to every other hub at once. So a hub gets three copies that have one hop each and share no line or step,
// and passes none of them on. The lists still name everything, so what no hub has pushed is pulled. A hub that gets
// too few copies that way asks for stripes as well (package fetch). See journal/a-mesh-of-hubs.md.

// meshing is the Engine's part in that.
type meshing struct {
	// hasGroups is set once a follower of some groups, or an operation of a group, has shown that the database has groups.
	hasGroups bool
	// isInMesh is set while this replica follows every one of those, and has many links.
	isInMesh bool
	// isWidelyLinked is set while so many of those lead to hubs that flooding a second hop would bring nearly only copies.
	isWidelyLinked bool
}

// reviewMesh comes before the reader deals in each Flush.
func (e *Engine) reviewMesh() {
	mayBeInMesh := len(e.links) > limit.StepLinks && e.own.scope.All
	if mayBeInMesh && !e.hasGroups {
		last := e.history.Entry(e.history.Len())
		e.hasGroups = e.history.PartitionOf(last.Author) != schema.Root || slices.ContainsFunc(e.visited, func(l *link) bool { return l.partial })
	}
	e.isInMesh = mayBeInMesh && e.hasGroups
	e.isWidelyLinked = e.isInMesh && e.hubLinks() > limit.MeshLinks/2
	e.reader.IsInMesh = e.isInMesh
}

// countHops is the hops with which an operation is admitted, if it has come that many to this link. A hub in the mesh
// counts from the entrance: one hop for all that a follower brings, and at least two for what another hub does.
func (l *link) countHops(hops uint8) uint8 {
	switch {
	case !l.engine.isInMesh:
		return hops
	case l.partial:
		return 1
	}
	return max(hops, 2)
}

// meshManner adds to the manner in which the link is sent its list.
func (l *link) meshManner(manner *feed.Manner) {
	manner.InMesh = l.engine.isInMesh && l.followsAll
	manner.Queued = manner.Queued || l.isOneOfManyHubs()
}

// isOneOfManyHubs reports whether the link is one of so many to hubs that its frames are spaced as a follower's are.
// That delays little, since the peer takes the first of three copies.
func (l *link) isOneOfManyHubs() bool { return l.engine.isWidelyLinked && l.followsAll }
