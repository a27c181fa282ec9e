package pipeline

import (
	"context"
	"sync/atomic"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A Reader takes operations from a source, such as a file or a log, through a Pipeline.
type Reader struct {
	pipeline Pipeline
	ahead    []*reading // oldest first
	isClosed atomic.Bool

	// These belong to the batch that is being built.
	source func() (*op.Op, error)
	ended  error
}

// A reading is a batch, and the error with which the source had ended once it was built.
type reading struct {
	*Batch
	ended error
}

// batchesPerResult is how many batches make one result of Next. A Reader keeps twice as many in its Pipeline.
const batchesPerResult = 8

// NewReader reads from source until that returns an error. It calls source on other goroutines,
// one call at a time. The caller must Close the Reader.
func NewReader(source func() (*op.Op, error)) *Reader {
	return &Reader{pipeline: Pipeline{Verify: op.VerifyAll}, source: source}
}

// Next returns about limit.ImportBatchOps operations or limit.ImportBatchBytes, as Batch.Wait does.
// The last operations come with the source's error. If ctx ends, Next returns only the error of ctx.
func (r *Reader) Next(ctx context.Context) (ops []*op.Op, verified []op.Verified, err error) {
	for taken := 0; taken < batchesPerResult && err == nil; taken++ {
		for len(r.ahead) < 2*batchesPerResult {
			r.start()
		}
		oldest := r.ahead[0]
		select {
		case <-oldest.done:
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			return nil, nil, ctx.Err()
		}
		r.ahead[0], r.ahead = nil, r.ahead[1:]
		ops, verified, err = append(ops, oldest.ops...), append(verified, oldest.verified...), oldest.ended
	}
	return ops, verified, err
}

func (r *Reader) start() {
	const mostOps, mostBytes = limit.ImportBatchOps / batchesPerResult, limit.ImportBatchBytes / batchesPerResult
	next := new(reading)
	next.Batch = r.pipeline.Start(func() (ops []*op.Op) {
		for bytes := 0; r.ended == nil && len(ops) < mostOps && bytes < mostBytes && !r.isClosed.Load(); {
			var o *op.Op
			if o, r.ended = r.source(); r.ended == nil {
				ops, bytes = append(ops, o), bytes+o.Size()
			}
		}
		next.ended = r.ended
		return ops
	})
	r.ahead = append(r.ahead, next)
}

// Close waits for the batches that have been started, and so for any call of the source that is in progress.
func (r *Reader) Close() {
	r.isClosed.Store(true)
	for _, b := range r.ahead {
		b.Wait()
	}
}
