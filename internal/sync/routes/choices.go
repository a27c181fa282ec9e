package routes

import (
	"errors"

	"tidewatch.example/tidewatch/internal/sync/wire"
)

// Choices is what a sender remembers of one reader's routes. The zero Choices has every origin Unrouted.
type Choices struct{ byOrigin map[wire.Origin]wire.Choice }

// Apply takes in the reader's changes. An error is the reader's fault.
func (c *Choices) Apply(m *wire.Routes) error {
	if m.Clear {
		c.byOrigin = nil
	}
	for _, change := range m.Changes {
		if change.Choice == wire.Unrouted {
			delete(c.byOrigin, change.Origin)
			continue
		}
		if c.byOrigin == nil {
			c.byOrigin = map[wire.Origin]wire.Choice{}
		}
		c.byOrigin[change.Origin] = change.Choice
		if len(c.byOrigin) > wire.MaxRoutes {
			return errors.New("too many routes")
		}
	}
	return nil
}

// Of is the choice for one origin.
func (c *Choices) Of(origin wire.Origin) wire.Choice { return c.byOrigin[origin] }

// IsEmpty reports whether every origin is Unrouted.
func (c *Choices) IsEmpty() bool { return len(c.byOrigin) == 0 }

// Bytes is about the memory that the choices take.
func (c *Choices) Bytes() int {
	const choiceBytes = 16
	return choiceBytes * len(c.byOrigin)
}
