package node

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/core/turn"
	"tidewatch.example/tidewatch/internal/decide"
	"tidewatch.example/tidewatch/internal/node/alert"
	"tidewatch.example/tidewatch/internal/node/save"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/transport"
)

// alertWait is how long a caller waits for a fresh report. Making one waits for the
// disk, and the status must answer even while that has stalled.
const alertWait = 250 * time.Millisecond / turn.Slowness

// A reporter makes the reports of what a person should look at, keeps the last one, and logs each new alert.
type reporter struct {
	key     op.Key
	life    context.Context
	busy    *sync.WaitGroup // the node's
	logger  *slog.Logger
	locks   locks
	replica *replica.Replica
	shown   *shown
	names   func(context.Context, []op.Key) (map[op.Key]string, error)
	fail    func(error) // stops the node for a repair

	// These have the alerts that do not follow from the log.
	engine     *engine.Engine
	readiness  *readiness
	trouble    *save.Trouble
	otherBuild *otherBuild
	crowding   *transport.Crowding
	values     *valueHost
	halts      func() []decide.Halt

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
func (r *reporter) expire() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.expiredAt = time.Now()
}

// recent returns a recent report, which the caller must not modify.
func (r *reporter) recent() alert.Report {
	position, timeout := r.shown.Position(), time.After(alertWait)
	for making := r.refresh(position); making != nil; {
		select {
		case <-making:
			making = r.refresh(position) // that one may have begun too early
		case <-timeout:
			making = nil
		}
	}
	further := r.values.alerts()
	for _, halt := range r.halts() {
		further = append(further, alert.Halted(r.key, halt.Group, halt.Reason, halt.Command))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	report := withDisowning(r.otherBuild.addTo(r.report, time.Now()), r.engine, r.key)
	for _, full := range r.crowding.Full(time.Now()) {
		report.Alerts = append(slices.Clip(report.Alerts), alert.Full(full, r.key))
	}
	for _, a := range further {
		report.Alerts = slices.Clone(report.Alerts)
		report.Add(a)
	}
	return r.trouble.AddTo(r.readiness.get().addTo(report, r.key), r.key)
}

// refresh returns nil if the last report will do for a position, and otherwise sees that a new report is being made. Making a report
// holds up the step, so a large report is made only now and then.
func (r *reporter) refresh(wanted replica.Pos) <-chan struct{} {
	r.mu.Lock()
	defer r.mu.Unlock()
	age := time.Since(r.made)
	current := r.position >= wanted && age < limit.RecentSpending
	resting := r.report.Keys > limit.QuickAlerts && age < limit.AlertGap
	if (current || resting) && !r.made.Before(r.expiredAt) {
		return nil
	}
	if r.making != nil {
		return r.making
	}
	position := r.shown.Position()
	r.making = make(chan struct{})
	r.busy.Go(func() {
		var began time.Time
		var catalog *schema.Catalog
		report, err := betweenSaves(r.locks, func() (alert.Report, error) {
			began, catalog = time.Now(), r.replica.Ledger.Catalog()
			report := r.watch.Look(r.replica.Ledger, r.key, r.replica.Author.Unaccepted(r.key), began)
			for _, d := range r.replica.OpenDisputes() {
				report.Add(alert.Disputed(d.Key, d.SinceMs, len(d.Ops)))
			}
			if done := r.replica.Reissued(); done != nil {
				report.Add(alert.Expelled(r.key, done.Waiting, done.Refused))
			}
			return report, r.replica.Log.Err()
		})
		if err != nil {
			r.fail(err)
			report = alert.Report{}
		}
		report.Alerts = append(report.Alerts, r.schemaWatch.Look(catalog, r.key)...)
		r.mu.Lock()
		defer r.mu.Unlock()
		close(r.making)
		r.making, r.report, r.position, r.made = nil, report, position, began
	})
	return r.making
}

// logAlerts writes each alert to the log when it begins. An idle replica does not wake for it.
func (r *reporter) logAlerts() {
	type subject struct {
		kind string
		key  op.Key
	}
	var logged map[subject]bool
	for {
		position := r.shown.Position()
		standing := map[subject]bool{}
		report := r.recent()
		for _, a := range report.Alerts {
			standing[subject{a.Kind, a.Key}] = true
			if logged[subject{a.Kind, a.Key}] {
				continue
			}
			names, _ := r.names(r.life, []op.Key{a.Key})
			r.logger.Warn("a device "+a.Message, "alert", a.Kind, "key", a.Key, "name", names[a.Key], "this_device", a.Key == r.key,
				"enrolled_by", a.EnrolledBy.Short(), "command", a.Command)
		}
		logged = standing
		if r.shown.Reach(r.life, position+1) != nil {
			return
		}
		if !sleep(r.life, logGap(report.Keys)) {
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

func alertMetrics(r alert.Report) (metrics []apitype.Metric) {
	for _, kind := range alert.Kinds {
		m := apitype.Metric{Name: "alerts", Label: kind, Help: "Things that a person should look at, by kind. The status has the details."}
		for _, a := range r.Alerts {
			m.Value += float64(oneIf(a.Kind == kind))
		}
		metrics = append(metrics, m)
	}
	for _, a := range r.Alerts {
		label := a.Kind + " " + a.Key.Short()
		m := apitype.Metric{Name: "alert", Label: label, Kind: a.Kind, Key: a.Key.Short(), Value: 1, Help: "1 for each of those, by its kind and its device's key."}
		if !slices.Contains(metrics, m) {
			metrics = append(metrics, m)
		}
	}
	for _, w := range r.Writers {
		metrics = append(metrics, apitype.Metric{Name: "top_writer_recent_bytes", Label: w.Key.Short(), Key: w.Key.Short(), Value: float64(w.Recent), Help: "What the keys that write most have spent in the last minute or two."})
	}
	if r.Own != nil {
		metrics = append(metrics, apitype.Metric{Name: "allowance_left_bytes", Value: float64(r.Own.Left), Help: "What this device may still write."})
	}
	return metrics
}
