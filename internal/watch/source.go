// Package watch tells a reader what has changed in a replica: which operations have become visible,
// which have another status, which of this device's writes have been overwritten, and how two
// answers of a live query differ. It reads the log, and keeps nothing on disk.
package watch

import (
	"context"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// A Source is the running replica that a Cursor follows. The caller releases each snapshot.
type Source interface {
	// Key is this device's key.
	Key() op.Key
	// Life ends when the replica stops.
	Life() context.Context
	// Call runs f with the replica's files open. Every other method is called only within f.
	Call(ctx context.Context, f func(context.Context) error) error
	// Inspect runs f between two saves, when nothing is staged. f must change nothing.
	Inspect(f func(*replica.Replica))
	// Latest is the snapshot that readers get now.
	Latest() *replica.Snapshot
	// Flushed is a snapshot in which rows' histories can be read. It takes a flush.
	Flushed() (*replica.Snapshot, error)
	// Reach waits until a position that has been saved is visible.
	Reach(ctx context.Context, p replica.Pos) error
	// Follow waits, as one of the open streams, for a snapshot that wants accepts.
	Follow(ctx context.Context, wants func(*replica.Snapshot) bool) error
}

// call is Source.Call for an f that has a result.
func call[T any](ctx context.Context, s Source, f func(context.Context) (T, error)) (out T, err error) {
	err = s.Call(ctx, func(ctx context.Context) error {
		out, err = f(ctx)
		return err
	})
	return out, err
}

// inspect is Source.Inspect for an f that has a result.
func inspect[T any](s Source, f func(*replica.Replica) T) (out T) {
	s.Inspect(func(r *replica.Replica) { out = f(r) })
	return out
}

// turningPointsAfter lists the positions after p at which verdicts may have changed.
func turningPointsAfter(s Source, p replica.Pos) []replica.Pos {
	return inspect(s, func(r *replica.Replica) []replica.Pos { return r.Ledger.TurningPoints(p) })
}
