package ledger

import (
	"iter"
	"maps"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// An issuer can never take a notice out of its chain, and it is others who give it cause to speak. So it
// charges each notice to the author of the revocation concerned, and lets no author have more than is still free.
// That is the dynamic threshold of Choudhury and Hahne, by which a switch shares its buffer among its ports.
// A thief thus uses up half of the room at most, and silences the issuer only about the thief's own revocations.

// witnessBytes is how much of its chain an issuer gives to word of what others have done. The rest is for its own revocations.
const witnessBytes = limit.NoticeChainBytes / 4 * 3

// A noticeAccount has the charges for this device's chain in one group.
type noticeAccount struct {
	sum      uint64 // the chain's Sum when the charges were last brought up to date
	byAuthor map[op.Key]int
	total    int
	prepaid  map[op.Alias]int // by revocation, what has been paid for a notice that takes it back
}

// charge enters a notice. One which says that a revocation stands also pays for the notice that may have to take it back.
func (a *noticeAccount) charge(n *Notice, author op.Key) {
	price := n.cost()
	if n.Stands {
		a.prepaid[n.Revocation] = price
		price *= 2
	} else {
		price = max(0, price-a.prepaid[n.Revocation])
		delete(a.prepaid, n.Revocation)
	}
	a.byAuthor[author] += price
	a.total += price
	a.sum += n.check()
}

// accountFor is the account of the chain that a draft would join. It is worked out again if
// the chain has changed behind it, as when the notices of an earlier run have been taken.
func (ns *Notices) accountFor(draft op.Notice) *noticeAccount {
	chain := new(NoticeChain)
	if at, found := ns.findChain(tagOf(draft)); found {
		chain = ns.chains[at]
	}
	if a := ns.accounts[draft.Group]; a != nil && a.sum == chain.Sum {
		return a
	}
	a := &noticeAccount{byAuthor: map[op.Key]int{}, prepaid: map[op.Alias]int{}}
	for _, n := range chain.Notices {
		var author op.Key // The zero key is charged for revocations that are not held.
		if p, isLogged := ns.logged[n.Revocation]; isLogged {
			author = ns.ledger.authorAt(p)
		}
		a.charge(n, author)
	}
	ns.accounts[draft.Group] = a
	return a
}

// hasRoomFor reports whether this device may say what a draft does, of a revocation by that author.
// Ours is its last notice about that revocation, or nil.
func (ns *Notices) hasRoomFor(draft op.Notice, author op.Key, ours *Notice) bool {
	isOwn := author == draft.Issuer
	isPaidFor := ours != nil && ours.Stands && !draft.Stands
	if isPaidFor || isOwn && ours == nil {
		return true
	}
	room := witnessBytes
	if isOwn {
		room = limit.NoticeChainBytes
	}
	a := ns.accountFor(draft)
	return a.byAuthor[author] < room-a.total
}

// issue signs a draft about a revocation by that author, and adds it to the list.
func (ns *Notices) issue(draft op.Notice, under authority.Grant, author op.Key) {
	l := ns.ledger
	draft.Uses = l.ref(under.ID)
	ns.signer.SignNotice(l.DB(), &draft)
	n, account := ns.entryFor(draft, under), ns.accountFor(draft)
	if ns.add(n) {
		account.charge(n, author)
	} else {
		ns.crowded[draft.Group] = true
	}
}

// CrowdedGroups yields the groups about which this device has had no room for a notice in this run.
func (ns *Notices) CrowdedGroups() iter.Seq[string] { return maps.Keys(ns.crowded) }
