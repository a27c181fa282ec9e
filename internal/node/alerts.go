package node

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/node/alert"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// alertWait is how long a caller waits for a fresh report. Making one waits for the
// disk, and the status must answer even while that has stalled.
const alertWait = 250 * time.Millisecond

// An alertCache keeps the last report.
type alertCache struct {
	// Only the goroutine that makes a report uses these.
	watch       alert.Watch
	schemaWatch alert.SchemaWatch

	mu        sync.Mutex
	making    chan struct{} // closed once the report that is being made is there; nil if none is
	report    alert.Report
	position  replica.Pos // that it is of
	made      time.Time
	expiredAt time.Time // A report that was begun before this will not do.
}

// expire has the next caller wait for a fresh report, after a change that is no operation.
func (c *alertCache) expire() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.expiredAt = time.Now()
}

// alerts returns a recent report, which the caller must not modify.
func (n *Node) alerts() alert.Report {
	c := &n.alertCache
	position, timeout := n.shown.position(), time.After(alertWait)
	for making := n.refreshAlerts(position); making != nil; {
		select {
		case <-making:
			making = n.refreshAlerts(position) // that one may have begun too early
		case <-timeout:
			making = nil
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return n.saves.trouble.addTo(n.readiness.get().addTo(withDisowning(c.report, n), n.key), n.key)
}

// refreshAlerts returns nil if the last report will do for a position. Otherwise it sees
// that one is being made. That holds up the step, so a large one is made only now and then.
func (n *Node) refreshAlerts(wanted replica.Pos) <-chan struct{} {
	c := &n.alertCache
	c.mu.Lock()
	defer c.mu.Unlock()
	age := time.Since(c.made)
	current := c.position >= wanted && age < limit.RecentSpending
	resting := c.report.Keys > limit.QuickAlerts && age < limit.AlertGap
	if (current || resting) && !c.made.Before(c.expiredAt) {
		return nil
	}
	if c.making != nil {
		return c.making
	}
	position := n.shown.position()
	c.making = make(chan struct{})
	n.busy.Go(func() {
		var began time.Time
		var catalog *schema.Catalog
		report, _ := locked(n, func() (alert.Report, error) {
			began, catalog = time.Now(), n.replica.Ledger.Catalog()
			report := c.watch.Look(n.replica.Ledger, n.key, n.replica.Author.Unaccepted(n.key), began)
			for _, d := range n.replica.OpenDisputes() {
				report.Add(alert.Disputed(d.Key, d.SinceMs, len(d.Ops)))
			}
			return report, nil
		})
		report.Alerts = append(report.Alerts, c.schemaWatch.Look(catalog, n.key)...)
		c.mu.Lock()
		defer c.mu.Unlock()
		close(c.making)
		c.making, c.report, c.position, c.made = nil, report, position, began
	})
	return c.making
}

// logAlerts writes each alert to the log when it begins. An idle replica does not wake for it.
func (n *Node) logAlerts() {
	type subject struct {
		kind string
		key  op.Key
	}
	var logged map[subject]bool
	for {
		position := n.shown.position()
		standing := map[subject]bool{}
		report := n.alerts()
		for _, a := range report.Alerts {
			standing[subject{a.Kind, a.Key}] = true
			if logged[subject{a.Kind, a.Key}] {
				continue
			}
			names, _ := n.Names(n.life, []op.Key{a.Key})
			n.logger.Warn("a device "+a.Message, "alert", a.Kind, "key", a.Key, "name", names[a.Key], "this_device", a.Key == n.key,
				"enrolled_by", a.EnrolledBy.Short(), "command", a.Command)
		}
		logged = standing
		if n.shown.reach(n.life, position+1) != nil {
			return
		}
		if !sleep(n.life, logGap(report.Keys)) {
			return
		}
	}
}

// logGap is the time between two reports for the log. A report looks at every key that has
// written, so the gap grows with them. It varies, so that replicas do not look together.
func logGap(keys int) time.Duration {
	gap := limit.AlertGap * time.Duration(max(keys/limit.QuickAlerts, 1))
	gap = min(gap, limit.RecentSpending)
	return gap/2 + rand.N(gap/2)
}

func alertMetrics(r alert.Report) (metrics []Metric) {
	for _, kind := range alert.Kinds {
		m := Metric{Name: "alerts", Label: kind, Help: "Things that a person should look at, by kind. The status has the details."}
		for _, a := range r.Alerts {
			m.Value += float64(oneIf(a.Kind == kind))
		}
		metrics = append(metrics, m)
	}
	for _, a := range r.Alerts {
		label := a.Kind + " " + a.Key.Short()
		m := Metric{Name: "alert", Label: label, Value: 1, Help: "1 for each of those, by its kind and its device's key."}
		if !slices.Contains(metrics, m) {
			metrics = append(metrics, m)
		}
	}
	for _, w := range r.Writers {
		metrics = append(metrics, Metric{Name: "top_writer_recent_bytes", Label: w.Key.Short(), Value: float64(w.Recent), Help: "What the keys that write most have spent in the last minute or two."})
	}
	if r.Own != nil {
		metrics = append(metrics, Metric{Name: "allowance_left_bytes", Value: float64(r.Own.Left), Help: "What this device may still write."})
	}
	return metrics
}

// raiseWarning says how many of the linked peers a raise of the rules would cut off.
func (n *Node) raiseWarning(rules uint32) string {
	peers := n.engine.Peers()
	behind := 0
	for _, p := range peers {
		behind += oneIf(p.Rules < uint64(rules))
	}
	return fmt.Sprintf("%d of the %d peers that are linked now lack rules %d. Every such device is cut off until it is upgraded", behind, len(peers), rules)
}
