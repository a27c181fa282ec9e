package node

import (
	"crypto/sha256"
	"encoding/json"
	"slices"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// A device that opens a group has had all of it, and every other member becomes whole there through that device. The floor can say so
// only once the grant is saved. So the journal is told beforehand, and a start makes up for a crash between the two saves.

// openingsFact is the name, in the folder's journal, of the JSON of the latest plannedOpenings.
const openingsFact = "openings"

type plannedOpenings struct {
	// Floor is the hash of the floor that was saved at the time. Any later floor makes the plan void.
	Floor [sha256.Size]byte
	// Grants has the operation that opens each group.
	Grants map[string]op.ID
}

// listUnopened must be called only while nothing is staged, since the ledger counts a group as open from when its grant is.
func (k *floorKeeper) listUnopened() {
	k.unopened = slices.DeleteFunc(slices.Clone(k.following.Narrowing), func(group string) bool { return k.IsOpened(group) || k.Holds(group) })
}

// openingsIn finds the groups that this device opens in a batch, if it follows them. Before is what the device followed until then.
func (k *floorKeeper) openingsIn(batch ledger.Batch, before *following) map[string]op.ID {
	opened := map[string]op.ID{}
	for i, a := range batch.Ops {
		grants, isGrant := a.Op.Body.(op.Grants)
		if !isGrant || a.Op.Partition != schema.Root || !k.node.replica.Ledger.IsLocal(batch.From+replica.Pos(i)+1) {
			continue
		}
		for _, g := range grants {
			isNew := before.All && !before.has(g.Scope) && !k.mayHaveLostGroup() || slices.Contains(k.unopened, g.Scope)
			if isNew && g.Scope != schema.EveryScope {
				opened[g.Scope] = a.Op.ID
			}
		}
	}
	return opened
}

// planOpenings records the groups that the staged operations open. It lets go of the step's lock meanwhile.
func (k *floorKeeper) planOpenings() error {
	n := k.node
	grants := k.openingsIn(n.replica.Ledger.Desk().Staged(), n.following.Load())
	if len(grants) == 0 {
		return nil
	}
	journal := n.replica.Log.Journal()
	text, err := json.Marshal(plannedOpenings{sha256.Sum256(journal.Get(floorFact)), grants})
	if err == nil {
		n.saver.Aside(func() { err = journal.Put(openingsFact, text) })
	}
	return err
}

// recallOpenings takes in the openings that the last run has saved after its last floor.
func (k *floorKeeper) recallOpenings() {
	journal := k.node.replica.Log.Journal()
	var plan plannedOpenings
	if json.Unmarshal(journal.Get(openingsFact), &plan) != nil || plan.Floor != sha256.Sum256(journal.Get(floorFact)) {
		return
	}
	for group, grant := range plan.Grants {
		if k.Has(grant) && k.IsOpened(group) && k.IsClear(group) && k.IsClear(schema.Root) {
			k.NoteOpened(group)
		}
	}
}
