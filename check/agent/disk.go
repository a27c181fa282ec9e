package agent

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/check/record"
	"tidewatch.example/tidewatch/check/wire"
)

// Holdings is what the stopped replica's folder holds by itself.
func (a *Agent) Holdings() ([]*wire.Op, error) {
	ops, _, err := a.readDisk()
	return ops, err
}

func (a *Agent) readDisk() (ops []*wire.Op, missesOwnWrite bool, err error) {
	file, missesOwnWrite, err := a.Folder.ExportCopy(a.filling.Load())
	if err != nil && strings.Contains(err.Error(), "does not hold the database yet") {
		return nil, false, nil // An emptied folder holds nothing until the genesis has come. The judge decides whether it should have held more.
	}
	if err != nil {
		return nil, false, err
	}
	ops, err = wire.Import(file)
	return ops, missesOwnWrite, err
}

// inspect records what the stopped replica's folder holds, before any peer can
// add to it. It also copies into the record the operations that no other agent
// answers for. The replicas' own signatures are checked only if thorough, as
// there are many.
func (a *Agent) inspect(thorough bool) {
	event := record.Event{Kind: record.Disk, Epoch: a.epoch, Begin: a.Record.Now()}
	ops, missesOwnWrite, err := a.readDisk()
	event.Refused = missesOwnWrite
	if err != nil {
		// The copy is for whoever looks into the failure.
		err = errors.Join(err, a.Folder.CopyTo(filepath.Join(a.Out, fmt.Sprintf("folder-%.0f", a.Clock().Seconds()))))
		a.Record.Add(record.Event{Kind: record.Died, Epoch: a.epoch, Detail: "the folder cannot be exported: " + err.Error()})
		return
	}
	isHead := map[wire.ID]bool{}
	for _, op := range ops {
		id := op.ID()
		author := a.World.Replica(op.Author)
		for _, parent := range op.Parents {
			if _, held := isHead[parent]; !held {
				event.Detail = fmt.Sprintf("%s is stored before its parent %s, or without it", id, parent)
			}
			isHead[parent] = false
		}
		isHead[id] = true
		fresh := !a.archived[id] && (author < 0 || author == a.Index)
		mustCheck := thorough || fresh && author < 0
		if mustCheck && !(op.WellSigned() && a.rightSigners(op)) {
			event.Detail = fmt.Sprintf("%s is stored without the signatures that it needs", id)
		}
		if fresh {
			a.archived[id] = true
			a.Record.Add(record.Event{Kind: record.Op, Bytes: op.Bytes()})
		}
	}
	a.diskHeads = nil
	for id, head := range isHead {
		if head {
			a.diskHeads = append(a.diskHeads, id)
			event.Heads = append(event.Heads, record.Short(id.String()))
		}
	}
	event.Count = len(isHead)
	a.Record.Add(event)
}

// rightSigners applies the protocol's rule on co-signatures.
func (a *Agent) rightSigners(op *wire.Op) bool {
	if !slices.Contains(op.Uses, wire.Ref{Op: a.World.DB}) || op.ID() == a.World.Raise {
		return len(op.CoSignatures) == 0
	}
	genesis := a.World.Founding[0]
	founders := map[wire.ID]bool{}
	if slices.Contains(genesis.Founders, op.Author) {
		founders[op.Author] = true
	}
	for _, co := range op.CoSignatures {
		if !slices.Contains(genesis.Founders, co.Key) {
			return false
		}
		founders[co.Key] = true
	}
	return uint64(len(founders)) >= genesis.Threshold
}
