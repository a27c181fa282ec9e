package node

import (
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/node/alert"
	"tidewatch.example/tidewatch/internal/sync/engine"
)

const (
	// otherBuildMemory is how long the alert outlasts the last meeting with such a peer.
	otherBuildMemory = 10 * time.Minute
	// otherBuildLogGap is the least time between two warnings in the log.
	otherBuildLogGap = time.Minute
	// greetingTime is how long such a link stays open, so that this build's greeting reaches the peer.
	greetingTime = time.Second
)

// An otherBuild is the last peer whose link was closed because it runs an older or a newer build.
// Any stranger can claim to run one, so only the last is kept. It is safe on any goroutine.
type otherBuild struct {
	mu      sync.Mutex
	key     op.Key
	isNewer bool
	met     time.Time
	logged  time.Time
}

func (p *otherBuild) meet(now time.Time, key op.Key, reason error, logger *slog.Logger) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.key, p.met, p.isNewer = key, now, errors.Is(reason, engine.ErrNewerPeer)
	if now.Sub(p.logged) >= otherBuildLogGap {
		p.logged = now
		logger.Warn("cannot sync with a peer until the older build is upgraded", "peer", key, "error", reason)
	}
}

// addTo adds the alert to a report, if such a peer was met lately.
func (p *otherBuild) addTo(report alert.Report, now time.Time) alert.Report {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now.Sub(p.met) >= otherBuildMemory {
		return report
	}
	a := apitype.Alert{Kind: alert.OlderPeer, Key: p.key, Message: "runs an older build, and cannot sync with this device until it is upgraded"}
	if p.isNewer {
		a.Kind, a.Message = alert.NewerPeer, "runs a newer build, and cannot sync with this device until this device is upgraded"
	}
	report.Alerts = append(slices.Clip(report.Alerts), a)
	return report
}
