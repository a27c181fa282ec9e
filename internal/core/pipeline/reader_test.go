package pipeline

import (
	"context"
	"errors"
	"io"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

func signed(t *testing.T, depth int) *op.Op {
	db := op.ID{1}
	v, err := op.NewSigner([32]byte{1}).Sign(op.Draft{DB: db, Seq: 1, Depth: uint32(depth), Uses: []op.GrantRef{{Op: db}}})
	if err != nil {
		t.Fatal(err)
	}
	return v.Op()
}

func TestAReaderKeepsTheOrderAndFindsTheBadSignature(t *testing.T) {
	const count, bad = limit.ImportBatchOps + 700, 1234
	var want []*op.Op
	for i := range count {
		want = append(want, signed(t, i+2))
	}
	want[bad].Sig[40]++
	left := want
	r := NewReader(func() (o *op.Op, _ error) {
		if len(left) == 0 {
			return nil, io.EOF
		}
		o, left = left[0], left[1:]
		return o, nil
	})
	defer r.Close()
	first, firstVerified, firstErr := r.Next(t.Context())
	last, lastVerified, lastErr := r.Next(t.Context())
	if firstErr != nil || !errors.Is(lastErr, io.EOF) || !slices.Equal(slices.Concat(first, last), want) {
		t.Fatalf("got %d operations with %v, and %d with %v", len(first), firstErr, len(last), lastErr)
	}
	for i, v := range slices.Concat(firstVerified, lastVerified) {
		if isGood := v.Op() == want[i]; isGood == (i == bad) {
			t.Errorf("operation %d has the wrong verdict", i)
		}
	}
}

func TestAReaderReadsOnlySoFarAhead(t *testing.T) {
	o, read := signed(t, 2), 0
	r := NewReader(func() (*op.Op, error) {
		read++
		return o, nil
	})
	ctx, cancel := context.WithCancel(t.Context())
	r.Next(ctx)
	r.pipeline.AwaitBuilt()
	cancel()
	ops, _, err := r.Next(ctx)
	r.Close()
	if len(ops) > 0 || !errors.Is(err, context.Canceled) || read > 3*limit.ImportBatchOps {
		t.Errorf("it read %d, and then gave %d with %v", read, len(ops), err)
	}
}
