package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/pipeline"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// A Checked is a batch of operations whose signatures have been checked.
type Checked struct {
	ops      []*op.Op
	verified []op.Verified // zero for each operation with a bad signature
}

// CheckAncestors checks those of some full forms, children first, to which hashes lead
// from the wanted ids. Whoever sent them can so add nothing of its own.
func CheckAncestors(wanted []op.ID, fullForms [][]byte) Checked {
	isWanted := map[op.ID]bool{}
	for _, id := range wanted {
		isWanted[id] = true
	}
	var ops []*op.Op
	for _, encoded := range fullForms {
		o, err := op.Parse(encoded)
		if err != nil || !isWanted[o.ID] {
			continue
		}
		delete(isWanted, o.ID)
		ops = append(ops, o)
		for _, parent := range o.Parents {
			isWanted[parent] = true
		}
	}
	slices.Reverse(ops)
	return Check(ops)
}

// Check checks the signatures of some operations.
func Check(ops []*op.Op) Checked { return Checked{ops, op.VerifyAll(ops)} }

// Len is the number of operations.
func (c Checked) Len() int { return len(c.ops) }

// SignedBy lists the batch's well-signed operations that a key has signed alone.
func (c Checked) SignedBy(k op.Key) []*op.Op {
	return slices.DeleteFunc(c.WellSigned(), func(o *op.Op) bool { return o.Author != k || len(o.Cosigs) > 0 })
}

// AddPartitions adds those of the batch's operations to a set.
func (c Checked) AddPartitions(set map[string]bool) {
	for _, o := range c.ops {
		set[o.Partition] = true
	}
}

// WellSigned is those of the batch's operations whose signatures verify.
func (c Checked) WellSigned() (ops []*op.Op) {
	for _, v := range c.verified {
		if o := v.Op(); o != nil {
			ops = append(ops, o)
		}
	}
	return ops
}

// Founds is the id of the batch's first genesis, or zero.
func (c Checked) Founds() op.ID {
	for _, o := range c.ops {
		if o.Body.Kind() == op.KindGenesis {
			return o.ID
		}
	}
	return op.ID{}
}

// ReadChecked takes the next batch. It needs no replica. The batch is good even with an error, such as io.EOF.
func ReadChecked(ctx context.Context, from *pipeline.Reader) (c Checked, err error) {
	c.ops, c.verified, err = from.Next(ctx)
	return c, err
}

// An Importer stages operations that come in any order. One that comes before a
// parent waits for it, within a bound on memory.
//
// It takes every valid operation, whatever the device follows. The file may be the device's own
// backup or salvage, and a grant that was made in a group comes after that group's history.
type Importer struct {
	// IsWanted, unless it is nil, chooses the operations to take. It is asked once an operation's parents are in the log.
	IsWanted func(*op.Op) bool
	// Postpone, if set, is asked before an operation is staged. If it
	// says yes, Stage returns, and the rest of the batch is left for Resume.
	// It is not asked about that operation again.
	Postpone func(ledger.Valid) bool

	// Local has the operations that began on this device under another key, if the file is its salvage.
	Local []op.ID

	// MayBeBackup says that the file is one that the device's user has given it.
	MayBeBackup bool

	replica   *Replica
	report    apitype.ImportReport
	staged    int
	postponed op.ID         // the last operation that was
	batch     []op.Verified // what is left of it
	ready     []op.Verified // the last of these is next, and all come before the batch

	waiting      map[op.ID][]op.Verified // by a missing parent
	waitingBytes int
	overflow     Stranded // those that found no room to wait
}

// Stranded describes the operations of an import that lack a parent.
type Stranded struct {
	Count  int
	Own    int      // how many of them began on this device
	Groups []string // the groups that they are in
	// Missing has a parent of each that is not stranded itself.
	Missing []op.ID
	// Ops has them, parents first. It lacks some if there were too many to keep in memory.
	Ops []*op.Op
}

func (im *Importer) count(s *Stranded, o *op.Op) {
	s.Count++
	if o.Author == im.replica.Signer.Key() || slices.Contains(im.Local, o.ID) {
		s.Own++
	}
	if o.Partition != "" && !slices.Contains(s.Groups, o.Partition) {
		s.Groups = append(s.Groups, o.Partition)
	}
}

// Stranded says what is waiting, or has been refused for want of room to wait. It must come before Finish.
func (im *Importer) Stranded() Stranded {
	s, isWaiting := im.overflow, map[op.ID]bool{}
	s.Groups = slices.Clone(s.Groups)
	for _, children := range im.waiting {
		for _, v := range children {
			if o := v.Op(); !isWaiting[o.ID] {
				isWaiting[o.ID] = true
				s.Ops = append(s.Ops, o)
				im.count(&s, o)
			}
		}
	}
	slices.SortFunc(s.Ops, func(a, b *op.Op) int { return cmp.Or(cmp.Compare(a.Depth, b.Depth), a.ID.Compare(b.ID)) })
	s.Missing = slices.DeleteFunc(slices.SortedFunc(maps.Keys(im.waiting), op.ID.Compare), func(id op.ID) bool { return isWaiting[id] })
	return s
}

// IsCrowded reports whether more than half of the room for waiting operations is taken.
func (im *Importer) IsCrowded() bool { return im.waitingBytes > limit.ImportWaitingBytes/2 }

// NewImporter begins an import.
func (r *Replica) NewImporter() *Importer {
	return &Importer{replica: r, report: apitype.ImportReport{Refusals: []apitype.Refusal{}}, waiting: map[op.ID][]op.Verified{}}
}

// Stage stages what it can of a batch, and what was waiting for that. An error
// is a failure to read the log. Call Saved once Commit has succeeded.
func (im *Importer) Stage(c Checked) error {
	im.batch = c.verified
	for i, v := range im.batch {
		if v.Op() == nil {
			im.refuse(c.ops[i].ID, op.ErrSignature.Error())
		}
	}
	return im.Resume()
}

// MayNeed reports whether an operation may have to be in the log before a batch is staged: the
// batch may repeat it, fork its chain, descend from it, or make the ledger make it, if it is a proof.
func (im *Importer) MayNeed(c Checked, o *op.Op) bool {
	concerns := func(other *op.Op) bool {
		return other.Author == o.Author || o.Accuses(other) || slices.Contains(other.Parents, o.ID)
	}
	return im.waitingBytes > 0 || im.Postponed() || slices.ContainsFunc(c.ops, concerns)
}

// HasRefused reports whether any operation has been refused.
func (im *Importer) HasRefused() bool { return len(im.report.Refusals) > 0 }

// Postponed reports whether some of the batch is left.
func (im *Importer) Postponed() bool { return len(im.ready) > 0 }

// Resume is Stage for what is left of the batch.
func (im *Importer) Resume() error {
	for im.staged = 0; len(im.ready)+len(im.batch) > 0; {
		if len(im.ready) == 0 {
			if v := im.batch[0]; v.Op() != nil {
				im.ready = append(im.ready, v)
			}
			im.batch = im.batch[1:]
			continue
		}
		last := len(im.ready) - 1
		woken, err := im.stage(im.ready[last])
		if errors.Is(err, errPostponed) {
			return nil
		} else if err != nil {
			return err
		}
		im.ready = append(im.ready[:last], woken...)
	}
	return nil
}

var errPostponed = errors.New("postponed")

// Saved counts what the last Stage or Resume staged as imported.
func (im *Importer) Saved() { im.report.Imported += im.staged }

// stage deals with one operation, and returns those that were waiting for it.
func (im *Importer) stage(v op.Verified) ([]op.Verified, error) {
	l, o := im.replica.Ledger, v.Op()
	if im.holds(o) {
		im.report.Known++
		return im.wake(o.ID), nil
	}
	parents, missing := l.Resolve(o)
	if len(missing) > 0 {
		im.wait(v, missing[0])
		return nil, l.Log().Err()
	}
	if im.IsWanted != nil && !im.IsWanted(o) {
		im.refuse(o.ID, "it is cancelled, or of a group that is not followed")
		return nil, l.Log().Err()
	}
	valid, err := l.CheckFully(v, parents)
	if errors.Is(err, ledger.ErrInvalid) {
		im.refuse(o.ID, err.Error())
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if im.Postpone != nil && o.ID != im.postponed && im.Postpone(valid) {
		im.postponed = o.ID
		return nil, errPostponed
	}
	switch {
	case slices.Contains(im.Local, o.ID):
		l.AppendLocal(valid)
	case im.MayBeBackup && o.Author == im.replica.Signer.Key():
		l.Desk().Own().AppendFromBackup(valid)
	default:
		l.Append(valid)
	}
	im.staged++
	return im.wake(o.ID), nil
}

// holds tries the operation's name first, which is far cheaper than its id.
func (im *Importer) holds(o *op.Op) bool {
	log := im.replica.Log
	a, known := log.AuthorIn(o.Author, o.Partition)
	return known && o.Seq <= log.Top(a) && (log.ID(log.At(a, o.Seq)) == o.ID || log.Find(o.ID) != 0)
}

// footprint is roughly the memory that a parsed operation takes.
func footprint(o *op.Op) int { return o.Size() + 3*len(o.Rest()) + 512 }

func (im *Importer) wait(v op.Verified, parent op.ID) {
	if o := v.Op(); im.waitingBytes+footprint(o) > limit.ImportWaitingBytes {
		im.count(&im.overflow, o)
		im.refuse(o.ID, fmt.Sprintf("its parent %s has not come yet, and too much is waiting; import the file again", parent.Short()))
	} else {
		im.waiting[parent] = append(im.waiting[parent], v)
		im.waitingBytes += footprint(o)
	}
}

func (im *Importer) wake(parent op.ID) []op.Verified {
	woken := im.waiting[parent]
	delete(im.waiting, parent)
	for _, v := range woken {
		im.waitingBytes -= footprint(v.Op())
	}
	return woken
}

func (im *Importer) refuse(id op.ID, reason string) {
	im.report.Refused++
	if len(im.report.Refusals) < limit.Listed {
		im.report.Refusals = append(im.report.Refusals, apitype.Refusal{Op: id, Reason: reason})
	}
}

// Finish refuses what is still waiting.
func (im *Importer) Finish() apitype.ImportReport {
	for _, parent := range slices.SortedFunc(maps.Keys(im.waiting), op.ID.Compare) {
		for _, v := range im.wake(parent) {
			im.refuse(v.Op().ID, fmt.Sprintf("its parent %s is missing or was refused", parent.Short()))
		}
	}
	return im.report
}

// NeedsRepair reports whether the log was cut at damage, and may still lack
// operations that it had.
func NeedsRepair(folder disk.FS) (bool, error) { return disk.Exists(folder, oplog.SalvageFile) }

// OpenSalvage opens the export file of what was rescued from a damaged log.
func OpenSalvage(folder disk.FS) (io.ReadCloser, error) {
	f, err := folder.Open(oplog.SalvageFile)
	if err != nil {
		return nil, err
	}
	sectors, err := disk.NewSectorReader(f)
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return struct {
		io.Reader
		io.Closer
	}{sectors, f}, nil
}
