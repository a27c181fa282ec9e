package engine

import (
	"errors"
	"math"
	"slices"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A PeerStatus is how syncing with one peer stands.
type PeerStatus struct {
	Link   LinkID
	Key    op.Key
	Rules  uint64 // the highest rules number that the peer has, or zero until it says
	Member bool   // the peer may read here
	// Credentials is what the peer has shown of its grants. The caller must not modify it.
	Credentials []op.Verified
	// IsAwaited says that the peer has shown a grant which will count once the log has it.
	IsAwaited bool
	// NeedsUpgrade says that the peer lacks the rules of a raise, and so takes nothing more from anyone.
	NeedsUpgrade bool

	Started  bool   // the peer has opened a list for us
	Refusal  string // why the peer will not let us read, or only so far
	CaughtUp bool   // we have held all that the peer had at some time on this link
	Behind   int    // about how many of the peer's operations we lack, by its own word
	Settled  uint64 // how many entries of the peer's list come before those
	Fetched  uint64 // operations admitted from the peer
	HasOwn   bool   // the peer had operations of this device's key that we still lack
	Useless  bool   // another peer would serve us better

	// HasBroughtGroup is set if any of the fetched operations is a group's.
	HasBroughtGroup bool
	// IsOutpaced is set if the list is being read, and is further behind than the present traffic explains.
	IsOutpaced bool

	// ProvedOwn is set if the peer has shown this device's signature of an operation that we still lack. Proof is that operation's header.
	ProvedOwn bool
	Proof     op.SignedHeader
	// DroppedOwn has this device's writes that the peer has shown from groups which it has dropped, and that we lacked then.
	// UnexplainedDrops has the dropped groups of which the peer cannot say that. The caller must modify neither.
	DroppedOwn       []op.SignedHeader
	UnexplainedDrops []string
	// IsBusy is set if the peer was itself starting, fetching a backlog or unable to save, by the time that CaughtUp speaks of.
	IsBusy bool
	// Absence is zero if by then the peer knew of no absent peer that may have had more. See SetRollCall.
	Absence int
	// Probed is the latest Probe for which we hold all that the peer had then.
	Probed uint64

	// Lists is the groups that its list for us covers, of those that the peer follows.
	Lists wire.Scope
	// CaughtUpIn is the groups for which CaughtUp holds, of those that the peer follows.
	CaughtUpIn wire.Scope
	// Handed is the groups that the peer has left, and in which the peer has confirmed that we hold all its operations.
	Handed wire.Scope
	// OffersMore is set while the peer has operations of such groups that we lack.
	OffersMore bool
	// Waits and WaitsIn say where the peer's floor kept it from being synced, by the time that CaughtUp speaks of. See SetWaiting.
	Waits   bool
	WaitsIn wire.Scope

	// Statement is the peer's latest. The caller must not modify it.
	Statement coverage.Statement
	// Statements counts the peer's statements on this link.
	Statements uint64
	// StatedUpTo is zero until all that the peer had when it made that statement is admitted. It is then the history's length at that time.
	StatedUpTo dag.Index

	// The peer has fsynced all our operations in Scope up to Acked, leftovers apart.
	Acked dag.Index
	Scope wire.Scope
	// Reads is the partitions that the peer asks for and may read here, if the peer is a member.
	Reads wire.Scope
	// IsCutShort says that the peer may read those partitions only up to some operation, such as its revocation there.
	IsCutShort bool
}

// Peers describes every link.
func (e *Engine) Peers() []PeerStatus {
	peers := make([]PeerStatus, len(e.links))
	for i, l := range e.links {
		peers[i] = l.status()
	}
	return peers
}

// PeersAmong describes one link, unless the Engine has forgotten it.
func (e *Engine) PeersAmong(id LinkID) []PeerStatus {
	if l := e.byID[id]; l != nil {
		return []PeerStatus{l.status()}
	}
	return nil
}

// TakeNews reports whether, since the last call, a peer has begun or refused a list, or has
// gained or lost a right. All else in a PeerStatus can wait for a little.
func (e *Engine) TakeNews() bool {
	news := e.news
	e.news = false
	return news
}

func (l *link) status() PeerStatus {
	followed := l.permit.scope.Intersect(l.kept)
	status := PeerStatus{
		Link: l.id, Key: l.peer.Key, Rules: l.hello.Rules, Member: l.permit.member, IsAwaited: l.permit.isAwaited, Credentials: l.credentials,
		Started: l.started, Refusal: l.refusal, CaughtUp: l.caughtUp || l.isLevel(),
		Behind: int(min(l.list.Remaining(), math.MaxInt32)), Settled: l.list.Head(), Fetched: l.source.Fetched, HasOwn: l.hasOurs(),
		HasBroughtGroup: len(l.source.FetchedIn) > 0, IsOutpaced: l.isOutpaced(),
		Useless: l.refusal != "" || l.useless, CaughtUpIn: l.levelWith.Intersect(followed),
		ProvedOwn: l.provedOurs(), IsBusy: l.believed.IsBusy, Absence: int(l.believed.Absence), Probed: l.believed.Probe,
		OffersMore: l.offersMore(), Handed: l.permit.scope.Intersect(l.believed.Handed), Waits: l.believed.Waits, WaitsIn: l.believed.WaitsIn,
		Statement: l.statement, Statements: l.statementsSeen, StatedUpTo: l.statedUpTo, DroppedOwn: l.droppedOwn, UnexplainedDrops: l.unexplainedDrops,
	}
	status.NeedsUpgrade = l.permit.reason == ledger.ErrUpgradeNeeded.Error()
	if l.permit.member {
		status.Reads, status.IsCutShort = l.permit.scope.Intersect(l.wants), l.permit.until != 0
	}
	if status.ProvedOwn {
		status.Proof = *l.signed
	}
	if view := l.list.View(); view != nil {
		status.Lists = view.Scope().Intersect(followed)
	}
	if l.greeted() && !l.hasSaidFarewell && l.engine.history.Revivals() == l.engine.revivals {
		if view, upTo := l.feed.Acked(); view != nil {
			status.Acked, status.Scope = upTo, view.Scope()
		}
	}
	return status
}

// hasOurs reports whether the peer had operations of this device's key that are not held here.
func (l *link) hasOurs() bool {
	if len(l.ours) == 0 {
		return false
	}
	l.engine.directory.Update()
	all := l.engine.directory.Within(wire.Everything)
	for len(l.ours) > 0 && all.Find(l.ours[0]) != 0 {
		l.ours = l.ours[1:]
	}
	return len(l.ours) > 0
}

// AckedBy lists the linked peers that have said that they saved the operation at i.
func (e *Engine) AckedBy(i dag.Index) (keys []op.Key) {
	entry := e.history.Entry(i)
	if i == 0 || entry.Leftover || e.history.Revivals() != e.revivals {
		return nil
	}
	for _, l := range e.links {
		if !l.greeted() || l.hasSaidFarewell {
			continue
		}
		if view, upTo := l.feed.Acked(); i <= upTo && view.Has(entry.Author) {
			keys = append(keys, l.peer.Key)
		}
	}
	slices.SortFunc(keys, op.Key.Compare)
	return slices.Compact(keys)
}

// Orphans is how many operations are held in memory and not admitted.
func (e *Engine) Orphans() int { return e.pool.Len() }

// A Backlog tells what a replica that is behind is waiting for.
type Backlog struct {
	Ready      int  // operations that have come, and wait for the processor or the disk
	Missing    int  // operations that peers have listed, and that are not admitted
	UplinkFull bool // peers are waiting for this device's uplink
}

// Backlog describes the work that is waiting.
func (e *Engine) Backlog() Backlog {
	return Backlog{Ready: e.pool.Ready(), Missing: e.table.Len(), UplinkFull: e.uplink.Full(e.flushedAt)}
}

// LongestUnasked is the longest that the replica has lacked the next operation on a list, and has asked no peer for that operation.
func (e *Engine) LongestUnasked() time.Duration { return e.reader.LongestUnasked }

// counts are the totals that no other package keeps.
type counts struct {
	openings, dropped uint64
	// The links that were closed for each kind of lie.
	badSignatures, invalid, malformed uint64
}

func (c *counts) blame(lie error) {
	switch {
	case errors.Is(lie, op.ErrSignature):
		c.badSignatures++
	case errors.Is(lie, ledger.ErrInvalid):
		c.invalid++
	default:
		c.malformed++
	}
}

// Metrics reports the counters, and the size of every buffer.
func (e *Engine) Metrics() []apitype.Metric {
	count := func(name string, n uint64, help string) apitype.Metric {
		return apitype.Metric{Name: "sync_" + name + "_total", Help: help, Counter: true, Value: float64(n)}
	}
	gauge := func(name string, n int, help string) apitype.Metric {
		return apitype.Metric{Name: "sync_" + name, Help: help, Value: float64(n)}
	}
	refused := func(reason string, n uint64) apitype.Metric {
		m := count("refused", n, "Operations and messages refused, by reason.")
		m.Label = reason
		return m
	}
	pool, reader := e.pool, &e.reader
	leaf, choked, standbys := 0, 0, 0
	if e.isLeaf(e.flushedAt) {
		leaf = 1
	}
	for _, l := range e.links {
		if l.list.Choked() {
			choked++
		}
		if l.list.IsStandby() {
			standbys++
		}
	}
	return []apitype.Metric{
		count("admitted", pool.Admitted, "Operations admitted from peers."),
		count("verified", pool.Verified, "Operations whose signatures were checked."),
		count("batches", pool.Batches, "Batches of signatures checked."),
		count("duplicates", pool.Duplicates+reader.Duplicates, "Operations received that were already here."),
		count("spoiled", pool.Spoilt, "Short forms that had to be fetched again in full."),
		count("pushed", e.feeds.Pushed, "Operations sent unasked."),
		count("served", e.feeds.Served, "Operations sent on request."),
		count("pulled", reader.Pulls, "Operations asked for."),
		count("hedged", reader.Hedges, "Operations asked for that another link owed already."),
		count("reconciliations", e.counts.openings, "Times that a peer was asked to open its list."),
		count("mismatches", reader.Mismatches, "Entries whose checksum showed a fork or a lie."),
		count("backfills", pool.Backfills, "Requests for ancestors."),
		count("dropped_peers", e.counts.dropped, "Links closed by the sync protocol."),
		gauge("pool_operations", pool.Len(), "Operations received and not yet admitted."),
		gauge("ready_operations", pool.Ready(), "Those of them that wait only for the processor or the disk."),
		gauge("missing_operations", e.table.Len(), "Operations that peers have listed, and that are not held."),
		gauge("leaf", leaf, "1 if this device spares its uplink, since it was told to or the uplink proved narrow."),
		gauge("choked_links", choked, "Links whose lists are not being read, to spare the downlink."),
		gauge("standby_links", standbys, "Hubs that only list, while another pushes everything to this device."),
		gauge("longest_unasked_milliseconds", int(reader.LongestUnasked.Milliseconds()), "The longest that the next operation on a list has been asked of no peer."),
		refused("protocol", e.counts.malformed),
		refused("signature", e.counts.badSignatures),
		refused("invalid", e.counts.invalid),
		refused("unwanted", pool.Unwanted),
	}
}
