package fetch

// This file deals the pushes of a hub among many.
//
// Such a hub asks each other hub for young operations at any rate of writes, and so is pushed all that enters the mesh there. That is one
// copy for each of the author's hubs to which the reader is linked. While those come to two copies or more, and little has
// to be pulled, the reader asks for no stripes. See journal/a-mesh-of-hubs.md.

// meshReading is the Reader's part in that.
type meshReading struct {
	// IsInMesh is set by the owner while the reader is a hub with many links, in a database with groups.
	IsInMesh bool

	// direct counts the copies in this period that came from their author, or from a hub that had them from a follower.
	direct int
	// hearsEntrances is set if those were enough in the last period.
	hearsEntrances bool
}

// directHops is the most hops that such a copy claims.
const directHops = 2

// judgeMesh ends a period. A liar can claim few hops for late copies, but cannot hide the pulls.
func (r *Reader) judgeMesh() {
	const leastCopies, pulledShare = 2, 16
	r.hearsEntrances = r.direct >= leastCopies*r.admitted && pulledShare*r.pulled <= r.admitted
	r.direct = 0
}

// dealMesh is dealCircle for a hub in the mesh, which keeps no routes.
func (r *Reader) dealMesh(lists []*List) {
	hasRoom := !r.line.Thrifty && !r.line.Narrow && !r.takesFewStripes()
	if !hasRoom || !r.hearsEntrances {
		r.dealCircle(lists)
	}
	for _, l := range lists {
		l.pushes.Young = l.pushes.Young || hasRoom && !l.Partial
	}
}

// awaitsEntrances reports whether what the link lists and does not push should come from the hubs at which it entered the mesh.
func (l *List) awaitsEntrances() bool {
	return l.reader.IsInMesh && l.pushes.Young && l.pushes.Stripe.Width == 0
}
