package node

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/coverage/receipt"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// FindOp returns the one operation whose id starts with prefix. A whole id need
// not be here.
func (n *Node) FindOp(prefix string) (op.ID, error) {
	return find(n, "operation", prefix, func(prefix string) (ids []op.ID) {
		for _, p := range n.replica.Log.FindPrefix(prefix) {
			ids = append(ids, n.replica.Log.ID(p))
		}
		return ids
	})
}

// FindKey is FindOp for the keys of members, former members and peers.
func (n *Node) FindKey(prefix string) (op.Key, error) {
	return find(n, "key", prefix, func(prefix string) []op.Key {
		l := n.replica.Ledger
		founders, _ := l.Founders()
		keys := slices.AppendSeq(append([]op.Key{n.key}, founders...), l.Roster().Authority().Holders())
		if catalog := l.Catalog(); catalog != nil {
			keys = append(keys, catalog.Founders().Retired...)
		}
		for _, link := range n.links {
			keys = append(keys, link.Peer())
		}
		keys = slices.DeleteFunc(keys, func(k op.Key) bool { return !strings.HasPrefix(k.String(), prefix) })
		slices.SortFunc(keys, op.Key.Compare)
		return slices.Compact(keys)
	})
}

// find calls search under the step's lock.
func find[T ~[32]byte](n *Node, what, prefix string, search func(prefix string) []T) (found T, err error) {
	prefix = strings.ToLower(prefix)
	if len(prefix) == 2*len(found) {
		if id, err := op.ParseID(prefix); err == nil {
			return T(id), nil
		}
	}
	if prefix == "" || len(prefix) > 2*len(found) || strings.Trim(prefix, "0123456789abcdef") != "" {
		return found, fmt.Errorf("%w: %.80q does not name any %s: give 64 hex digits, or the first few", replica.ErrBadRequest, prefix, what)
	}
	return call(context.Background(), n, func(context.Context) (T, error) {
		matches, err := locked(n, func() ([]T, error) { return search(prefix), n.replica.Log.Err() })
		switch {
		case err != nil:
			return found, err
		case len(matches) == 0:
			return found, n.absent(fmt.Errorf("%w: no %s here starts with %s", replica.ErrNotFound, what, prefix))
		case len(matches) > 1:
			return found, fmt.Errorf("%w: more than one %s starts with %s; give more digits", replica.ErrBadRequest, what, prefix)
		}
		return matches[0], nil
	})
}

// absent keeps a replica that is catching up from denying what it may have saved.
func (n *Node) absent(notFound error) error {
	if err := n.CatchingUp(); err != nil {
		return err
	}
	return notFound
}

// Explain explains an operation. An old or damaged folder may have lost what changed the verdict, and so refuses.
func (n *Node) Explain(ctx context.Context, id op.ID) (apitype.Explanation, error) {
	if err := CheckToken(ctx, n); err != nil {
		return apitype.Explanation{}, err
	}
	if s := n.readiness.get(); s.waitsForWhatItHad() && n.life.Err() == nil {
		return apitype.Explanation{}, s.explain(s.refusal)
	}
	return ExplainStale(ctx, n, id)
}

// ExplainStale is Explain by whatever the replica holds.
func ExplainStale(ctx context.Context, n *Node, id op.ID) (apitype.Explanation, error) {
	return call(receipt.WithoutCheck(ctx), n, func(ctx context.Context) (e apitype.Explanation, err error) {
		var saved replica.Pos
		var isJoining bool
		e, err = locked(n, func() (e apitype.Explanation, err error) {
			p := n.replica.Log.Find(id)
			if err := n.replica.Log.Err(); err != nil {
				return e, err
			}
			if p == 0 {
				return e, n.absent(fmt.Errorf("%w: the operation %s has not reached this replica", replica.ErrNotFound, id))
			}
			saved, isJoining = n.replica.Log.Len(), n.isJoiningBy(id)
			e, err = n.replica.Explain(p)
			e.AckedBy = n.ackedBy(p)
			return e, err
		})
		switch {
		case err != nil:
		case e.Position > int64(n.shown.Position()) || isJoining:
			e.Status, e.Reason = apitype.Waiting, ""
		default: // no verdict is told before the tables show it
			err = n.shown.Reach(ctx, saved)
		}
		return e, err
	})
}

// ackedBy lists the peers that have said that they saved the operation at p.
func (n *Node) ackedBy(p replica.Pos) []op.Key {
	n.noteAcks(time.Now(), n.engine.Peers())
	keys := append([]op.Key{}, n.peers.acks.peers(n.history.IndexOf(p))...)
	slices.SortFunc(keys, op.Key.Compare)
	return slices.Compact(keys)
}

// Log lists operations.
func (n *Node) Log(ctx context.Context, f apitype.LogFilter) (apitype.LogPage, error) {
	return reading(ctx, n, func(ctx context.Context, s *replica.Snapshot) (apitype.LogPage, error) { return s.List(ctx, f) })
}

// History lists the writes to a row.
func (n *Node) History(ctx context.Context, table string, key []op.Value) ([]apitype.RowWrite, error) {
	return ready(ctx, n, nil, func(ctx context.Context) ([]apitype.RowWrite, error) {
		latest, err := n.projector.WithMergeState(ctx)
		if err != nil {
			return nil, err
		}
		defer latest.Release()
		return latest.History(ctx, table, key)
	})
}
