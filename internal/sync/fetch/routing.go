package fetch

import (
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/missing"
	"tidewatch.example/tidewatch/internal/sync/push"
	"tidewatch.example/tidewatch/internal/sync/routes"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// This file says when a reader keeps routes (package routes), and what it learns them from.

// routing is the Reader's part in that.
type routing struct {
	// TimelyAfter is set by the owner to the last operation that was admitted over limit.RouteLateness ago.
	TimelyAfter dag.Index
	// IsHub is set by the owner while the reader has more than limit.StepLinks.
	IsHub bool

	routes   routes.Table
	hadYoung bool // the last deal asked for young operations
	routed   []missing.Link

	// These count operations in the period by which the links are judged.
	unstriped int // those that only their routes were to push
	unknown   int // those whose authors the table had no room for
	// hasTooManyAuthors is set if those were most, in the last period that had routes.
	hasTooManyAuthors bool
}

// dealRoutes follows a deal. Routes that were learnt from stripes alone would be long, so the first hops must have been flooded for
// a while. A hub's authors are too many to learn, and it has too many links to tell.
func (r *Reader) dealRoutes(lists []*List) {
	hasYoung := len(lists) > 0 && lists[0].pushes.Young
	hasRoom := !r.line.Thrifty && !r.line.Narrow && !r.line.Short
	isWorthwhile := hasYoung && r.hadYoung || r.HearsAuthors && hasRoom
	r.hadYoung, r.routed = hasYoung, r.routed[:0]
	var pushers missing.Links
	for _, l := range lists {
		if isWorthwhile && !r.IsHub && !l.Partial && l.ReadsAll {
			r.routed = append(r.routed, l.link)
			if !l.idle || r.HearsAuthors {
				pushers.Add(l.link)
			}
		}
	}
	r.routes.SetLinks(r.routed, pushers)
}

// judgeRoutes ends a period.
func (r *Reader) judgeRoutes() {
	if r.IsRouting() {
		r.hasTooManyAuthors = 2*r.unknown > r.admitted
	}
	r.unstriped, r.unknown = 0, 0
}

// takesFewStripes reports whether the reader has no time for more than two copies. One that only just keeps up takes
// the usual ones, since two stripes leave most operations to be pulled, which costs as much. See journal/following-a-feeder.md.
func (r *Reader) takesFewStripes() bool {
	return r.line.Short && (r.IsHub || r.line.Strained)
}

// IsRouting reports whether NoteAdmitted has any use for an operation's name.
func (r *Reader) IsRouting() bool { return len(r.routed) > 0 }

// NoteAdmitted takes in an operation that has come that many hops, and that those links had listed.
func (r *Reader) NoteAdmitted(name *wire.Name, id *op.ID, hops uint8, listed missing.Links) {
	if r.HearsAuthors {
		r.routes.Bypass(name.Origin(), hops == push.Pulled, hops == 1, listed)
		return
	}
	switch state := r.routes.Admitted(name.Origin(), push.IsAstray(hops), listed); {
	case state == routes.Unknown:
		r.unknown++
	case state == routes.Routed && !wire.IsScout(id):
		r.unstriped++
	}
}

// noteCopy takes in a push of an entry. A liar can claim few hops, but must then bring its copies about as soon as
// anyone does: before half of the links have listed the operation, or just after another copy was admitted.
func (l *List) noteCopy(entry uint64, hops uint8) {
	const fewLinks = 3
	r := l.reader
	if !r.IsRouting() || !l.cells.Has(entry) {
		return
	}
	i, o := l.Lookup(entry, r.History.Len())
	if i > r.TimelyAfter || o != nil && o.Listed.Len() <= max(len(r.routed)/2, fewLinks) {
		r.routes.Heard(l.cells.At(entry).Origin(), l.link, max(hops, 2)) // Nobody has checked that the sender is the author.
	}
}

// ForgetRoutes is for a reader whose scope has changed. Its routes may name authors in groups that its peers may not read.
func (r *Reader) ForgetRoutes() { r.routes.Reset() }

// AppendRoutes appends the changes to the routes that the sender has yet to hear of.
func (l *List) AppendRoutes(frame []byte) []byte {
	if !l.ReadsAll {
		return frame
	}
	return l.reader.routes.Append(frame, l.link)
}
