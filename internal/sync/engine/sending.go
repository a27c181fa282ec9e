package engine

import (
	"fmt"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/feed"
	"tidewatch.example/tidewatch/internal/sync/names"
	"tidewatch.example/tidewatch/internal/sync/reconcile"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// sending is a link's state as the sender of a list.
type sending struct {
	feed  *feed.Feed // nil until the peer's Hello has come
	wants wire.Scope // as the peer last said
	// wantsLost is set if that includes the groups which it has lost.
	wantsLost bool
	// wanted is what it asked for before that, until a list has started since.
	wanted wire.Scope
	// wantsChanged is set until the peer's permit has been worked out for that.
	wantsChanged bool

	credentials        []op.Verified // that show the peer to be a member, or a former one
	credentialsSeen    int           // the number of Credentials messages
	credentialsCounted int           // and of those that were empty, or came before any list
	grantsShown        []string      // the groups for which the peer has been sent a Granted

	// unproved is the credentials that have shown no grant so far. They have no part in the peer's permit.
	unproved  []op.Verified
	weighedIn uint64 // the generation in which reviewUnproved last looked at them

	// renewAt is zero unless credentials have been turned away: see reviewRenewal.
	renewAt             time.Time
	reliesOnCredentials bool

	listed bool // the peer has been sent a Start

	stating

	// answered is set once the peer has had a Start or a Refuse that no Again has followed.
	answered bool
	// These requests are waiting. A peer has one of each open at a time.
	request   wire.Message // a Locate, an Open or the last part of Tips
	tips      *reconcile.Holdings
	identify  *wire.Run
	ancestors *wire.WantAncestors

	listedAt   time.Time // when the list last had something new
	quietSent  bool      // since then
	pulledAt   time.Time // when the peer last pulled from the list
	pulls      float64   // pullRate, as it was then
	pushOwnTo  dag.Index // an own write that a leaf is to list and push on this link at once
	levelledAt time.Time // when the list was last made to end with its heads again

	crowdedOutAt time.Time // since when it has had entries and no room for live traffic, or zero
}

// openingReads is what it costs to open a list, most of it for finding the heads.
const openingReads = 4096

// fromReader handles a message of the peer's as the reader.
func (l *link) fromReader(now time.Time, m wire.Message) error {
	switch m := m.(type) {
	case *wire.Follow:
		l.onFollow(m.Scope, len(m.Scope.Groups) == 1)
	case *wire.Locate:
		l.request = &wire.Locate{Samples: m.Samples}
	case *wire.Open:
		l.request = &wire.Open{Position: m.Position}
	case *wire.Tips:
		l.onTips(now, m)
	case *wire.Credentials:
		return l.onCredentials(now, m)
	case *wire.Credit:
		return l.feed.OnCredit(m)
	case *wire.Routes:
		return l.feed.Routes.Apply(m)
	case *wire.Pull:
		owed := l.feed.Owed()
		l.pulls, l.pulledAt = l.pullRate(now), now
		for _, run := range m.Runs {
			l.pulls += float64(run.Count)
			if err := l.feed.OnPull(run, false); err != nil {
				return err
			}
		}
		l.earned += 4 * min(len(m.Runs), int(l.feed.Owed()-owed)) // A run of an earlier list gets no answer, and could be sent without end.
	case *wire.PullFull:
		return l.feed.OnPull(wire.Run{First: m.Entry, Count: 1}, true)
	case *wire.Identify:
		run := m.Run
		l.identify = &run
	case *wire.WantAncestors:
		request := *m
		l.ancestors = &request
	case *wire.Probe:
		l.probe = m.Number
	}
	return nil
}

func (l *link) onFollow(scope wire.Scope, wantsLost bool) {
	if !scope.Equal(l.wants) || wantsLost != l.wantsLost {
		l.wanted, l.wants, l.wantsLost, l.wantsChanged = l.wants, scope, wantsLost, true
		l.sendAgain()
	}
}

// reviewWants works out what the peer may read of the scope that it last asked for. That may read
// the log, so it is done once for any number of Follows, and is charged for.
func (l *link) reviewWants(now time.Time) {
	if l.wantsChanged {
		l.wantsChanged = false
		l.spendReads(now, openingReads)
		l.judge()
	}
}

// view is what the peer's list would cover if it began now.
func (l *link) view() *names.View {
	return l.engine.directory.Within(l.permit.scope.Intersect(l.wants)).Until(l.permit.lost)
}

// readable is the last operation that the peer may have now.
func (l *link) readable() dag.Index {
	if l.permit.until != 0 {
		return min(l.permit.until, l.engine.feeds.Horizon())
	}
	return l.engine.feeds.Horizon()
}

func (l *link) senderSampler() reconcile.Sampler {
	return reconcile.Sampler{History: l.engine.history, View: l.view(), Salt: &l.hello.Salt}
}

func (l *link) onTips(now time.Time, m *wire.Tips) {
	if l.tips == nil {
		l.tips = reconcile.NewHoldings(l.engine.history)
	}
	// Leaving tips out only makes the list longer.
	if inDebt, _ := l.inDebt(now); l.permit.allowed() && !inDebt {
		l.tips.Add(l.senderSampler(), m.Samples)
		l.spendReads(now, len(m.Samples))
	}
	if m.Last {
		l.request = &wire.Tips{Last: true}
	}
}

// sendAgain voids the peer's list, and has it ask for another.
func (l *link) sendAgain() {
	if l.answered {
		l.feed.Stop()
		l.out.add(new(wire.Again))
		l.answered = false
	}
}

// answerRequests answers all that the peer is waiting for but its pulls.
func (l *link) answerRequests(now time.Time) {
	l.reviewWants(now)
	if l.request != nil {
		l.spendReads(now, openingReads)
		l.answerOpening(now)
	}
	if l.confirm != nil {
		l.answerConfirm(now)
	}
	if l.offered != nil {
		l.answerOffer(now)
	}
	if l.identify != nil {
		answer, err := l.feed.Identify(*l.identify)
		l.identify = nil
		if err != nil {
			l.blame(err)
		} else if answer != nil {
			l.out.add(answer)
		}
	}
}

func (l *link) answerOpening(now time.Time) {
	e := l.engine
	request, tips := l.request, l.tips
	l.request, l.tips = nil, nil
	if !l.permit.allowed() {
		l.out.add(&wire.Refuse{Reason: l.permit.reason, Proof: e.insiderProof(e.config.Key, l.peer.Key)})
		l.answered = true
		return
	}
	sampler := l.senderSampler()
	terms := feed.Terms{View: sampler.View, Until: l.permit.until, IsSparse: l.partial && len(l.permit.lost) == 0}
	switch request := request.(type) {
	case *wire.Locate:
		l.out.add(sampler.Checkpoints(request, l.readable()))
		return
	case *wire.Open:
		terms.From = reconcile.StartFor(e.history, request.Position, l.readable())
		if request.Position != 0 { // The first entry that the reader lacks most likely comes soon after that position.
			terms.Foretaste = request.Position + limit.Foretaste - uint64(terms.From)
		}
	case *wire.Tips:
		terms.From, terms.Held = tips.First(sampler), tips
	}
	l.showGrants(terms)
	l.listed = true
	start := wire.Start{First: l.feed.Start(terms), Scope: sampler.View.Scope()}
	if terms.Until != 0 {
		// The reader may have a later grant than those known here, which it shows only to an insider.
		l.out.add(&wire.Insider{Proof: e.insiderProof(e.config.Key, l.peer.Key)})
		start.Notice = l.permit.reason
	}
	var latest []dag.Index
	start.Yours, latest = l.tipsOfPeer(terms)
	l.warn()
	l.sendStatement(now)
	l.beginReckoning()
	l.out.set(l.feed.AppendHeads(start.Append(l.out.bytes)))
	for _, tip := range latest {
		l.sendSigned(tip)
	}
	l.answered, l.listedAt, l.quietSent = true, now, false
	if l.hasRegainedGroup() {
		l.sendAgain()
	}
	l.wanted = wire.Scope{}
}

// tipsOfPeer names the last operation of each branch of the peer's own chains, in a list with those terms.
// It also returns the latest few of them, the latest first. The very latest may be on a branch that the peer has only just made.
func (l *link) tipsOfPeer(terms feed.Terms) (tips []wire.Name, latest []dag.Index) {
	h := l.engine.history
	for _, partition := range terms.View.Partitions() {
		chain, found := h.AuthorIn(l.peer.Key, partition)
		if !found {
			continue
		}
		for _, tip := range h.Tips(chain) {
			entry := h.Entry(tip)
			listed := !entry.Leftover && tip <= l.permit.lastIn(partition, h.Len())
			if listed && len(tips) <= wire.MaxGroups {
				name := terms.View.Name(&entry)
				name.ID = &entry.ID // The peer may have written another operation with that seq.
				tips, latest = append(tips, name), append(latest, tip)
			}
		}
	}
	slices.Sort(latest)
	slices.Reverse(latest)
	return tips, latest[:min(len(latest), limit.KeyBranches)]
}

// owesAncestors reports whether a request for ancestors has not been answered in full.
func (l *link) owesAncestors() bool { return l.ancestors != nil || l.feed.OwesAncestors() }

// answerAncestors sends the next part of the answer to a request for ancestors.
func (l *link) answerAncestors() {
	var until dag.Index
	if l.permit.allowed() {
		until = l.readable()
	}
	var answer *wire.Ancestors
	var err error
	if !l.feed.OwesAncestors() {
		err = l.feed.OnWantAncestors(l.ancestors, l.view(), until)
		l.ancestors = nil
	}
	if err == nil {
		answer, err = l.feed.Ancestors(l.view(), until)
	}
	if err != nil {
		l.close(fmt.Errorf("reading the log for a peer: %w", err))
		return
	}
	l.out.add(answer)
}

// sendQuiet sends the hash of the heads, once the list has had nothing new for a while.
func (l *link) sendQuiet(now time.Time) {
	if l.quietSent || !l.feed.Live() || l.permit.until != 0 {
		return
	}
	if due := l.listedAt.Add(limit.QuietAfter); due.After(now) {
		l.engine.wakeBy(due)
		return
	}
	l.out.add(&wire.Quiet{Sum: l.engine.feeds.HeadsSum(l.permit.scope.Intersect(l.wants), &l.hello.Salt)})
	l.quietSent = true
}
