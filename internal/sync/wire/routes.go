package wire

import (
	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/op"
)

// MaxRoutes bounds the changes in one Routes, and the origins for which a link's choice is not Unrouted.
const MaxRoutes = 4096

// An Origin is the first MinPrefix bytes of a chain's Tag, which every name on that chain has. Two chains may share an Origin.
type Origin uint32

// Origin is that of the name's chain.
func (n *Name) Origin() Origin { return Origin(n.Prefix >> (8 * (MaxPrefix - MinPrefix))) }

// A Choice says which of an origin's operations a reader wants pushed on one link.
type Choice uint8

const (
	Unrouted Choice = iota // those that Pushes asks for
	Wanted                 // all
	Spared                 // only the scouts among those that Pushes asks for
)

// scoutShare is how many operations there are for each scout.
const scoutShare = 16

// IsScout reports whether an operation spreads as if no link were Spared. Its copies show readers whether a better link has appeared.
func IsScout(id *op.ID) bool { return id[len(id)-2]%scoutShare == 0 }

// A Route is a reader's Choice for one origin.
type Route struct {
	Origin Origin
	Choice Choice
}

// Routes changes a reader's choices on one link. They last for the life of the link.
type Routes struct {
	Clear   bool // first make every origin Unrouted
	Changes []Route
}

func (m *Routes) Append(b []byte) []byte {
	flagged := 2 * len(m.Changes)
	if m.Clear {
		flagged++
	}
	b = codec.AppendInt(append(b, tagRoutes), flagged)
	for _, r := range m.Changes {
		b = append(b, byte(r.Origin>>16), byte(r.Origin>>8), byte(r.Origin), byte(r.Choice))
	}
	return b
}

func (m *Routes) read(r *codec.Reader) {
	flagged := r.AtMost(2*MaxRoutes+1, "the number of routes")
	m.Clear, m.Changes = flagged%2 == 1, m.Changes[:0]
	for count := flagged / 2; count > 0 && r.Err() == nil; count-- {
		origin := Origin(r.Byte())<<16 | Origin(r.Byte())<<8 | Origin(r.Byte())
		m.Changes = append(m.Changes, Route{origin, Choice(r.AtMost(uint64(Spared), "a route's choice"))})
	}
}
