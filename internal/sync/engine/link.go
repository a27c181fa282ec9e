package engine

import (
	"errors"
	"fmt"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/feed"
	"tidewatch.example/tidewatch/internal/sync/missing"
	"tidewatch.example/tidewatch/internal/sync/score"
	"tidewatch.example/tidewatch/internal/sync/uplink"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A link is the two conversations with one peer.
type link struct {
	engine *Engine
	id     LinkID
	number missing.Link
	peer   Peer
	// hello is the peer's, and is zero until it has come.
	hello   wire.Hello
	account *score.Account
	permit  permit

	sending // in which the peer is the reader
	reading // in which it is the sender
	questioning
	telling
	listening
	noting
	recalling recalling
	registering
	retracting
	handing

	out         outbox
	share       *uplink.Link
	pong        *wire.Pong // to be sent
	earned      int        // see Output.Earned
	weight      int        // as of its last turn: see memory.go
	readsInDebt bool       // as of this step
	isDeferred  bool       // as of its last turn: see deferral.go
	isFarAhead  bool       // the peer is a hub that claims a backlog of some seconds: see reviewLead
	useless     bool       // it is in debt, has long left a pull unanswered, or is a hub that lists late
	closing     error      // the reason to close it, at the next Flush
}

func (e *Engine) newLink(id LinkID, number missing.Link, peer Peer) *link {
	l := &link{engine: e, id: id, number: number, peer: peer, account: e.accounts.Account(peer.Key)}
	for i := range l.salt {
		l.salt[i] = e.random.Uint64()
	}
	l.wants, l.kept = wire.Everything, wire.Everything
	l.share = e.uplink.Add()
	l.list = e.reader.Add(number, &l.salt)
	l.source = e.pool.Add(l.list)
	l.source.Key = peer.Key
	l.source.OnLie = func() { e.distrust(l.account) }
	l.judge()
	l.out.add(&wire.Hello{Version: wire.Version, Rules: limit.Rules, Salt: l.salt, Build: e.config.Build})
	if !e.kept.All {
		l.out.add(&wire.Narrowed{Scope: e.kept})
	}
	l.seeks, l.asked = e.sought, e.sought
	l.out.add(&wire.Follow{Scope: l.asked})
	l.opener.Open()
	return l
}

// greeted reports whether the peer's Hello has come.
func (l *link) greeted() bool { return l.feed != nil }

// receive handles one message. An error is the peer's fault.
func (l *link) receive(now time.Time, m wire.Message) error {
	if hello, ok := m.(*wire.Hello); ok || !l.greeted() {
		return l.onHello(hello)
	}
	switch m := m.(type) {
	case *wire.Hint:
		l.source.OnHint(&m.Hint)
	case *wire.Stalled:
		l.list.OnStalled(*m)
	case *wire.Unwanted:
		l.feed.OnUnwanted(*m)
	case *wire.Inquiry:
		l.onFollow(m.Scope, true)
	case *wire.Keepers:
		l.onKeepers(*m)
	case *wire.LastWrites:
		return l.onLastWrites(*m)
	case *wire.Ping:
		l.pong = &wire.Pong{Nonce: m.Nonce}
	case *wire.Pong:
		l.engine.uplink.OnPong(now, l.share, m.Nonce)
	case *wire.Follow, *wire.Locate, *wire.Open, *wire.Tips, *wire.Credentials,
		*wire.Credit, *wire.Pull, *wire.PullFull, *wire.Identify, *wire.WantAncestors, *wire.Probe, *wire.Routes:
		return l.fromReader(now, m)
	case *wire.WantLost, *wire.Lost, *wire.Confirm, *wire.Confirmed:
		return l.onQuestion(m)
	case *wire.Progress:
		l.onProgress(m)
	case *wire.Restate:
		l.isAsked = true
	case *wire.Statement:
		l.onStatement(now, m)
	case *wire.Dropped:
		return l.onDropped(m)
	case *wire.Narrowed:
		l.kept, l.wantsChanged = m.Scope, true
	case *wire.Offer:
		l.offered = m.IDs
	case *wire.Lacking:
		return l.onLacking(now, m)
	default:
		return l.fromSender(now, m)
	}
	return nil
}

func (l *link) onHello(m *wire.Hello) error {
	if m == nil || l.greeted() {
		return errors.New("a link must start with one greeting")
	}
	l.hello = *m
	l.feed = feed.New(&l.engine.feeds, l.number, m.Salt)
	if err := checkBuild(m); err != nil {
		l.close(err)
		return nil
	}
	l.returnNote()
	l.returnKeepers()
	l.judge()
	return nil
}

// checkBuild says why this build cannot sync with the one that has sent a greeting, or returns nil.
func checkBuild(m *wire.Hello) error {
	switch {
	case m.Version < wire.Version:
		return fmt.Errorf("%w: it speaks wire version %d, and this build speaks %d", ErrOlderPeer, m.Version, wire.Version)
	case m.Version > wire.Version:
		return fmt.Errorf("%w: it speaks wire version %d, and this build speaks %d", ErrNewerPeer, m.Version, wire.Version)
	case m.Rules < limit.Rules: // The peer would take this build's standard raise for a lie.
		return fmt.Errorf("%w: it has rules %d, and this build needs %d", ErrOlderPeer, m.Rules, limit.Rules)
	}
	return nil
}

// close has the link closed at the next Flush.
func (l *link) close(reason error) {
	if l.closing == nil {
		l.closing = reason
	}
}

// blame closes the link for a lie.
func (l *link) blame(lie error) {
	if l.closing == nil {
		l.engine.distrust(l.account)
		l.engine.counts.blame(lie)
		l.close(fmt.Errorf("%w: %w", ErrMisbehaved, lie))
	}
}

// distrust notes that a key has lied, whether or not the link on which it did is still open.
func (e *Engine) distrust(account *score.Account) {
	account.Lied = true
	for _, l := range e.links {
		if l.account == account {
			l.source.Trusted = false
		}
	}
}

// readRate is how much of the log the peer may have us read. A member may need all of it, and
// lists it all back as it gets it.
func (l *link) readRate() limit.Rate {
	rate := limit.OldReads
	if l.permit.allowed() {
		rate.Burst += 3 * float64(l.engine.history.Len())
	}
	return rate
}

// charge puts the work that the link has caused on its key's account.
func (l *link) charge(now time.Time) {
	reads := l.list.TakeReads()
	if l.greeted() {
		reads += l.feed.TakeReads()
	}
	l.spendReads(now, reads)
	l.account.Waste.Spend(now, limit.WastedOps, float64(l.source.Waste))
	l.source.Waste = 0
}

func (l *link) spendReads(now time.Time, reads int) {
	l.account.Reads.Spend(now, l.readRate(), float64(reads))
}

// inDebt reports whether the peer must wait before it is served, and before it is read from.
func (l *link) inDebt(now time.Time) (asReader, asSender bool) {
	readsPaid, wastePaid := l.account.Reads.PaidAt(l.readRate()), l.account.Waste.PaidAt(limit.WastedOps)
	for _, paid := range []time.Time{readsPaid, wastePaid} {
		if paid.After(now) {
			l.engine.wakeBy(paid)
		}
	}
	asReader = readsPaid.After(now)
	return asReader, asReader || wastePaid.After(now)
}
