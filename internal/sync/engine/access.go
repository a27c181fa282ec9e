package engine

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/fetch"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// Members may read what their grants cover. A revoked key may read up to its revocation, which
// is how its owner learns of it. Anyone may send, since operations prove themselves.

// A permit is what a peer may read here.
type permit struct {
	member bool
	scope  wire.Scope // within what this replica follows
	until  dag.Index  // the last operation, or zero if there is no last
	reason string     // why it may not read, or not all
	// lost has the groups in scope that the peer reads as a former member, and the last operation of each.
	lost map[string]dag.Index
	// isEmpty is set while this replica lacks the genesis. Its refusals then have no proof, so they must be made again.
	isEmpty bool
	// isAwaited says that the peer has shown a grant which will count once it has arrived.
	isAwaited bool
	// wasEverOut says, in the device's own permit, that some peer may take the device for a former member.
	wasEverOut bool
}

func (p permit) allowed() bool { return p.member || p.until != 0 }

func (p permit) isFormerMember() bool { return !p.member && p.until != 0 }

func (p permit) sameAs(other permit) bool {
	return p.member == other.member && p.until == other.until && p.isEmpty == other.isEmpty && p.scope.Equal(other.scope) &&
		maps.Equal(p.lost, other.lost)
}

// lastIn is the last operation that the peer may read of a partition in scope, in a history of that length.
func (p permit) lastIn(partition string, length dag.Index) dag.Index {
	return min(cmp.Or(p.until, length), cmp.Or(p.lost[partition], length))
}

func followed(h History) wire.Scope {
	groups, all := h.Follows()
	return scopeOf(groups, all)
}

func scopeOf(groups []string, all bool) wire.Scope {
	if all {
		return wire.Everything
	}
	groups = slices.Compact(slices.Sorted(slices.Values(groups)))
	return wire.Scope{Groups: groups[:min(len(groups), wire.MaxGroups)]}
}

func covers(outer, inner wire.Scope) bool { return inner.Intersect(outer).Equal(inner) }

// reviewAccess looks at every link again, since grants or verdicts have changed.
func (e *Engine) reviewAccess() {
	follows := followed(e.history)
	only := e.history.Narrowed()
	e.follows, e.kept = follows, scopeOf(only, len(only) == 0)
	isHandedOver := func(group string) bool { return slices.Contains(e.handedOver, group) }
	e.sought = scopeOf(slices.DeleteFunc(slices.Clone(follows.Groups), isHandedOver), follows.All)
	before := e.own
	e.own = e.permitFor(e.history.Access(e.config.Key, limit.Rules, nil))
	if !e.own.scope.Equal(before.scope) {
		e.reader.ForgetRoutes()
	}
	// A device that knew of no grant has been taking every group.
	gained := before.allowed() && !covers(before.scope, e.own.scope)
	e.groupDigests, e.credentials = map[string][32]byte{}, nil
	e.recallFollowers()
	for _, l := range e.links {
		l.credentialsDue = true
		l.checkProof(l.proofShown)
		if gained {
			l.readAgain()
		}
		l.refundInquiries(before.scope)
		l.reviewSeeking()
		// What it has declined, it declined by its grants as they were.
		if !e.own.sameAs(before) && l.inquiry == notInquiring {
			l.follow(l.seeks)
		}
		l.judge()
	}
}

func (e *Engine) permitFor(access history.Access) permit {
	scope := scopeOf(access.Groups, access.All).Intersect(e.follows)
	return permit{
		member: access.Member, scope: scope, until: access.Until, reason: access.Reason,
		isEmpty: e.history.Len() == 0, isAwaited: access.IsAwaited, wasEverOut: access.WasEverOut,
	}
}

// judge decides what the peer may read, and how far its link is trusted.
// If what it may read has changed, its list must start again.
func (l *link) judge() {
	e := l.engine
	rules := uint64(limit.Rules)
	if l.greeted() {
		rules = l.hello.Rules
	}
	access := e.history.Access(l.peer.Key, rules, l.credentials)
	l.list.Sight = l.sightOf(access)
	lost := l.lostGroupsWanted(access)
	if groups := slices.Sorted(maps.Keys(lost)); len(groups) > 0 {
		last := slices.Max(slices.Collect(maps.Values(lost)))
		access.Groups = slices.Concat(access.Groups, groups)
		access.Until = min(last, cmp.Or(access.Until, last))
		access.Reason = fmt.Sprintf("its grant in the group %q has been revoked", groups[0])
	}
	before := l.permit
	l.permit = e.permitFor(access)
	l.permit.lost = lost
	l.partial = access.Member && !covers(l.permit.scope, e.own.scope)
	l.list.ReadsAll = access.Member && access.Until == 0 && !l.partial
	l.followsAll = access.Member && access.All
	l.source.Trusted = (access.Member || access.IsAwaited) && !l.account.Lied
	if !l.permit.sameAs(before) {
		l.sendAgain()
		l.updateShared()
		e.news = true
	}
	l.tellDropped()
	l.recheckHeads()
	l.reviewReliance()
}

// sightOf is what a peer may learn from the way that its list is read, or nil for everything.
// A device that knows of no grant of its own cannot tell members from strangers yet. A peer whose grant is awaited may have that at the end of a long list.
func (l *link) sightOf(access history.Access) *fetch.Sight {
	e, granted := l.engine, scopeOf(access.Groups, access.All)
	if !e.own.member || access.IsAwaited || access.Member && covers(granted, e.own.scope) {
		return nil
	}
	ends := maps.Clone(access.Lost)
	maps.DeleteFunc(ends, func(group string, _ dag.Index) bool { return granted.Has(group) })
	scope := scopeOf(slices.AppendSeq(slices.Clone(access.Groups), maps.Keys(ends)), access.All)
	sight := &fetch.Sight{Key: l.peer.Key, View: e.directory.Within(scope).Until(ends)}
	if !access.Member {
		sight.Until = max(access.Until, 1) // Every peer knows the genesis by the database's id.
	}
	return sight
}

// onCredentials keeps what shows that the peer is a member, or once was, for as long as there is room.
//
// A reader that has been sent a list may show a grant for each of its groups, so its credentials
// are bounded by what its key may waste, and not by their number. Empty ones would cost it nothing.
func (l *link) onCredentials(now time.Time, m *wire.Credentials) error {
	if !l.listed || len(m.Ops) == 0 {
		l.credentialsCounted++
	}
	if l.credentialsCounted > wire.MaxGranted {
		return errors.New("too many credentials")
	}
	if err := l.numberCredentials(m); err != nil {
		return err
	}
	l.credentialsSeen++
	l.charge(now)
	if l.credentialsSeen > wire.MaxGranted && l.account.Waste.PaidAt(limit.WastedOps).After(now) {
		l.turnAway(now.Add(wasteRefill))
		return nil
	}
	l.source.Waste += len(m.Ops)
	verified, err := l.readCredentials(m)
	if err == nil {
		l.weighCredentials(now, verified)
	}
	return err
}

// weighCredentials takes all of some credentials or none. It sets them aside if they show no grant yet.
func (l *link) weighCredentials(now time.Time, verified []op.Verified) {
	e := l.engine
	all := withoutRepeats(l.credentials, verified)
	fits, claimed := commonRoom.holds(all), l.claimedGroups(verified)
	if len(all) == len(l.credentials) || !fits && len(claimed) == 0 {
		return
	}
	if !sharedRoom.holds(all) {
		l.turnAway(now)
		return
	}
	access := e.history.Access(l.peer.Key, l.hello.Rules, all)
	l.isVouchedFor = l.isVouchedFor || access.IsVouchedFor
	showsGrant := access.Member || access.IsAwaited || access.Until != 0
	opensGroup := (access.Member || access.IsAwaited) && slices.ContainsFunc(claimed, e.permitFor(access).scope.Has)
	if fits && showsGrant || opensGroup {
		const keptPerWaste = 16 // All that are kept have been looked at again, and a liar could add them one by one.
		l.source.Waste += len(l.credentials) / keptPerWaste
		l.credentials = all
		l.judge()
		return
	}
	l.source.Waste += len(l.credentials) // They were looked at again in vain.
	if unproved := withoutRepeats(l.unproved, verified); !showsGrant && commonRoom.holds(unproved) {
		l.unproved = unproved
	}
}

// reviewUnproved weighs again the credentials that showed no grant, since a reader shows each only once on a link.
// What they lacked, such as their role, may have come since. Anyone can show such credentials, so each look is charged for.
func (l *link) reviewUnproved(now time.Time, inDebt bool) {
	if len(l.unproved) == 0 || l.weighedIn == l.engine.generation || inDebt {
		return
	}
	unproved := l.unproved
	l.unproved, l.weighedIn = nil, l.engine.generation
	l.source.Waste += len(unproved)
	l.weighCredentials(now, unproved)
}

// withoutRepeats is some credentials, and then those of others that are not among them.
func withoutRepeats(credentials, others []op.Verified) []op.Verified {
	all := slices.Clone(credentials)
	for _, v := range others {
		if !slices.ContainsFunc(all, func(kept op.Verified) bool { return kept.Op().ID == v.Op().ID }) {
			all = append(all, v)
		}
	}
	return all
}

// claimedGroups lists this device's groups that the peer may not read yet, and in which some credentials give it a grant.
func (l *link) claimedGroups(credentials []op.Verified) (groups []string) {
	for _, v := range credentials {
		grants, _ := v.Op().Body.(op.Grants)
		for _, g := range grants {
			mayRead := l.permit.member && l.permit.scope.Has(g.Scope)
			if g.Key == l.peer.Key && l.engine.own.scope.Has(g.Scope) && !mayRead {
				groups = append(groups, g.Scope)
			}
		}
	}
	return groups
}

// A room bounds the credentials that a link keeps, in all.
type room struct{ ops, bytes int }

var (
	// commonRoom is for any credentials, and is what one message may have.
	commonRoom = room{wire.MaxCredentials, limit.OpBytes}
	// sharedRoom includes that. The rest of it is only for those that let a member read another of
	// this device's groups. It has space for one whole message at least, so every link gets further.
	// It takes a grant in as many groups as a list can cover, since to link again costs a phone many seconds.
	sharedRoom = room{wire.MaxGroups + wire.MaxCredentials, 2 * limit.OpBytes}
	// challengeRoom is how far further credentials may fill the answer to a challenge, which has at most 48 KiB.
	challengeRoom = room{wire.MaxCredentials, 32 << 10}
)

func (r room) holds(credentials []op.Verified) bool {
	size := 0
	for _, v := range credentials {
		size += v.Op().Size()
	}
	return len(credentials) <= r.ops && size <= r.bytes
}

func (r room) holdsEncoded(credentials [][]byte) bool {
	size := 0
	for _, encoded := range credentials {
		size += len(encoded)
	}
	return len(credentials) <= r.ops && size <= r.bytes
}

// wasteRefill is about how long a key takes to regain all that limit.WastedOps allows it.
const wasteRefill = time.Minute

// errRenewal closes a link on which neither side is at fault.
var errRenewal = errors.New("the peer has more credentials than one link takes, and may show the rest on the next")

// turnAway notes that credentials were not taken, and from when another link could take them.
func (l *link) turnAway(until time.Time) {
	if l.renewAt.IsZero() {
		l.renewAt = until
		l.reviewReliance()
	}
}

// reviewReliance works out whether some group of this device's is open to the peer only by its credentials.
func (l *link) reviewReliance() {
	if l.renewAt.IsZero() {
		return
	}
	e := l.engine
	byLog := e.permitFor(e.history.Access(l.peer.Key, l.hello.Rules, nil))
	l.reliesOnCredentials = !covers(byLog.scope, l.permit.scope.Intersect(e.own.scope))
}

// reviewRenewal closes a link that has turned credentials away, since a reader shows each only once
// on a link. It waits until the log has the grants that were taken, so the next link needs no room for them.
func (l *link) reviewRenewal(now time.Time) {
	switch {
	case l.renewAt.IsZero() || l.reliesOnCredentials:
	case l.renewAt.After(now):
		l.engine.wakeBy(l.renewAt)
	default:
		l.close(errRenewal)
	}
}

func (e *Engine) verifyCredentials(fullForms [][]byte) ([]op.Verified, error) {
	return verifyCredentials(fullForms, func(ops []*op.Op) []op.Verified { return e.pool.Pipeline.Verify(ops) })
}

func verifyCredentials(fullForms [][]byte, verify func([]*op.Op) []op.Verified) ([]op.Verified, error) {
	ops := make([]*op.Op, len(fullForms))
	for i, encoded := range fullForms {
		var err error
		if ops[i], err = op.Skim(encoded); err != nil {
			return nil, fmt.Errorf("a credential: %w", err)
		}
	}
	verified := verify(ops)
	if slices.Contains(verified, op.Verified{}) {
		return nil, fmt.Errorf("a credential: %w", op.ErrSignature)
	}
	return verified, nil
}

// EncodeCredentials returns this device's credentials for a peer that has proved that it has read
// the genesis, and that has no link yet. It returns nil if there are none.
func (e *Engine) EncodeCredentials() []byte {
	var ops [][]byte
	for i, c := range e.ownCredentials() {
		if more := joinCredentials(ops, c.ops); i == 0 || challengeRoom.holdsEncoded(more) {
			ops = more
		}
	}
	if ops == nil {
		return nil
	}
	return wire.Frame(&wire.Credentials{Ops: ops})
}

// DecodeCredentials checks the signatures of what EncodeCredentials returned. It is safe on any goroutine.
func DecodeCredentials(encoded []byte) ([]op.Verified, error) {
	for m, err := range new(wire.Decoder).Messages(encoded) {
		if err != nil {
			return nil, err
		}
		if credentials, ok := m.(*wire.Credentials); ok {
			return verifyCredentials(credentials.Ops, op.VerifyAll)
		}
	}
	return nil, errors.New("there are no credentials")
}

// canShow reports whether there are credentials, and they fit in one message.
func canShow(credentials [][]byte) bool {
	return len(credentials) > 0 && commonRoom.holdsEncoded(credentials)
}

// A credential is the operations that made one of this device's grants, and a hash that tells it from others.
type credential struct {
	ops    [][]byte
	digest [32]byte
}

// credentialOf has no operations unless they can be shown.
func credentialOf(ops [][]byte) credential {
	if !canShow(ops) {
		return credential{}
	}
	return credential{ops, sha256.Sum256(slices.Concat(ops...))}
}

// ownCredentials is for a few of this device's grants, in the order to show them.
func (e *Engine) ownCredentials() []credential {
	if e.credentials != nil {
		return e.credentials
	}
	e.credentials = []credential{}
	for _, ops := range e.history.Credentials() {
		if c := credentialOf(ops); c.ops != nil {
			e.credentials = append(e.credentials, c)
		}
	}
	return e.credentials
}

// credentialIn is for a grant of this device's that was made in a group. Groups may be many, so only the
// digests of theirs are remembered. It is the zero credential if there is none, or the link has shown it.
func (l *link) credentialIn(group string) credential {
	e := l.engine
	if digest, known := e.groupDigests[group]; known && (digest == [32]byte{} || l.shown[digest]) {
		return credential{}
	}
	c := credential{ops: e.history.CredentialsIn(group)}
	if canShow(c.ops) {
		c.digest = sha256.Sum256(c.ops[len(c.ops)-1]) // The others may be large, and the same for every group.
	} else {
		c.ops = nil
	}
	e.groupDigests[group] = c.digest
	return c
}

// maySeeCredentials reports whether the peer may be shown this device's grants, which are part of the database.
// Two members who do not know each other as such must still sync, so one has to go first. That is the dialler, or a device that was once revoked itself.
func (l *link) maySeeCredentials() bool {
	e := l.engine
	switch {
	case l.permit.member:
		return true
	case e.history.Len() == 0:
		return l.peer.Dialled
	}
	goesFirst := e.own.wasEverOut || l.peer.Dialled && !l.permit.isFormerMember()
	return l.provedInsider && (l.isVouchedFor || goesFirst)
}

// CredentialsFor is EncodeCredentials for a peer that this device has dialled, and is nil if the peer may not see them.
func (e *Engine) CredentialsFor(peer op.Key) []byte {
	if e.permitFor(e.history.Access(peer, limit.Rules, nil)).isFormerMember() && !e.own.wasEverOut {
		return nil
	}
	return e.EncodeCredentials()
}

// showCredentials shows this device's grants to a peer that lets it read less than they allow.
// The peer may not have heard of them, or may know that they have ended, and will then say how.
func (l *link) showCredentials(now time.Time, queued int) {
	e := l.engine
	if !l.credentialsDue {
		return
	}
	if !l.maySeeCredentials() {
		return
	}
	l.credentialsDue = false
	if l.refusal != "" {
		l.showNextGrant(now)
		l.showedOurs = true
	}
	view := l.list.View()
	if view == nil {
		return
	}
	var batch [][]byte
	for _, group := range e.own.scope.Groups {
		if isLeftOut := l.asked.Has(group) && !view.Scope().Has(group); !isLeftOut {
			continue
		}
		// The peer shows its own grants once it has a list, so its Start must not queue behind hundreds of ours.
		delaysStart := len(l.shown) > wire.MaxCredentials && !l.listed && !l.answered
		if delaysStart {
			l.credentialsDue = true
			break
		}
		if queued+l.out.size() > credentialsWindow {
			l.credentialsDue = true
			e.wakeBy(now.Add(tick))
			break
		}
		batch = l.gather(batch, l.credentialIn(group))
	}
	l.sendCredentials(batch)
}

// grantPatience is how long a peer has to accept one of this device's grants before it is shown the next.
const grantPatience = time.Second

// showNextGrant shows a peer that refuses one grant at a time. Each has a message of its own, since the peer keeps all of one or none.
func (l *link) showNextGrant(now time.Time) {
	e := l.engine
	credentials := e.ownCredentials()
	next := slices.IndexFunc(credentials, func(c credential) bool { return !l.shown[c.digest] })
	if next < 0 || !l.mayShowMore() {
		return
	}
	if next == 0 || !l.sparesAt.After(now) {
		l.sendCredentials(l.gather(nil, credentials[next]))
		l.sparesAt = now.Add(grantPatience)
	}
	l.credentialsDue = true
	e.wakeBy(l.sparesAt)
}

// mayShowMore reports whether the protocol lets the link carry another of this device's credentials.
func (l *link) mayShowMore() bool { return l.started || len(l.shown) < wire.MaxGranted }

// credentialsWindow is how many bytes may wait to be sent on a link before further credentials are put off.
const credentialsWindow = 1 << 20

// gather adds a credential to the operations of the next message, unless it has been shown. If those are
// then too many, it first sends the earlier ones.
//
// The grants for hundreds of groups may all rest on one large operation. A link carries what was not asked for
// slowly, so a copy of that for each group would hold up both lists for many seconds.
func (l *link) gather(batch [][]byte, c credential) [][]byte {
	if c.ops == nil || !l.mayShowMore() || l.shown[c.digest] {
		return batch
	}
	if l.shown == nil {
		l.shown = map[[32]byte]bool{}
	}
	l.shown[c.digest] = true
	if both := joinCredentials(batch, c.ops); canShow(both) {
		return both
	}
	l.sendCredentials(batch)
	return c.ops
}

// joinCredentials is some operations, and then those of others that are not among them.
func joinCredentials(ops, others [][]byte) [][]byte {
	both := slices.Clone(ops)
	for _, encoded := range others {
		if !slices.ContainsFunc(ops, func(other []byte) bool { return bytes.Equal(other, encoded) }) {
			both = append(both, encoded)
		}
	}
	return both
}

func (l *link) sendCredentials(ops [][]byte) {
	if len(ops) > 0 {
		l.out.add(&wire.Credentials{Ops: l.abridge(ops)})
	}
}

// insiderProof shows that sender has read the genesis, and is good only between these two keys.
func (e *Engine) insiderProof(sender, reader op.Key) (proof [32]byte) {
	if e.history.Len() == 0 {
		return proof
	}
	nonce := e.history.Nonce()
	return sha256.Sum256(slices.Concat([]byte("tidewatch refusal\x00"), nonce[:], sender[:], reader[:]))
}
