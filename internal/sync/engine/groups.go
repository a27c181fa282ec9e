package engine

import (
	"errors"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/feed"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// This file has what changes when a device gains or loses one of several groups.
//
// A device takes no group that it does not know to be its own, and the grant that says so may
// come after the group's whole history. So a sender shows the reader its grant first.
//
// A device may lose one of its groups and keep another. The revocation is in the lost group,
// which a list to a member no longer covers, so the device would never hear of it. But a
// former member of a group may read that group up to its revocation, if it asks for nothing else,
// or names the group in an Inquiry.
//
// So a reader inquires, once, about the groups that a peer withholds and that both seem to
// follow. And it declines a former member's list of a group that it knows not to be its own,
// or it would fetch again what its user has dropped.
//
// A device that is narrowed to a group which it has lost is always asking for that group alone.
// Once it has read that list, it asks for the root alone, where it may have more to hear.

// An inquiry is how far a reader has come in asking for the groups that it may have lost.
type inquiry uint8

const (
	notInquiring inquiry = iota
	inquirySent          // the list that is open, if any, is still the usual one
	inquiryOpen          // the list for those groups has started
	inquiryOver          // the usual list has been asked for again, and has yet to start
	rootSent             // as inquirySent, for the root alone
	rootOpen             // that list has started, and is read until the peer starts another
)

// groupReading is a reader's state that only a database with groups needs.
type groupReading struct {
	// levelWith is the partitions in which we have held all that the peer had at some time,
	// and that it has listed ever since.
	levelWith wire.Scope
	// outgrown is set if the device has gained a group since the list started. Its
	// operations may have been passed over.
	outgrown bool

	grantsSeen int // the number of Granted messages

	listedScope wire.Scope // of the last list that answered no inquiry

	asked          wire.Scope // in our last Follow or Inquiry
	askedByInquiry bool
	inquiry        inquiry
	inquired       []string // the groups that an inquiry has been about, and have not been listed since
}

// showGrants sends the reader's grants that come in the list with these terms. It may know of
// others, which it has lost since, and so not be taking every group as a newcomer does.
func (l *link) showGrants(terms feed.Terms) {
	if terms.Until != 0 || l.permit.scope.All {
		return
	}
	for _, group := range terms.View.Scope().Groups {
		if slices.Contains(l.grantsShown, group) || len(l.grantsShown) == wire.MaxGranted {
			continue
		}
		if ops := l.engine.history.Granted(l.peer.Key, group, terms.From); canShow(ops) {
			l.grantsShown = append(l.grantsShown, group)
			if slices.ContainsFunc(ops, l.hasNotShown) {
				l.out.add(&wire.Granted{Ops: ops})
			}
		}
	}
}

// hasNotShown reports whether an operation, in its full form, is missing from the peer's credentials.
func (l *link) hasNotShown(fullForm []byte) bool {
	o, err := op.Skim(fullForm)
	return err != nil || !slices.ContainsFunc(l.credentials, func(shown op.Verified) bool { return shown.Op().ID == o.ID })
}

func (l *link) onGranted(m *wire.Granted) error {
	l.grantsSeen++
	if l.grantsSeen > wire.MaxGranted {
		return errors.New("too many grants shown")
	}
	l.source.Waste += len(m.Ops)
	verified, err := l.engine.verifyCredentials(m.Ops)
	if err == nil {
		l.engine.history.Expect(verified)
	}
	return err
}

// readAgain is for when this device has gained a group.
func (l *link) readAgain() {
	if l.list.View() != nil {
		l.outgrown = true
		l.opener.Open()
	}
}

// lostGroupsWanted has the groups that the reader asks for as a former member, and the revocation by which it lost each.
func (l *link) lostGroupsWanted(access history.Access) map[string]dag.Index {
	if !l.wantsLost || len(access.Lost) == 0 {
		return nil
	}
	lost := map[string]dag.Index{}
	for _, group := range l.wants.Groups {
		if revocation := access.Lost[group]; revocation != 0 {
			lost[group] = revocation
		}
	}
	return lost
}

// hasRegainedGroup reports whether a reader has gone from one group to the root alone, though it may read that
// group again by now. It asks for the group only when a second list starts, and the change has not started one.
func (l *link) hasRegainedGroup() bool {
	hasGivenUp := len(l.wanted.Groups) == 1 && l.wants.Equal(wire.Scope{})
	return hasGivenUp && l.permit.member && l.permit.scope.Has(l.wanted.Groups[0])
}

// follow asks for a scope, and reports whether that is a change, which the peer answers with a new list.
func (l *link) follow(scope wire.Scope) (changed bool) {
	if scope.Equal(l.asked) && !l.askedByInquiry {
		return false
	}
	l.asked, l.askedByInquiry = scope, false
	l.out.add(&wire.Follow{Scope: scope})
	return true
}

// noteScope takes in the start of a list.
func (l *link) noteScope(start *wire.Start) {
	l.outgrown = false
	switch l.inquiry {
	case inquirySent, inquiryOpen:
		l.inquiry = inquiryOpen
		if l.askedByInquiry && start.Notice != "" {
			l.inquired = scopeOf(slices.Concat(l.inquired, start.Scope.Intersect(l.asked).Groups), false).Groups
		}
		return
	case rootSent:
		l.inquiry, l.levelWith = rootOpen, wire.Scope{}
		return
	case inquiryOver:
		l.inquiry = notInquiring
	case rootOpen:
		l.inquiry = notInquiring
		l.follow(l.seeks)
	}
	e := l.engine
	l.listedScope, l.levelWith = start.Scope, l.levelWith.Intersect(start.Scope)
	l.inquired = slices.DeleteFunc(l.inquired, start.Scope.Has)

	// A group that the user has named is wanted, lost or not.
	isForeign := func(group string) bool { return e.follows.All && !e.own.scope.Has(group) }
	switch {
	case start.Notice == "":
		l.follow(l.seeks)
	case e.own.member && slices.ContainsFunc(start.Scope.Groups, isForeign):
		l.follow(e.own.scope)
	}
}

// reviewScope begins or ends an inquiry, once the list that is open has been read to its end.
//
// The next list to start is taken for the answer. So no inquiry begins while a request for a list is
// under way, since the peer would answer that one by the scope that was asked for before.
func (l *link) reviewScope() {
	l.reviewDisowning()
	if l.list.View() == nil || !l.list.CaughtUp() {
		return
	}
	if l.inquiry == inquiryOpen {
		l.endInquiry()
		return
	}
	if l.inquiry != notInquiring {
		return
	}
	isNarrowedToOne := len(l.seeks.Groups) == 1 && l.asked.Equal(l.seeks)
	if l.refusal != "" && isNarrowedToOne && l.list.View().Scope().Equal(l.asked) {
		if !l.opener.Busy() {
			l.follow(wire.Scope{})
			l.inquiry = rootSent
		}
		return
	}
	listed := l.list.View().Scope()
	if l.refusal == "" && !l.outgrown && l.isLevel() {
		l.levelWith = listed.Intersect(l.engine.own.scope)
	}
	l.beginInquiry()
}

// refundInquiries is for when this device's groups have changed from those before. An inquiry that was about a group
// which is now lost was not in vain, so it does not delay the next. Only a valid revocation can bring that about.
func (l *link) refundInquiries(before wire.Scope) {
	e := l.engine
	for _, group := range l.inquired {
		if before.Has(group) && !e.own.scope.Has(group) {
			l.opener.Refund(e.flushedAt)
		}
	}
}

// endInquiry goes on to the next group only if this one was indeed lost. Otherwise the peer had merely not
// taken our credentials for it yet. That may be so of hundreds, which the usual list will bring all at once.
func (l *link) endInquiry() {
	l.inquiry = notInquiring
	wasLost := l.refusal != ""
	if wasLost && l.beginInquiry() {
		return
	}
	if l.follow(l.seeks) {
		l.inquiry = inquiryOver
	}
}

// beginInquiry asks for the groups that the peer withholds, and reports whether it has.
//
// The first counts as inquired about whatever the answer, so inquiries come to an end. The others do if the answer covers them.
func (l *link) beginInquiry() bool {
	if l.opener.Busy() {
		return false
	}
	var groups []string
	for _, group := range l.engine.own.scope.Groups {
		isWithheld := l.seeks.Has(group) && l.permit.scope.Has(group) && !l.listedScope.Has(group)
		if isWithheld && !slices.Contains(l.inquired, group) {
			groups = append(groups, group)
		}
	}
	for i, group := range groups {
		if l.inquireTogether(groups[i:]) || l.follow(wire.Scope{Groups: []string{group}}) {
			l.inquiry, l.inquired = inquirySent, append(l.inquired, group)
			return true
		}
	}
	return false
}

// inquireTogether sends an Inquiry if there are several groups, and it would start a new list.
func (l *link) inquireTogether(groups []string) bool {
	scope := wire.Scope{Groups: groups}
	isRepeat := l.askedByInquiry && scope.Equal(l.asked)
	if len(groups) == 1 || isRepeat {
		return false
	}
	l.asked, l.askedByInquiry = scope, true
	l.out.add(&wire.Inquiry{Scope: scope})
	return true
}
