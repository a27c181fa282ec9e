package node

import (
	"log/slog"
	"slices"
	"sync"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/node/alert"
)

const (
	// olderPeerMemory is how long the alert outlasts the last meeting with such a peer.
	olderPeerMemory = 10 * time.Minute
	// olderPeerLogGap is the least time between two warnings in the log.
	olderPeerLogGap = time.Minute
)

// An olderPeer is the last peer whose link was closed because it runs an older build.
// Any stranger can claim to run one, so only the last is kept. It is safe on any goroutine.
type olderPeer struct {
	mu     sync.Mutex
	key    op.Key
	met    time.Time
	logged time.Time
}

func (p *olderPeer) meet(now time.Time, key op.Key, reason error, logger *slog.Logger) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.key, p.met = key, now
	if now.Sub(p.logged) >= olderPeerLogGap {
		p.logged = now
		logger.Warn("cannot sync with a peer until it is upgraded", "peer", key, "error", reason)
	}
}

// addTo adds the alert to a report, if such a peer was met lately.
func (p *olderPeer) addTo(report alert.Report, now time.Time) alert.Report {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now.Sub(p.met) < olderPeerMemory {
		const message = "runs an older build, and cannot sync with this device until it is upgraded"
		report.Alerts = append(slices.Clip(report.Alerts), apitype.Alert{Kind: alert.OlderPeer, Key: p.key, Message: message})
	}
	return report
}
