package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/opfile"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/transfer"
)

// sleep ends early if life does, and reports whether it has slept its time.
func sleep(life context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-life.Done():
		return false
	}
}

// scrub reads the log slowly, to find decay while peers still have good copies.
func (n *Node) scrub() {
	next := scrubStart(n.shown.Position())
	isPartial := next > 1
	for pause := limit.ScrubGap; sleep(n.life, pause); {
		latest := n.shown.Last()
		if next == 1 { // Once a pass is enough: whatever is cached after this has been read from the disk since.
			latest.Log().Uncache()
		}
		var err error
		if next, err = latest.Log().Scrub(next, limit.ScrubOps); err != nil {
			n.fail(err)
			return
		}
		pause = limit.ScrubGap
		if next > latest.Position() {
			if !isPartial {
				pause = limit.ScrubRest
			}
			next, isPartial = 1, false
		}
	}
}

// scrubStart is where in a log of that length the first pass begins. It is random, so
// that a device which only ever runs briefly does not check just the beginning.
func scrubStart(length replica.Pos) replica.Pos {
	return 1 + rand.N(max(length, 1))/limit.ScrubOps*limit.ScrubOps
}

// A repair follows a cut of the log. The floor knows what the log had, and peers bring back what they have of that.
// The salvage file has the rest, such as this device's writes that had reached nobody. Salvaged operations
// whose parents are still missing are stranded. They stay in the file, and are tried again as the log grows. So are the loose
// records, which lack even the id of a parent.
//
// Only the seeker's goroutine changes it.
type repair struct {
	node *Node
	own  oplog.CutOwn
	// needs is how many bytes the disk must have free before the log can be cut, or zero if it has been.
	needs int64

	// These are as of the last import of the salvage file. The step's lock guards them too.
	isTried  bool
	stranded replica.Stranded
	// strandedOwn is the ids of those that began on this device, the latest first. It may lack some if there are many.
	strandedOwn []op.ID
	isSpoilt    bool // The file is damaged too, and what it has lost may have been the device's own.

	loose   oplog.Loose
	tried   chan struct{} // closed once isTried is set
	trimmed int           // how many operations the file was last cut down to, or -1
	// isEnding is set once all is back. The salvage file may be gone from then on, even if its removal has failed.
	isEnding bool
}

// newRepair returns nil if the log needs none.
func (n *Node) newRepair() (*repair, error) {
	needed, err := replica.NeedsRepair(n.folder)
	damage := n.replica.Log.Damage()
	if err != nil || !needed && damage == nil {
		return nil, err
	}
	r := &repair{node: n, trimmed: -1, tried: make(chan struct{})}
	if damage != nil {
		r.needs = damage.Needs
	}
	if r.needs == 0 {
		r.own = n.replica.Log.CutOwn()
		n.replica.Ledger.Desk().Own().Recall(r.own.Branch)
	}
	return r, nil
}

// awaitFirstTry waits until the salvage file has been tried, and the replica is as ready as that leaves it.
func (r *repair) awaitFirstTry() {
	n := r.node
	select {
	case <-r.tried:
		n.mu.Lock()
		defer n.mu.Unlock()
		n.reviewPeers(time.Now())
	case <-n.life.Done():
	}
}

// awaitRoom is for a disk that is too full for the cut. The replica serves what lies before the
// damage, and starts again once there is room.
func (r *repair) awaitRoom() {
	for pause := seekGap; sleep(r.node.life, pause); pause = min(2*pause, limit.ScrubGap) {
		if oplog.HasRoom(r.node.folder, r.needs) {
			r.node.fail(fmt.Errorf("%w, and the disk now has room for its repair", oplog.ErrDamaged))
		}
	}
}

func (r *repair) importSalvage() error {
	n := r.node
	if r.isEnding {
		return nil
	}
	file, err := replica.OpenSalvage(n.folder)
	if err != nil {
		return err
	}
	defer file.Close()
	ops := transfer.ReadOps(file, opfile.NewSalvageReader)
	defer ops.Close()
	im := n.replica.NewImporter()
	im.Local = r.own.Submitted
	err = ops.Import(n.life, n.db, 0, replica.NewMeter(time.Now, nil), func(c transfer.Chunk) error { return n.importChunk(n.life, im, c) })
	isSpoilt := errors.Is(err, op.ErrMalformed)
	if err != nil && !isSpoilt {
		return err
	}
	if isSpoilt && !r.isSpoilt {
		n.logger.Error("the salvage file is damaged too, and is kept for a person to see", "error", err)
	}
	loose, err := r.importLoose(im)
	n.mu.Lock()
	defer n.mu.Unlock()
	r.loose = loose
	r.stranded, r.isSpoilt = im.Stranded(), isSpoilt
	r.strandedOwn = nil
	for _, o := range slices.Backward(r.stranded.Ops) {
		if o.Author == n.key || slices.Contains(im.Local, o.ID) {
			r.strandedOwn = append(r.strandedOwn, o.ID)
		}
	}
	n.groups.stranded = slices.Concat(r.stranded.Groups, loose.Groups)
	n.reviewLingering()
	return err
}

// importLoose imports the loose records whose parents are known again, and has the files that are then spent removed.
func (r *repair) importLoose(im *replica.Importer) (oplog.Loose, error) {
	n := r.node
	var batch []*op.Op
	var batchBytes, taken int
	flush := func() error {
		c := transfer.Chunk{Checked: replica.Check(batch), Err: io.EOF}
		batch, batchBytes = nil, 0
		return n.importChunk(n.life, im, c)
	}
	loose, err := n.fasten(func(o *op.Op) error {
		batch, batchBytes, taken = append(batch, o), batchBytes+o.Size(), taken+1
		if len(batch) < limit.ImportBatchOps && batchBytes < limit.ImportBatchBytes {
			return nil
		}
		return flush()
	})
	if err == nil && len(batch) > 0 {
		err = flush()
	}
	if err != nil || taken == 0 {
		return loose, err
	}
	_, err = n.fasten(func(*op.Op) error { return nil }) // The count from before the import stands, so that a later round takes whatever is new.
	return loose, err
}

// fasten gives take the operations that can be made of loose records, and that the log lacks.
func (n *Node) fasten(take func(*op.Op) error) (oplog.Loose, error) {
	log := n.replica.Log
	f := oplog.Fastener{Take: take}
	f.Log, _ = locked(n, func() (*oplog.Reader, error) { return log.Snapshot(), nil })
	f.Find = func(prefix string) (op.ID, error) {
		return locked(n, func() (id op.ID, _ error) {
			if found := log.FindPrefix(prefix); len(found) > 0 {
				id = log.ID(found[0])
			}
			return id, log.Err()
		})
	}
	return f.Run(n.folder)
}

// tidy removes the salvage file once all is back, and reports whether it has. Until then
// it cuts the file down to what is stranded, so that trying it again is cheap.
func (r *repair) tidy() (isOver bool, err error) {
	n := r.node
	n.mu.Lock()
	isMissing := n.floor.IsCutAnywhere() || n.floor.HasLostOwn()
	n.mu.Unlock()
	if err := n.floor.save(); err != nil {
		return false, err
	}
	if r.isEnding = r.isEnding || !isMissing && r.stranded.Count+r.loose.Waiting == 0 && !r.isSpoilt; r.isEnding {
		err := oplog.EndRepair(n.folder)
		return err == nil, err
	}
	if s := r.stranded; !r.isSpoilt && len(s.Ops) == s.Count && s.Count != r.trimmed {
		if err := oplog.TrimSalvage(n.folder, n.db(), s.Ops); err != nil {
			return false, err
		}
		r.trimmed = s.Count
	}
	return false, nil
}
