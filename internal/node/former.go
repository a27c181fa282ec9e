package node

import (
	"errors"
	"io/fs"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// This file derives the floor of a folder that was last used by a build without one. The former records stay until the floor is saved.

const formerFile = "catching-up.json"

// formerState is the content of formerFile.
type formerState struct {
	Restored, Filling  bool
	Vouched, Unfetched []string
	Fill               struct {
		Final, Provisional struct {
			Whole wire.Scope
			Begun []string
		}
		IsFirstJoin   bool `json:"first_join"`
		Imported, Met wire.Scope
		Old           []string
	}
}

// formerPeers is what peersFile had of completeness.
type formerPeers struct {
	Proofs map[op.Key]struct {
		Op        op.ID
		Partition string
	}
	Dropped, Unfetched []string
	OwnDropped         map[string]uint32               `json:"own_dropped"`
	DroppedHeads       map[string][]struct{ ID op.ID } `json:"dropped_heads"`
}

func (k *floorKeeper) derive(r *repair) {
	n := k.node
	var s formerState
	switch err := disk.ReadJSON(n.folder, formerFile, &s); {
	case errors.Is(err, fs.ErrNotExist): // Only a founder's folder had no such file.
		s.Fill.Final.Whole = wire.Everything
	case err != nil:
		n.logger.Warn("cannot read whether the folder is complete; waiting for a peer", "error", err)
		s = formerState{Filling: true}
	}
	var peers formerPeers
	arePeersLost := disk.ReadJSON(n.folder, peersFile, &peers) != nil
	k.Floor = coverage.Derive(k, k.former(s, peers))

	ownTips, err := replica.SetAsideTips(n.folder, n.key)
	if err != nil {
		n.logger.Warn("cannot read what a drop has set aside", "error", err)
	}
	for group, tip := range ownTips {
		if arePeersLost || peers.OwnDropped[group] > 0 {
			k.NoteDropped([]coverage.Had{{Partition: group, ID: tip.Op, IsOwn: true}})
		}
	}
	for group, heads := range peers.DroppedHeads {
		for _, head := range heads {
			k.NoteDropped([]coverage.Had{{Partition: group, ID: head.ID}})
		}
	}
	if r != nil && r.needs == 0 && len(n.replica.Log.Journal().Missing()) == 0 {
		k.deriveCut()
	}
	for member, write := range peers.Proofs {
		k.Prove(member, write.Partition, write.Op)
	}
	k.afterFirstSave = append(k.afterFirstSave, func() error { return n.folder.Remove(formerFile) })
}

func (k *floorKeeper) former(s formerState, peers formerPeers) coverage.Former {
	l, fill := k.node.replica.Ledger, s.Fill
	f := coverage.Former{
		Left:      slices.Concat(s.Unfetched, peers.Unfetched, peers.Dropped, fill.Old),
		IsWaiting: s.Restored || s.Filling, IsOld: s.Restored || s.Filling && !fill.IsFirstJoin, Vouched: s.Vouched,
	}
	if s.Filling && len(s.Vouched) == 0 {
		f.Unfinished = append(f.Unfinished, schema.Root)
	} else {
		f.Filled = append(f.Filled, schema.Root)
	}
	if k.node.replica.Log.Len() == 0 || !l.Partitioned() {
		return f
	}
	groups := l.Groups()
	openedByOthers := wire.Scope{Groups: l.OpenedByOthers(groups)}
	for _, group := range groups {
		_, hasWritten := l.Log().AuthorIn(k.node.key, group)
		isMet := fill.Met.Has(group) || k.Holds(group) && !hasWritten
		hasHad := fill.Final.Whole.Has(group) || fill.Imported.Has(group)
		isBegun := slices.Contains(fill.Final.Begun, group) || slices.Contains(fill.Provisional.Begun, group)
		isUnmet := (fill.Final.Whole.All || fill.Imported.All) && !isMet && openedByOthers.Has(group)
		switch {
		case isBegun && k.Holds(group):
			f.Unfinished = append(f.Unfinished, group)
		case hasHad && !isUnmet || isMet && k.Holds(group):
			f.Filled = append(f.Filled, group)
		}
	}
	return f
}

// deriveCut takes in a repair that the former build had begun. Its record does not say which operation was in which partition.
func (k *floorKeeper) deriveCut() {
	loss, isKnown := oplog.ReadEarlierLoss(k.node.folder)
	if loss.Mended && !loss.IsPutOff {
		return
	}
	var had []coverage.Had
	for _, partition := range append([]string{schema.Root}, loss.Groups...) {
		for _, id := range slices.Concat(loss.Own, loss.Others) {
			had = append(had, coverage.Had{Partition: partition, ID: id, IsOwn: slices.Contains(loss.Own, id)})
		}
		if !isKnown || len(loss.Prefixes) > 0 {
			k.NoteUnfinished(partition)
		}
	}
	k.NoteCut(had)
}
