package node

import (
	"context"
	"slices"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/node/save"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/sync/engine"
)

// Status describes the replica.
func (n *Node) Status() (apitype.Status, error) {
	return call(context.Background(), n, func(ctx context.Context) (apitype.Status, error) {
		s := apitype.Status{Key: n.key, Ready: true, Addrs: []string{}, Forked: []op.Key{}}
		if err := n.CatchingUp(); err != nil {
			s.Ready, s.Reason = false, err.Error()
		} else if n.readiness.get().isCut() {
			s.Reason = errDamaged.Error()
		} else {
			s.Reason = n.readiness.get().awaited
		}
		if keeper, err := n.values.open(); err == nil {
			s.Values = new(keeper.Status(ctx))
		}
		n.mu.Lock()
		now := time.Now()
		peers := n.engine.Peers()
		n.noteAcks(now, peers)
		s.Synced, s.Unacknowledged = n.syncing().everywhere(), n.unacknowledged()
		if s.Synced {
			n.peers.lastSyncMs = now.UnixMilli()
		}
		if n.peers.lastSyncMs != 0 {
			s.LastSyncMs = new(n.peers.lastSyncMs)
		}
		s.Home = n.replica.Author.Home(n.key, n.ticketScope)
		s.DB, s.Orphans = n.replica.Ledger.DB(), n.engine.Orphans()
		s.Peers, s.Behind = n.describePeers(peers), n.lacking(now, peers)
		lag, why := n.overload(now, s.Behind)
		s.LagMs, s.LimitedBy = lag.Milliseconds(), why
		s.Paused = n.mesh == nil
		if !s.Paused {
			s.Addrs = append(s.Addrs, n.mesh.Addrs()...)
		}
		rate := n.saves.Rate
		// Commits may be shown together, so this can be later than the log is now.
		logged := n.history.Logged()
		whole := n.shown.Watch(func(s *replica.Snapshot) bool { return s.Position() >= logged && !s.LacksHash() })
		n.mu.Unlock()

		snapshot, err := n.soonOrCurrent(ctx, whole)
		if err != nil {
			return apitype.Status{}, err
		}
		defer snapshot.Release()
		s.ActsAs = snapshot.Identity()
		s.Waiting = int(logged - min(logged, snapshot.Position()))
		s.Position, s.Cancelled = int64(snapshot.Position()), snapshot.View().Cancelled.Len()
		s.Partitions, s.StateHash = n.partitions(snapshot), snapshot.Hash()
		s.Rebuilding = snapshot.IsRebuilding()
		s.Rules, s.UpgradeNeeded = snapshot.View().Rules(), snapshot.View().UpgradeNeeded()
		report := n.alerts.recent()
		s.Alerts, s.Writers = append([]apitype.Alert{}, report.Alerts...), append([]apitype.Writer{}, report.Writers...)
		if own := report.Own; own != nil {
			s.Allowance = &apitype.Allowance{Left: own.Left, Each: own.Each, Reserve: own.Reserve}
		}
		s.Synced = s.Synced && !s.UpgradeNeeded
		s.Heads = snapshot.Heads()
		for _, fork := range snapshot.View().Forks() {
			s.Forked = append(s.Forked, fork.Key)
		}
		s.Forked = slices.Compact(s.Forked)
		if rate > 0 {
			s.SecondsLeft = float64(s.Behind) / rate
		}
		return s, snapshot.Log().Err()
	})
}

// unacknowledged counts the device's operations that no peer has saved, in the log or in the salvage file.
func (n *Node) unacknowledged() int {
	return n.peers.acks.unacknowledged() + n.readiness.get().strandedOwn
}

// soonOrCurrent waits briefly for a snapshot, and otherwise takes the current one: the
// status must answer while the tables are behind, in order to say so.
func (n *Node) soonOrCurrent(ctx context.Context, w *save.Watcher) (*replica.Snapshot, error) {
	brief, cancel := context.WithTimeout(ctx, limit.StatusWait)
	defer cancel()
	snapshot, err := w.Wait(brief)
	if err != nil && ctx.Err() == nil {
		return n.shown.Current(), nil
	}
	return snapshot, err
}

// lacking is about how many operations the peers have that the replica lacks. Any peer can
// claim a backlog, so unless one is being delivered or awaited, it takes half of them.
func (n *Node) lacking(now time.Time, peers []engine.PeerStatus) int {
	var unsaved int
	if n.saves.IsFailing {
		unsaved, _ = n.history.Waiting()
	}
	if len(peers) == 0 {
		return unsaved
	}
	claims := make([]int, len(peers))
	for i, p := range peers {
		claims[i] = p.Behind
	}
	slices.Sort(claims)
	if n.history.Lag(now) > 0 || !n.readiness.get().waited {
		return unsaved + claims[len(claims)-1]
	}
	return unsaved + claims[len(claims)/2]
}

func (n *Node) describePeers(linked []engine.PeerStatus) []apitype.Peer {
	peers := []apitype.Peer{}
	for _, p := range linked {
		link := n.links[p.Link]
		in, out := link.Bytes()
		contact, _ := n.engine.Contact(p.Link)
		peers = append(peers, apitype.Peer{Key: p.Key, Addr: link.Addr(), BytesIn: in, BytesOut: out, Relayed: link.Relayed(), Member: p.Member, CaughtUp: p.CaughtUp, Behind: p.Behind, Lacks: max(contact.Lacks, 0), Rules: p.Rules, Refusal: p.Refusal})
	}
	return peers
}

// Metrics reports the counters and the gauges. A stopped node has none.
func (n *Node) Metrics() []apitype.Metric {
	if n.enter() != nil {
		return nil
	}
	defer n.busy.Done()
	metrics := alertMetrics(n.alerts.recent())
	n.mu.Lock()
	defer n.mu.Unlock()
	metrics = append(metrics, n.engine.Metrics()...)
	gauge := func(name string, value int, help string) {
		metrics = append(metrics, apitype.Metric{Name: name, Help: help, Value: float64(value)})
	}
	count := func(name string, value float64, help string) {
		metrics = append(metrics, apitype.Metric{Name: name + "_total", Help: help, Counter: true, Value: value})
	}
	var unsent int
	for _, link := range n.links {
		unsent += link.Queued()
	}
	shown := n.shown.Position()
	gauge("ready", oneIf(n.CatchingUp() == nil), "1 if the replica answers, 0 while it is catching up.")
	gauge("synced", oneIf(n.syncing().everywhere()), "1 while it is level with a linked member, and is not known to lack anything.")
	gauge("unacknowledged_ops", n.unacknowledged(), "This device's operations that no peer has saved.")
	gauge("position", int(shown), "Visible operations.")
	gauge("waiting_ops", int(n.history.Logged()-shown), "Operations that are saved and not visible yet.")
	admitted, admittedBytes := n.history.Waiting()
	gauge("window_ops", admitted, "Operations that are admitted and relayed, and not saved yet.")
	gauge("window_bytes", admittedBytes, "The memory that those take.")
	behind := n.lacking(time.Now(), n.engine.Peers())
	lag, why := n.overload(time.Now(), behind)
	gauge("behind_ops", behind, "About how many operations the peers have that this replica lacks.")
	metrics = append(metrics, apitype.Metric{Name: "lag_seconds", Value: lag.Seconds(), Help: "How late it takes operations in, while it is not keeping up."})
	for _, b := range []string{Processor, Disk, Link} {
		metrics = append(metrics, apitype.Metric{Name: "limited", Label: b, Value: float64(oneIf(b == why)), Help: "1 while it is not keeping up, by reason."})
	}
	gauge("cancelled_ops", n.replica.Ledger.Cancelled().Len(), "Operations that have no effect.")
	gauge("forked_chains", len(n.replica.Ledger.View().Forks()), "Keys whose operations do not form one chain.")
	gauge("heads", len(n.replica.Log.Heads()), "Operations that have no child.")
	gauge("peers", len(n.links), "Open links.")
	gauge("inbox_bytes", n.inbox.queued(), "Received from peers, and waiting for a step.")
	gauge("unsent_bytes", unsent, "Queued for peers.")
	gauge("queued_writes", n.saver.Queue.Len(), "Local writes that are waiting for their turn.")
	gauge("streams", int(n.shown.streams.Load()), "Live queries and change streams that are open.")
	count("steps", float64(n.load.steps), "Steps taken.")
	metrics = append(metrics, n.load.times.metrics()...)
	count("commits", float64(n.saves.Commits), "Saves of operations.")
	count("commit_failures", float64(n.saves.Failures), "Saves that failed.")
	count("commit_seconds", n.saves.Time.Seconds(), "Time spent saving operations.")
	count("show_seconds", float64(n.projector.BusyNanos.Load())/1e9, "Time spent bringing the tables up to date.")
	count("checkpoints", float64(n.projector.Checkpoints.Load()), "Checkpoints of the tables.")
	count("speculative_applies", float64(n.projector.Adopted.Load()), "Large revocations and withdrawals that were applied while writes went on.")
	return metrics
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}
