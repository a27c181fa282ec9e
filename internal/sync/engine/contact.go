package engine

import (
	"errors"
	"math"
)

// A Contact is what a link says of its peer's device. Apart from IsMember, it is the peer's own word.
type Contact struct {
	IsMember bool
	// Build is empty until the peer has greeted. It says so if that build cannot sync with this one.
	Build string
	// Lacks is about how many operations the peer has yet to save of those that it reads here, or -1 if it is not reading.
	Lacks int
	// Offers is about how many operations the peer has that this replica lacks.
	Offers int
}

// Contact describes one link, at a cost that follows its open entries. It reports false if the Engine has forgotten the link.
func (e *Engine) Contact(id LinkID) (c Contact, isKnown bool) {
	l := e.byID[id]
	if l == nil {
		return c, false
	}
	return l.contact(), true
}

func (l *link) contact() Contact {
	c := Contact{IsMember: l.permit.member, Build: l.hello.Build, Lacks: -1, Offers: int(min(l.list.Unsettled(), math.MaxInt32))}
	if !l.greeted() {
		return c
	}
	switch err := checkBuild(&l.hello); {
	case errors.Is(err, ErrOlderPeer):
		c.Build = "too old to sync"
	case errors.Is(err, ErrNewerPeer):
		c.Build = "too new to sync"
	}
	if lacks, isReading := l.feed.Lacking(); isReading {
		c.Lacks = int(min(lacks, math.MaxInt32))
	}
	return c
}
