package tidewatch

import (
	"context"
	"io"
	"sync"

	"tidewatch.example/tidewatch/internal/store/replica"
)

// Holdings says what a replica has: these operations, and so their ancestors.
type Holdings struct {
	Heads []ID  `json:"heads"`
	Tips  []Tip `json:"tips"`
	// Checkpoints are earlier operations, for an exporter that lacks the tips.
	Checkpoints []ID `json:"checkpoints,omitempty"`
	// Key, if set, is the replica's. It is then given only the groups that its grants cover, and nothing beyond its revocation.
	Key *Key `json:"key,omitempty"`
	// Credentials show that the key has a grant, to an exporter that does not follow the group in which that was made.
	Credentials [][]byte `json:"credentials,omitempty"`
}

// A Tip is the last operation on one branch of an author's chain.
type Tip struct {
	Author Key    `json:"author"`
	Seq    uint32 `json:"seq"`
	Op     ID     `json:"op"`
}

// Progress is how far a long job has come.
type Progress struct {
	Ops int64 `json:"ops"` // dealt with so far
	// Fraction runs from 0 to 1. It and SecondsLeft are 0 if the job's size is unknown.
	Fraction    float64 `json:"fraction"`
	SecondsLeft float64 `json:"seconds_left"`
}

// withProgress runs a job on a goroutine, and passes its reports to progress, which may be nil.
// The job holds the node's files, so it never waits for progress: a report that finds no room is dropped.
func withProgress[Report any](ctx context.Context, progress func(Progress), job func(context.Context, func(replica.Progress)) (Report, error)) (report Report, err error) {
	if progress == nil {
		return job(ctx, func(replica.Progress) {})
	}
	reports := make(chan replica.Progress, 1)
	var worker sync.WaitGroup
	defer worker.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel() // This ends the job if progress panics.
	worker.Go(func() {
		defer close(reports)
		report, err = job(ctx, func(p replica.Progress) {
			select {
			case reports <- p:
			default:
			}
		})
	})
	for p := range reports {
		progress(Progress(p))
	}
	return report, err
}

// An ImportReport accounts for every operation in a file.
type ImportReport struct {
	Imported int `json:"imported"`
	Known    int `json:"known"`   // already here
	Refused  int `json:"refused"` // badly signed, invalid, or short of a parent
	// Refusals says why, for the first 1,000.
	Refusals []Refusal `json:"refusals"`
	// Warning says where the file's writer has stated that it lacks operations, if this replica lacks them too.
	Warning string `json:"warning,omitempty"`
	// Values counts the erasable values that were new here. ValuesSkipped counts those that no row here names, or that a quota kept out.
	Values        int `json:"values,omitempty"`
	ValuesSkipped int `json:"values_skipped,omitempty"`
}

// A Refusal says why an operation was not imported.
type Refusal struct {
	Op     ID     `json:"op"`
	Reason string `json:"reason"`
}

// A VerifyReport is the outcome of checking the whole history again.
type VerifyReport struct {
	OK         bool     `json:"ok"`
	Ops        int64    `json:"ops"`
	StateHash  ID       `json:"state_hash"` // what the replica shows
	Recomputed ID       `json:"recomputed"`
	Problems   []string `json:"problems"`
	Values     int      `json:"values,omitempty"` // erasable values that are sound
}

// Holdings sums up what this replica has, for another's Export.
func (db *DB) Holdings() (Holdings, error) {
	h, err := db.node.Load().Holdings()
	return Holdings{h.Heads, mapped(h.Tips, func(t replica.Tip) Tip { return Tip(t) }), h.Checkpoints, h.Key, h.Credentials}, db.wrap(err)
}

// Export writes as a file the operations that a replica with these holdings
// lacks, which for the zero Holdings is all of them. It may add some that the replica has.
// An export of all fails with [ErrCatchingUp] while a damaged log lacks some that it had.
func (db *DB) Export(ctx context.Context, w io.Writer, except Holdings) error {
	tips := mapped(except.Tips, func(t Tip) replica.Tip { return replica.Tip(t) })
	held := replica.Holdings{Heads: except.Heads, Tips: tips, Checkpoints: except.Checkpoints, Key: except.Key, Credentials: except.Credentials}
	return db.wrap(db.node.Load().Export(ctx, w, held))
}

// Import saves the operations in an exported file, checking each like anything
// from a peer. Size is the file's length, or 0 if unknown. Progress may be nil.
// The report holds even with an error: what was saved stays saved.
func (db *DB) Import(ctx context.Context, r io.Reader, size int64, progress func(Progress)) (ImportReport, error) {
	report, err := withProgress(ctx, progress, func(ctx context.Context, tell func(replica.Progress)) (replica.ImportReport, error) {
		return db.node.Load().Import(ctx, r, size, tell)
	})
	refusals := mapped(report.Refusals, func(r replica.Refusal) Refusal { return Refusal(r) })
	return ImportReport{report.Imported, report.Known, report.Refused, refusals, report.Warning, report.Values, report.ValuesSkipped}, db.wrap(err)
}

// Verify checks every signature, hash and rule in the history again, and
// recomputes the state hash from nothing. Progress may be nil.
func (db *DB) Verify(ctx context.Context, progress func(Progress)) (VerifyReport, error) {
	report, err := withProgress(ctx, progress, db.node.Load().Verify)
	return VerifyReport{report.OK, report.Ops, report.StateHash, report.Recomputed, report.Problems, report.Values}, db.wrap(err)
}
