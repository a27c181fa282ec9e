package gossip

import (
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// A PeerStatus is how syncing with one peer stands.
type PeerStatus struct {
	Link     LinkID
	Key      op.Key
	CaughtUp bool   // we have held all that it had when it connected
	Behind   int    // about how many of its operations we lack
	Fetched  uint64 // operations admitted from it
	Refusal  string // why it will not let us read, or only so far
	Member   bool   // it may read here
	Useless  bool   // another peer would serve us better
}

// Peers describes every link.
func (g *Engine) Peers() []PeerStatus {
	peers := make([]PeerStatus, len(g.links))
	for i, l := range g.links {
		s := &l.source
		peers[i] = PeerStatus{
			Link: l.id, Key: l.peer, CaughtUp: s.caughtUp, Behind: int(s.behind()), Fetched: s.fetched,
			Refusal: s.refusal, Member: l.feed.access.Member,
			Useless: s.refusal != "" || l.conduct.slowed(g.now) || l.conduct.holdoff > time.Minute,
		}
	}
	return peers
}

// AckedBy lists the linked peers that have said that they saved the operation at p.
func (g *Engine) AckedBy(p oplog.Pos) (keys []op.Key) {
	author := g.log.Entry(p).Author
	for _, l := range g.links {
		if l.holds.has(g.log, author, p) {
			keys = append(keys, l.peer)
		}
	}
	slices.SortFunc(keys, op.Key.Compare)
	return keys
}

// EverAckedBy adds to AckedBy those whose links closed last.
func (g *Engine) EverAckedBy(p oplog.Pos) (keys []op.Key) {
	author := g.log.Entry(p).Author
	for h := range g.allHoldings {
		if h.has(g.log, author, p) {
			keys = append(keys, h.peer)
		}
	}
	slices.SortFunc(keys, op.Key.Compare)
	return slices.Compact(keys)
}

// OwnAcks yields peers, each with the latest of this device's operations that it has saved.
func (g *Engine) OwnAcks(yield func(op.Key, oplog.Pos) bool) {
	own, ok := g.log.AuthorOf(g.Signer.Key())
	if !ok {
		return
	}
	for h := range g.allHoldings {
		if int(own) >= len(h.latest) || h.latest[own] == 0 {
			continue
		}
		if !yield(h.peer, h.latest[own]) {
			return
		}
		for _, tip := range g.log.Tips(own) {
			if tip != h.latest[own] && h.has(g.log, own, tip) && !yield(h.peer, tip) {
				return
			}
		}
	}
}

type peerHoldings struct {
	peer op.Key
	holdings
}

// allHoldings yields what the peers have saved, by the open links and those that closed last.
func (g *Engine) allHoldings(yield func(peerHoldings) bool) {
	for _, h := range g.departed {
		if !yield(h) {
			return
		}
	}
	for _, l := range g.links {
		if !yield(peerHoldings{l.peer, l.holds}) {
			return
		}
	}
}

// Forked lists the keys known to have forked, from the log or from a proof.
func (g *Engine) Forked() (keys []op.Key) {
	for _, a := range g.forks.keys {
		keys = append(keys, a.key)
	}
	slices.SortFunc(keys, op.Key.Compare)
	return keys
}

// Orphans is how many operations are held in memory and not admitted.
func (g *Engine) Orphans() int { return g.pool.count }

// A reason is why something from a peer was refused.
type reason int

const (
	reasonProtocol reason = iota
	reasonSignature
	reasonInvalid
	reasonRate
	reasonStanding
)

var reasons = [...]string{"protocol", "signature", "invalid", "rate", "standing"}

type counters struct {
	refused [len(reasons)]uint64

	admitted, verified, batches, duplicates, spoiled, overflowed, evicted              uint64
	pushed, pulled, served, syncs, cuts, mismatches, rescues, merges, dropped, shunned uint64
}

// A Metric is one number to export. Label, if set, is its reason.
type Metric struct {
	Name, Label, Help string
	Counter           bool
	Value             float64
}

// Metrics reports the counters, and the size of every buffer.
func (g *Engine) Metrics() []Metric {
	var entries, told, pulls, names int
	for _, l := range g.links {
		entries += int(l.source.entries.end - l.source.trail.positions.first)
		told += int(l.feed.told.end - l.feed.told.first)
		pulls += len(l.feed.pulls)
		names += len(l.source.numbered) + len(l.feed.numbered)
	}
	c, st := &g.counters, &g.standing
	count := func(name string, n uint64, help string) Metric {
		return Metric{Name: "sync_" + name + "_total", Help: help, Counter: true, Value: float64(n)}
	}
	gauge := func(name string, n int, help string) Metric {
		return Metric{Name: "sync_" + name, Help: help, Value: float64(n)}
	}
	metrics := []Metric{
		count("steps", g.step, "Steps of the sync protocol."),
		count("admitted", c.admitted, "Operations admitted from peers."),
		count("verified", c.verified, "Operations whose signatures were checked."),
		count("batches", c.batches, "Batches of signatures checked."),
		count("duplicates", c.duplicates, "Operations received that were already here."),
		count("spoiled", c.spoiled, "Compact operations that had to be fetched again in full."),
		count("overflowed", c.overflowed, "Operations dropped because their link's quota was full."),
		count("evicted", c.evicted, "Operations dropped to make room, as they had no standing or had waited too long."),
		count("pushed", c.pushed, "Operations sent unasked."),
		count("pulled", c.pulled, "Operations asked for."),
		count("served", c.served, "Operations sent on request."),
		count("reconciliations", c.syncs, "Sketches and lists of tips sent."),
		count("cuts", c.cuts, "Feeds started from the depth at which two logs part."),
		count("mismatches", c.mismatches, "Announcements whose checksum showed a fork or a lie."),
		count("rescues", c.rescues, "Requests for ancestors."),
		count("merges", c.merges, "Merges written to vouch for operations."),
		count("upstreams_shunned", c.shunned, "Times that authors were moved off an upstream that missed pushes."),
		count("dropped_peers", c.dropped, "Links closed by the sync protocol."),
		gauge("pool_bytes", g.pool.bytes, "Memory held by operations not yet admitted."),
		gauge("pool_operations", g.pool.count, "Operations not yet admitted."),
		gauge("wants", len(g.pool.byName)+len(g.pool.byID), "Operations heard of and not held."),
		gauge("entries_read", entries, "Entries kept of peers' feeds."),
		gauge("entries_told", told, "Entries kept of our own feeds."),
		gauge("pulls_queued", pulls, "Requests waiting to be served."),
		gauge("link_names", names, "Authors numbered on links."),
		gauge("pace_percent", int(100*g.pace.stretch), "How far the protocol's delays are stretched, as most upstreams are late."),
		gauge("routes", len(g.routed), "Authors with a route."),
		gauge("authors", len(g.authors.byKey), "Keys known to the sync protocol."),
		gauge("buckets", len(st.grants.all)+len(st.vouched.all)+len(st.restored.all)+len(st.branches.all)+len(st.trickle.all)+len(st.bare.all), "Token buckets."),
		gauge("reputations", len(g.reputations), "Peers whose conduct is remembered."),
		gauge("forked_keys", len(g.forks.keys), "Keys known to have forked."),
		gauge("fork_evidence", len(g.forks.evidence), "Keys for which evidence of forking is kept."),
	}
	for r, label := range reasons {
		m := count("refused", c.refused[r], "Operations and messages refused, by reason.")
		m.Label = label
		metrics = append(metrics, m)
	}
	return metrics
}
