// Package pace decides how far apart a replica's steps are. It reads no clock, so that the
// simulator runs it too.
package pace

import (
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/history"
)

// A Pace follows the rate at which operations are admitted.
type Pace struct{}

// Step notes that a step begins, with so many operations admitted, and returns how long it is.
func (p *Pace) Step(now time.Time, admitted history.Index) time.Duration { return limit.Step }
