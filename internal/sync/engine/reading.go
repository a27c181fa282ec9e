package engine

import (
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/fetch"
	"tidewatch.example/tidewatch/internal/sync/names"
	"tidewatch.example/tidewatch/internal/sync/pending"
	"tidewatch.example/tidewatch/internal/sync/push"
	"tidewatch.example/tidewatch/internal/sync/reconcile"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// reading is a link's state as the reader of a list.
type reading struct {
	salt   wire.Salt
	opener reconcile.Opener
	list   *fetch.List
	source *pending.Source
	// shared is the part of the list's scope that the peer may follow, or nil if no list is open.
	shared *names.View
	// partial is set if the peer is a member who may follow only some of what this device does.
	partial bool
	// followsAll is set if the peer is a member who may follow every group.
	followsAll bool
	groupReading
	believing

	promptness  push.Promptness
	punctuality punctuality

	started  bool        // some list has been opened
	caughtUp bool        // and all that the peer had then has been held
	ours     []wire.Name // operations of this device's key that the peer had, and that may not be held here

	refusal       string    // why the peer will not let us read, or only so far
	proofShown    [32]byte  // its latest, which may have come before we had the genesis to check it by
	provedInsider bool      // it has shown that it has read the genesis
	isVouchedFor  bool      // it has shown a member's act that was new here
	showedOurs    bool      // we have answered a refusal with our credentials
	sparesAt      time.Time // when our next grant is shown, if it is still refusing; zero since the last Start

	credentialsDue bool              // its list or our grants have changed since we last looked for any to show
	shown          map[[32]byte]bool // the digests of those that it has been shown

	resuming bool // it has been unchoked, and is being opened afresh
	// isJoining says that the list has had a long backlog, and has yet to catch up with that.
	isJoining bool
	// hasBacklog is what noteBacklog last found.
	hasBacklog bool

	chokedAt dag.Index // the history's length when the list was choked, plus one; zero if it is not
	heardAt  time.Time // when the list last started, or brought entries

	hoardingSince time.Time // see reviewMemory; zero if the list does not hoard

	quiet     *wire.Quiet // the peer's, until it is compared or the list moves on
	quietAt   time.Time
	unequal   [2]uint64     // the last two sums that differed, for which the list is not opened twice
	strictFor op.ID         // the operation for which the list was last opened strictly,
	strictAt  time.Time     // and when
	reopenLag time.Duration // a random part of the wait before a stranded list is opened again
}

// entryBytes is about what an entry takes on the link.
const entryBytes = 8

// sizeOf is about what some entries take. Those of a forked chain have ids.
func sizeOf(entries []wire.Entry) int {
	size := entryBytes * len(entries)
	for i := range entries {
		if id := entries[i].ID; id != nil {
			size += len(id)
		}
	}
	return size
}

// fromSender handles a message of the peer's as the sender.
func (l *link) fromSender(now time.Time, m wire.Message) error {
	switch m := m.(type) {
	case *wire.Refuse:
		return l.onRefuse(m)
	case *wire.Insider:
		l.checkProof(m.Proof)
	case *wire.Checkpoints:
		return l.opener.OnCheckpoints(l.readerSampler(l.engine.directory.Within(wire.Everything)), m)
	case *wire.Granted:
		return l.onGranted(m)
	case *wire.Start:
		l.heardAt = now
		return l.onStart(m)
	case *wire.Again:
		l.voidList()
		l.opener.Open()
	case *wire.Entries:
		l.quiet, l.heardAt = nil, now
		l.earned += sizeOf(m.Entries)
		return l.list.OnEntries(now, m)
	case *wire.Heads:
		l.chargeClaim(now, len(m.Names), entryBytes)
		l.list.OnHeads(m)
	case *wire.Level:
		return l.list.OnLevel()
	case *wire.Catalog:
		l.source.OnCatalog(m)
	case *wire.Push:
		return l.onPush(m)
	case *wire.Answer:
		l.earned += len(m.Record)
		d, err := l.list.OnAnswer(now, false)
		if err != nil {
			return err
		}
		return l.source.OnRecord(d, m.Record, l.countHops(push.Pulled))
	case *wire.Full:
		l.earned += len(m.Op)
		d, err := l.list.OnAnswer(now, true)
		if err != nil {
			return err
		}
		return l.source.OnFull(d, m.Op)
	case *wire.Skip:
		return l.list.OnSkip(now, m.Count)
	case *wire.IDs:
		return l.list.OnIDs(m)
	case *wire.Ancestors:
		return l.source.OnAncestors(now, m)
	case *wire.Standing:
		return l.onStanding(m)
	case *wire.Signed:
		return l.onSigned(m)
	case *wire.Quiet:
		l.quiet, l.quietAt = &wire.Quiet{Sum: m.Sum}, now
	}
	return nil
}

func (l *link) readerSampler(view *names.View) reconcile.Sampler {
	return reconcile.Sampler{History: l.engine.history, View: view, Salt: &l.salt}
}

func (l *link) voidList() {
	l.source.Void()
	l.list.Void()
	l.shared, l.quiet = nil, nil
	l.engine.news = true
}

func (l *link) onRefuse(m *wire.Refuse) error {
	if err := l.opener.OnRefuse(); err != nil {
		return err
	}
	e := l.engine
	l.voidList()
	l.list.Unchoke()
	l.refusal, l.credentialsDue = m.Reason, true
	if m.Reason == "" {
		l.refusal = "no reason was given"
	}
	l.checkProof(m.Proof)
	if !l.showedOurs && m.Reason != history.ReasonEmpty {
		e.config.Logger.Warn("a peer will not let this device read", "peer", l.peer.Key.Short(), "reason", m.Reason)
	}
	return nil
}

func (l *link) checkProof(proof [32]byte) {
	e := l.engine
	l.proofShown = proof
	l.provedInsider = e.history.Len() > 0 && proof == e.insiderProof(l.peer.Key, e.config.Key)
}

func (l *link) onStart(m *wire.Start) error {
	guessed, err := l.opener.OnStart()
	if err != nil {
		return err
	}
	l.voidList()
	if err := l.list.Start(m.First, l.engine.directory.Within(m.Scope), guessed); err != nil {
		return err
	}
	l.updateShared()
	l.noteScope(m)
	l.caughtUp = l.caughtUp && l.refusal == "" // To have read a list that ended early says nothing of this one.
	l.judgedIn, l.revisedAt, l.maySign = l.engine.generation, time.Time{}, limit.KeyBranches
	if l.engine.pool.HasStaleCopies() {
		l.judgedIn-- // Some of its entries may be passed over on an earlier generation's verdict.
	}
	l.started, l.refusal, l.ours = true, m.Notice, m.Yours
	l.credentialsDue, l.sparesAt = true, time.Time{}
	l.source.WrongStart, l.source.Unjudged = false, op.ID{}
	l.reopenLag = time.Duration(l.engine.random.Int64N(int64(limit.PassedPatience)))
	return nil
}

// updateShared narrows the list's scope to what the peer may follow. A peer asks for all that it
// may read, and offers all that it has, so its own word is often wider than the truth.
func (l *link) updateShared() {
	l.shared = l.list.View()
	if l.shared != nil && l.permit.member {
		l.shared = l.engine.directory.Within(l.shared.Scope().Intersect(l.permit.scope))
	}
}

func (l *link) onPush(m *wire.Push) error {
	l.earned += len(m.Record)
	d, err := l.list.OnPush(m)
	if err != nil || d.Op == nil {
		return err
	}
	hops := m.Hops
	if hops == 1 && !l.isPeers(d.Name) {
		hops = 2
	}
	return l.source.OnRecord(d, m.Record, l.countHops(min(hops, push.Pulled-1)))
}

// isPeers reports whether a name could be that of an operation by the peer's own key.
func (l *link) isPeers(name wire.Name) bool {
	for chain := range l.list.View().Matches(name) {
		if l.engine.history.KeyOf(chain) == l.peer.Key {
			return true
		}
	}
	return name.Seq == 1
}

// reviewList decides whether the list must be opened again.
func (l *link) reviewList(now time.Time) {
	l.reviewStanding()
	l.noteBacklog()
	l.reviewScope()
	if l.source.WrongStart {
		l.opener.OpenExactly()
	}
	if l.source.MayLackProof() && l.list.CaughtUp() {
		l.opener.Open()
	}
	// An honest sender lists an unwanted operation only with a descendant, once it knows what we
	// know. If none has come, it has dropped the operation since, or we want it by now. But a list
	// that lags may yet bring the descendant.
	if passedAt, stranded := l.list.Stranded(); stranded && !l.source.Backfilling() && !l.list.Lags(now) {
		due := passedAt.Add(limit.PassedPatience + l.reopenLag)
		if retry := l.retryAt(now); !retry.IsZero() && retry.Before(due) {
			due = retry
		}
		switch {
		case due.After(now):
			l.engine.wakeBy(due)
		case l.opener.Busy():
		case l.needsStrictOpening(now):
			l.strictFor, l.strictAt = l.source.Unjudged, now
			l.opener.OpenStrictly()
		default:
			l.opener.Open()
		}
	}
	if l.quiet != nil && l.shared != nil && l.list.Drained() {
		l.compareHeads(now)
	}
}

// needsStrictOpening reports whether the list may have left out the grant of an operation that it
// has. Such an opening names every chain, so it is seldom repeated for one that stays unwanted.
func (l *link) needsStrictOpening(now time.Time) bool {
	const again = time.Minute
	unjudged := l.source.Unjudged
	return unjudged != op.ID{} && (unjudged != l.strictFor || now.Sub(l.strictAt) > again)
}

// compareHeads opens the list again if two quiet replicas differ. It first leaves time for the
// peer to list back anything that we have just sent it.
func (l *link) compareHeads(now time.Time) {
	if due := l.quietAt.Add(limit.QuietAfter / 2); due.After(now) {
		l.engine.wakeBy(due)
		return
	}
	// Stray proofs are heads at the sender, and another list would only bring them again, unless
	// a grant has since opened their group or a barrier has marked them. That is known once it is saved.
	h, strays := l.engine.history, l.list.StraySum()
	if strays != 0 && h.Saved() != h.Len() {
		return
	}
	if h.Generation() != l.judgedIn {
		strays = 0
	}
	sums := [2]uint64{l.quiet.Sum, l.engine.feeds.HeadsSum(l.shared.Scope(), &l.salt) + strays}
	l.quiet = nil
	l.spendReads(now, openingReads/4)
	if sums[0] != sums[1] && sums != l.unequal {
		l.unequal = sums
		l.opener.Open()
	}
}

// tipsBytesPerWaste is how many bytes of a request for a list cost as much as checking one operation.
const tipsBytesPerWaste = 32

// sendRequests sends all that we ask of the peer, but credit.
func (l *link) sendRequests(now time.Time, queued int, inDebt bool) {
	out := &l.out
	l.showCredentials(now, queued)
	l.sendProbe()
	l.sendRestate()
	for _, m := range l.source.TakeUnwanted() {
		out.add(&m)
	}
	out.set(l.list.AppendPulls(out.bytes))
	if inDebt || !l.engine.history.Accepting() {
		return
	}
	out.set(l.list.AppendIdentify(out.bytes))
	if request := l.source.Request(now); request != nil {
		out.add(request)
		l.earned += int(request.Bytes) // beforehand, as the answer may be one frame
	}

	if !l.opener.Busy() {
		at, wanted := l.opener.DueAt()
		if !wanted || l.isDeferred {
			return
		}
		if at.After(now) {
			l.engine.wakeBy(at)
			return
		}
		l.engine.counts.openings++
	}
	var readable *names.View // our samples tell of what we hold, so they are only for members
	if l.permit.member {
		readable = l.engine.directory.Within(l.permit.scope).Until(l.permit.lost)
	}
	request := l.opener.Append(nil, now, l.readerSampler(readable))
	l.source.Waste += len(request) / tipsBytesPerWaste
	out.set(append(out.bytes, request...))
}
