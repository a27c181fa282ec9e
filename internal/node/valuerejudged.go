package node

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/value"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/values"
)

// Rejudged implements values.Host. If the log no longer has the prefix, any verdict may have changed unseen, so it lists all the values.
func (v *valueHost) Rejudged(ctx context.Context, since values.Prefix, byGroup map[string][]value.Handle) (rejudged []value.Handle, now values.Prefix, err error) {
	rejudged, err = call(ctx, v.node, func(ctx context.Context) ([]value.Handle, error) {
		last := v.node.shown.Last()
		now = prefixOf(last, last.Position())
		length, waiting := replica.Pos(since.Length), slices.Concat(slices.Collect(maps.Values(byGroup))...)
		if length == 0 || len(waiting) == 0 {
			return nil, last.Log().Err()
		}
		if length > last.Position() || since.Digest != nil && !bytes.Equal(since.Digest, prefixOf(last, length).Digest) {
			return waiting, last.Log().Err()
		}
		flipped, err := v.flippedSince(ctx, length)
		if err != nil || flipped.Len() == 0 {
			return nil, cmp.Or(err, last.Log().Err())
		}
		s, err := v.node.projector.WithMergeState(ctx)
		if err != nil {
			return nil, err
		}
		defer s.Release()
		if err := v.catchUp(ctx, s); err != nil {
			return nil, err
		}
		return v.mentions.BorneOn(ctx, s, byGroup, flipped)
	})
	return rejudged, now, err
}

func prefixOf(s *replica.Snapshot, length replica.Pos) values.Prefix {
	digest := s.Log().Digest(length)
	return values.Prefix{Length: uint32(length), Digest: digest[:]}
}

// flippedSince gives the operations that have had another verdict than their present one, at any time since the log had a length.
func (v *valueHost) flippedSince(ctx context.Context, length replica.Pos) (flipped bitmap.Set, err error) {
	var points []replica.Pos
	var now bitmap.Set
	inspect := watched{v.node}.Inspect
	inspect(func(r *replica.Replica) { points, now = r.Ledger.TurningPoints(length), r.Ledger.View().Cancelled })
	for _, point := range points {
		var past *ledger.Past
		inspect(func(r *replica.Replica) { past, err = r.Ledger.PrefixView(point - 1) })
		if err != nil {
			return flipped, err
		}
		before, err := past.View(ctx)
		if err != nil {
			return flipped, err
		}
		var differing []replica.Pos
		for p := range before.Cancelled.Minus(now).Union(now.Minus(before.Cancelled)).All() {
			if p < point {
				differing = append(differing, p)
			}
		}
		flipped = flipped.With(differing, nil)
	}
	return flipped, nil
}
