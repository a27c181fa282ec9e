package node

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// keepersFact is the name in the folder's journal of the lists of keepers that peers have left.
const keepersFact = "keepers"

// A peer's list is saved at once, since a device that is restored without it waits for every member. A list changes only when its
// device meets a member for the first time, but a liar's may change at any time. So beyond a burst, the saves are spread out.
const (
	keepersSaveBurst = 16
	keepersSaveGap   = 5 * time.Second
)

// listsAtHub is how many members' lists a hub keeps. Each takes up to 8 KB.
const listsAtHub = 2 * limit.HubLinks

// A registrar signs the device's list of keepers, and keeps its peers' lists: see coverage.Floor.Keepers. The step's lock guards it.
type registrar struct {
	*deposits[wire.KeeperList]
	own wire.KeeperList // the last that was signed
	// revision is the floor's, and generation the ledger's, when own was last brought up to date.
	revision, generation uint64
}

func newRegistrar(n *Node) *registrar {
	return &registrar{deposits: openDeposits(n, keepersFact, listsAtHub, spreadSaves(), wire.ReadKeeperList)}
}

// spreadSaves returns a function that says how long the next save waits.
func spreadSaves() func() time.Duration {
	saves := rate.NewLimiter(rate.Every(keepersSaveGap), keepersSaveBurst)
	return func() time.Duration { return saves.Reserve().Delay() }
}

func (r *registrar) attestation(list wire.KeeperList) op.Attestation {
	return op.Attestation{Purpose: "keepers", DB: r.node.replica.Ledger.DB(), Content: list.AppendKeys(nil)}
}

// Meet asks for another step if the member is new, since the links that this step has flushed already lack the longer list.
func (r *registrar) Meet(member op.Key, credentials []op.Verified) {
	floor := r.node.floor
	before := floor.Revision()
	floor.NoteKeeper(member)
	isNew := floor.Revision() != before
	if isNew {
		floor.saveSoon()
		r.node.inbox.Wake()
	}
	if _, hasGranters := floor.granters.Kept(member); isNew || hasGranters {
		floor.noteGranters(member, credentials)
	}
}

// Own gives nothing until the folder may answer in some group, since its list may be shorter than the one that it would replace.
func (r *registrar) Own() (wire.KeeperList, bool) {
	floor := r.node.floor
	if !floor.IsOpen() && !floor.IsWhole(schema.Root) {
		return wire.KeeperList{}, false
	}
	if r.revision != floor.Revision() || r.generation != floor.generation {
		r.revision, r.generation = floor.Revision(), floor.generation
		if keys := floor.Keepers(); !slices.Equal(keys, r.own.Keys) {
			r.own.Keys = keys
			r.own.Sig = r.node.replica.Signer.Attest(r.attestation(r.own))
		}
	}
	return r.own, len(r.own.Keys) > 0
}

// Keep does not check the signature. Only the member can have sent the list, and only the member is ever shown it.
func (r *registrar) Keep(member op.Key, list wire.KeeperList) {
	if last, _ := r.Kept(member); last.Sig != list.Sig {
		r.put(member, list)
	}
}

// recall gives the floor the lists that peers have handed back, and reports whether there was any. An empty log cannot check them yet.
func (r *registrar) recall() (hasAny bool) {
	n := r.node
	if n.history.Logged() == 0 {
		return false
	}
	for _, list := range n.engine.TakeKeepers() {
		if list.Sig != r.own.Sig && r.attestation(list).IsSignedBy(n.key, list.Sig) {
			n.floor.RecallKeepers(list.Keys)
			hasAny = true
		}
	}
	return hasAny
}
