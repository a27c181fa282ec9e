package engine

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// This file spreads notices, by which devices hear of the revocations in groups that they do not
// follow: see ledger.Notices. A reader sums up those that it has, chain by chain. The sender sends
// the chains that differ, and from then on each new notice, ahead of the entries that follow it.

// noticing is a link's part in that.
type noticing struct {
	// These are the sender's.
	heard     map[uint64]toldChain // by tag; nil until the peer has asked
	noticedAt uint64               // the list's count of changes when the peer had been sent all, plus one
	yieldedAt time.Time            // when the list last began to wait for notices

	// These are the reader's.
	askedAt  time.Time     // when it last sent Heard
	askGap   time.Duration // the least time until the next
	missed   bool          // it has put off a notice since then,
	missedIn uint64        // in this generation
}

// A toldChain is what a peer has of one chain's notices.
type toldChain struct {
	sum    uint64 // as it has said
	isFull bool
	serial uint64 // of the last that it has been sent since
}

const (
	// A reader that has put off a notice asks again after a wait that doubles between these.
	firstAskGap, lastAskGap = 250 * time.Millisecond, 30 * time.Second
	// noticeQueueBytes is how much may be queued on a link before notices wait.
	noticeQueueBytes = 32 << 10
	// A list waits for notices during at most noticeLead of each noticeLeadGap, so that a liar cannot stall it with them.
	noticeLead, noticeLeadGap = 2 * time.Second, 10 * time.Second
	// strangersChains is how much of a Heard is kept for a peer that is not known to be a member.
	strangersChains = 2048
)

// updateNotices takes in the revocations that have been saved.
func (e *Engine) updateNotices() {
	if e.notices != nil {
		e.notices.Update()
	}
}

// askForNotices sends Heard once the peer is known as a member, and again if what was put off may be wanted by now.
func (l *link) askForNotices(now time.Time) {
	e := l.engine
	if e.notices == nil || !e.notices.InUse() || !l.permit.member {
		return
	}
	if !l.askedAt.IsZero() && (!l.missed || l.missedIn == e.history.Generation()) {
		return
	}
	if due := l.askedAt.Add(l.askGap); due.After(now) {
		e.wakeBy(due)
		return
	}
	l.askedAt, l.askGap = now, min(max(2*l.askGap, firstAskGap), lastAskGap)
	l.missed, l.missedIn = false, e.history.Generation()
	var m wire.Heard
	chains := e.notices.Chains()
	for _, chain := range chains[:min(len(chains), limit.HeardChains)] { // To leave some out only has more sent.
		sum := chain.Sum
		if chain.Full {
			sum, l.missed = 0, true
		}
		m.Chains = append(m.Chains, wire.ChainSum{Tag: chain.Tag, Sum: sum})
	}
	l.out.add(&m)
}

func (l *link) onHeard(now time.Time, m *wire.Heard) {
	l.spendReads(now, openingReads+len(m.Chains))
	chains := m.Chains
	if !l.permit.member { // To leave some out only has more sent, should it prove to be one.
		chains = chains[:min(len(chains), strangersChains)]
	}
	l.heard, l.noticedAt = make(map[uint64]toldChain, len(chains)), 0
	for _, chain := range chains {
		l.heard[chain.Tag] = toldChain{sum: chain.Sum, isFull: chain.Sum == 0}
	}
}

// owesNotices reports whether the peer is a member that has asked for notices, and may lack some.
func (l *link) owesNotices() bool {
	notices := l.engine.notices
	return notices != nil && l.heard != nil && l.permit.member && l.noticedAt != notices.Changes()+1
}

// yieldsToNotices reports whether entries and records must wait for notices that the link has had no room for.
// One of those operations may end an issuer's grant, and what is said in place of its notices has to be there first.
func (l *link) yieldsToNotices(now time.Time) bool {
	if !l.owesNotices() {
		return false
	}
	if now.Sub(l.yieldedAt) >= noticeLeadGap {
		l.yieldedAt = now
	}
	return now.Sub(l.yieldedAt) < noticeLead
}

// sendNotices sends a member the notices that it may lack, as far as its link has room.
func (l *link) sendNotices(now time.Time, queued int) {
	const bytesPerRead = 16
	e := l.engine
	if !l.owesNotices() {
		return
	}
	for _, chain := range e.notices.Chains() {
		told := l.heard[chain.Tag]
		if told.isFull || told.sum == chain.Sum {
			continue
		}
		first, _ := slices.BinarySearchFunc(chain.Notices, told.serial+1, func(n *ledger.Notice, serial uint64) int {
			return cmp.Compare(n.Serial, serial)
		})
		for _, n := range chain.Notices[first:] {
			before := l.out.size()
			if queued+before > noticeQueueBytes {
				e.wakeBy(now.Add(tick))
				return
			}
			l.out.add(&wire.Notice{Notice: n.Notice})
			l.spendReads(now, (l.out.size()-before)/bytesPerRead)
			told.serial = n.Serial
			l.heard[chain.Tag] = told
		}
	}
	l.noticedAt = e.notices.Changes() + 1
}

func (l *link) onNotice(m *wire.Notice) error {
	e := l.engine
	if l.askedAt.IsZero() {
		return errors.New("a notice that was not asked for")
	}
	l.source.Waste++
	isTaken, err := e.notices.Take(m.Notice)
	if err != nil {
		return fmt.Errorf("a notice: %w", err)
	}
	if !isTaken && !l.missed {
		l.missed, l.missedIn = true, e.history.Generation()
	}
	return nil
}

// EncodeNotices returns all the notices, for RestoreNotices in a later run.
func (e *Engine) EncodeNotices() (encoded []byte) {
	for _, chain := range e.notices.Chains() {
		for _, n := range chain.Notices {
			encoded = (&wire.Notice{Notice: n.Notice}).Append(encoded)
		}
	}
	return encoded
}

// RestoreNotices takes in what EncodeNotices returned. It leaves out what is damaged, which peers will send again.
func (e *Engine) RestoreNotices(encoded []byte) (damage error) {
	for m, err := range e.decoder.Messages(encoded) {
		notice, isNotice := m.(*wire.Notice)
		if !isNotice {
			return cmp.Or(err, errors.New("it holds something other than notices"))
		}
		// One that no longer counts is rightly left out.
		if _, err := e.notices.Take(notice.Notice); err != nil {
			damage = err
		}
	}
	return damage
}
