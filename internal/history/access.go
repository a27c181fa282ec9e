package history

import (
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/access"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/core/value"
)

// This file answers the sync protocol's questions about what to take, and who may read.

// DB is the database's id.
func (h *History) DB() op.ID { return h.ledger.DB() }

// Nonce is that of the genesis, which only a device that has been let in can know.
func (h *History) Nonce() [16]byte { return h.ledger.Nonce() }

// Generation changes whenever Follows or Access may have.
func (h *History) Generation() uint64 {
	return h.ledger.Generation() + h.ledger.Undoings() + h.lingerings
}

// Linger is the ledger's, for a caller whose sync engine may be running.
func (h *History) Linger(groups []string) {
	if !slices.Equal(groups, h.ledger.Lingering()) {
		h.ledger.Linger(groups)
		h.lingerings++
	}
}

// Revivals changes whenever a leftover comes back into the history. That happens only at the
// end of a save, so Entry, Heads and Revivals always agree.
func (h *History) Revivals() uint64 { return h.ledger.Revivals() }

// Accepting is false once the database has moved to rules that this build lacks.
func (h *History) Accepting() bool { return h.ledger.UpgradeNeeded() == 0 }

// Follows is the groups that the replica wants, unless it wants all that it may read.
func (h *History) Follows() (groups []string, all bool) {
	only := h.ledger.Narrowed()
	return slices.Concat(only, h.ledger.Lingering()), len(only) == 0
}

// Narrowed is the groups to which the replica is narrowed, or nil.
func (h *History) Narrowed() []string { return h.ledger.Narrowed() }

// Keeps reports whether the replica follows a group, and does not merely linger in it.
func (h *History) Keeps(group string) bool {
	groups, all := h.ledger.Followed()
	return all || slices.Contains(groups, group)
}

// Wanted reports whether an operation would be taken for its own sake. Its parents need not be held.
func (h *History) Wanted(o *op.Op) bool {
	return h.ledger.Takes(o) && h.ledger.Wanted(o) && !h.ledger.IsStrayProof(o)
}

// IsStray reports whether an operation is a live proof in a group of which nothing is known here.
//
// A proof costs no allowance, so a key with a grant for every group can make proofs against itself
// in groups that it invents. Such a proof cancels nothing that is held, and is in no hash. So it is
// not wanted, and nothing is lacking without it, until the replica holds something of its group.
func (h *History) IsStray(o *op.Op) bool {
	return h.ledger.IsStrayProof(o) && h.ledger.Takes(o) && h.ledger.Wanted(o)
}

// Partitions grows whenever the log takes the first operation of a partition. A proof that was
// stray may then be needed.
func (h *History) Partitions() int { return h.log.Partitions() }

// CheckSigners reports a copy whose co-signatures or evidence are not the ones that it needs.
func (h *History) CheckSigners(o *op.Op) error { return h.ledger.CheckSigners(o) }

// HasMarkOf reports whether an operation fits a mark of any barrier that is held, live or not.
func (h *History) HasMarkOf(o *op.Op) bool { return h.ledger.HasMarkOf(o) }

// CanRevoke reports whether one of some grants, live or not, is a key's, and is for a role above another.
func (h *History) CanRevoke(key op.Key, uses []op.GrantRef) bool {
	return h.ledger.Roster().CanRevoke(key, uses)
}

// Live reports whether the operation at i is not cancelled, as of the last save.
func (h *History) Live(i Index) bool {
	p := h.PosOf(i)
	return p == 0 || !h.ledger.Cancelled().Has(p)
}

// Access is what a peer may read.
type Access struct {
	Member bool
	// IsAwaited says that the key has shown a grant which will count once it has arrived.
	IsAwaited bool
	// IsVouchedFor says that the key has shown a member's act that is not here, and so may be a member too.
	IsVouchedFor bool
	// WasEverOut says that some peer may take the key for a former member. It is set only for this device's own key.
	WasEverOut bool
	// It may read the root, and these groups or else all of them.
	Groups []string
	All    bool
	// Until is the last operation that it may read, or zero if there is no last. A key that is
	// not a member and has no Until may read nothing.
	Until  Index
	Reason string // why it may not read, or not to the end
	// Lost has each other group in which a grant of the key's was ended, and what ended it.
	Lost map[string]Index
}

func (a *Access) noteLost(group string, at Index) {
	if a.All || slices.Contains(a.Groups, group) {
		return
	}
	if a.Lost == nil {
		a.Lost = map[string]Index{}
	}
	a.Lost[group] = max(a.Lost[group], at)
}

// introduce adds the groups that the key may read up to this device's own grants, and ends its list there.
func (a *Access) introduce(unheld map[string]Pos, until Index) {
	a.Until, a.Reason = until, ReasonUnheld
	if !a.Member {
		a.Groups = nil // It may read those only up to its revocation.
	}
	for group, own := range unheld {
		if own != 0 {
			a.Groups = append(a.Groups, group)
		}
	}
	slices.Sort(a.Groups)
}

// ReasonUnheld is why a list ends at the sender's own grant.
const ReasonUnheld = access.ReasonUnheld

// ReasonEmpty is why a replica that is still fetching the database lets nobody read.
const ReasonEmpty = "it does not hold the database yet"

// Access says what a peer may read, given the highest rules number that it has and any
// credentials that it has shown.
func (h *History) Access(peer op.Key, rules uint64, credentials []op.Verified) Access {
	if h.Len() == 0 {
		return Access{Reason: ReasonEmpty}
	}
	a := h.readers.Access(peer, credentials)
	access := Access{Member: a.Member, Groups: a.Groups, All: a.All, Until: h.IndexOf(a.Until), Reason: a.Reason}
	if !a.Member && a.Until != 0 {
		// A former member may read the root, and the group in which it was revoked.
		group := h.log.PartitionOf(h.log.Entry(a.Until).Author)
		access.All = !h.ledger.Partitioned()
		if group != schema.Root {
			access.Groups = []string{group}
		}
	}
	for group, cause := range a.Lost {
		access.noteLost(group, h.IndexOf(cause))
	}
	access.IsAwaited, access.IsVouchedFor = len(a.Unheld) > 0, a.IsVouchedFor
	access.WasEverOut = peer == h.own && h.readers.WasEverOut(peer)
	if a.Introduction != 0 {
		access.introduce(a.Unheld, h.IndexOf(a.Introduction))
	}
	raise := h.IndexOf(h.ledger.FirstRaiseAbove(uint32(min(rules, math.MaxUint32))))
	if raise != 0 && (a.Member && access.Until == 0 || raise < access.Until) {
		access.Until, access.Reason = raise, ledger.ErrUpgradeNeeded.Error()
	}
	return access
}

// Clearance says which confidential values a key may read.
func (h *History) Clearance(key op.Key) value.Clearance { return h.readers.Clearance(key) }

// Credentials has, for each of a few of this device's grants, the full forms of the operations that show it, in causal order.
func (h *History) Credentials() (credentials [][][]byte) {
	for _, chain := range h.readers.Credentials(h.own) {
		credentials = append(credentials, h.encode(chain))
	}
	return credentials
}

// CredentialsIn is those of this device's grant in a group, unless that was made in the root.
func (h *History) CredentialsIn(group string) [][]byte {
	chain, isInRoot := h.readers.CredentialsIn(h.own, group)
	if isInRoot {
		return nil
	}
	return h.encode(chain)
}

// Granted is the operations that made a peer's grant in a group. It is nil if the grant comes before from.
//
// A grant in the root reaches the peer anyway, which then asks again for what it has passed over. So it is left out if it is
// large: the grants for hundreds of groups may all rest on one such operation.
func (h *History) Granted(peer op.Key, group string, from Index) [][]byte {
	const mostBytes = 8 << 10
	chain, isInRoot := h.readers.CredentialsIn(peer, group)
	if len(chain) == 0 || h.IndexOf(chain[len(chain)-1]) < from {
		return nil
	}
	encoded := h.encode(chain)
	if isInRoot && len(slices.Concat(encoded...)) > mostBytes {
		return nil
	}
	return encoded
}

// Expect takes in what a peer's Granted gave for this device.
func (h *History) Expect(credentials []op.Verified) {
	if len(credentials) > 0 {
		h.ledger.Expect(h.readers.GroupsGranted(h.own, credentials))
	}
}

func (h *History) encode(positions []Pos) (encoded [][]byte) {
	for _, p := range positions {
		o, err := h.log.Op(p)
		if err != nil {
			return nil // the log remembers, and fails its next save
		}
		encoded = append(encoded, o.Encode())
	}
	return encoded
}
