package watch

import (
	"cmp"
	"slices"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// This file has an overwriteWatch read the log again, once operations have been revived or rejudged.

// takeRevived is takeEarlier, with what that finds confirmed. It returns the watch to go on with.
func (w *overwriteWatch) takeRevived(ops []oplog.Pos, tips func() []oplog.Pos) (*overwriteWatch, []overwrite, error) {
	found, err := w.takeEarlier(ops)
	if err != nil || !w.needsConfirming(found) {
		return w, found, err
	}
	again, _, err := w.reread(tips(), w.taken, w.taken, nil)
	if err != nil {
		return w, nil, err
	}
	found, err = again.takeEarlier(ops)
	return again, found, err
}

// latestOwn lists, ascending, as many of this device's operations up to a position as can be watched.
func latestOwn(log *oplog.Reader, tips []oplog.Pos, upto oplog.Pos) (own []oplog.Pos) {
	for _, p := range tips {
		for found := 0; p != 0 && found < limit.WatchedChanges; p = log.Entry(p).Prev {
			if p <= upto {
				own = append(own, p)
				found++
			}
		}
	}
	slices.Sort(own)
	return slices.Compact(own)
}

// reconsider is for when the verdicts have changed on some of the operations up to a position,
// which the watch has taken. A revived write can beat one of this device's, and so can
// one that a cancelled write had hidden. If any of them concerns a watched row, a watched key has several lives, or a cause can leave a watched count out, the log is
// read again from the oldest watched write, by the watch that is returned.
//
// What a revived write beats from earlier in the log stays watched, since another may have beaten it before
// the revival. The caller gives those to takeRevived once it has scanned that far.
func (w *overwriteWatch) reconsider(log *oplog.Reader, view *ledger.View, rejudged []oplog.Pos, tips func() []oplog.Pos, upto oplog.Pos) (*overwriteWatch, []overwrite, error) {
	w.log, w.view = log, view
	concerned, err := w.concernedBy(rejudged)
	if err != nil || len(concerned) == 0 && !w.mayBeCauses(rejudged) && (!w.clashes.mayExist || len(rejudged) == 0) {
		return w, nil, cmp.Or(err, log.Err())
	}
	isRejudged := make(map[oplog.Pos]bool, len(rejudged))
	for _, p := range rejudged {
		isRejudged[p] = true
	}
	again, found, err := w.reread(tips(), upto, upto, func(p oplog.Pos) bool { return isRejudged[p] })
	if err != nil || again == w {
		return w, nil, err
	}
	isOld := func(o overwrite) bool { return !concerned[o.own] && !again.recaused[o] }
	return again, slices.DeleteFunc(found, isOld), nil
}

// reread returns a watch that has read the log up to a position, and what that found.
// It begins with the oldest write that was watched at watchedAt.
func (w *overwriteWatch) reread(tips []oplog.Pos, watchedAt, upto oplog.Pos, isNews func(oplog.Pos) bool) (*overwriteWatch, []overwrite, error) {
	own := latestOwn(w.log, tips, watchedAt)
	if len(own) == 0 {
		return w, nil, w.log.Err()
	}
	again := newOverwriteWatch(w.self, w.anchors, w.inserts)
	again.awareness.forgotten = own[0] - 1
	again.isNews, again.recaused = isNews, map[overwrite]bool{}
	again.earlierRevivals = w.earlierRevivals
	found, err := again.scanPastRevivals(w.log, w.view, own[0], upto)
	if err != nil {
		return w, nil, err
	}
	again.isNews, again.isStale = nil, false
	return again, found, nil
}

// scanPastRevivals is scan, but also takes from the watched writes what earlier revivals have overwritten. The reader has been told of that.
func (w *overwriteWatch) scanPastRevivals(log *oplog.Reader, view *ledger.View, from, to oplog.Pos) (found []overwrite, err error) {
	var revivals []revival
	if w.earlierRevivals != nil {
		if revivals, err = w.earlierRevivals(); err != nil {
			return nil, err
		}
	}
	for _, r := range revivals {
		if r.at < from || r.at > to {
			continue
		}
		before, err := w.scan(log, view, from, r.at)
		if err != nil {
			return nil, err
		}
		if _, err := w.takeEarlier(r.ops); err != nil {
			return nil, err
		}
		found, from = append(found, before...), r.at+1
	}
	rest, err := w.scan(log, view, from, to)
	return append(found, rest...), err
}

// concernedBy finds this device's operations that are among ops, or that write the same row or UNIQUE value as one of ops.
func (w *overwriteWatch) concernedBy(ops []oplog.Pos) (concerned map[oplog.Pos]bool, err error) {
	byKey, byClaim := map[string][]oplog.Pos{}, map[merge.Claim][]oplog.Pos{}
	for _, own := range w.queue {
		byKey[own.key] = append(byKey[own.key], own.stamp.Pos)
		for _, claim := range own.claims {
			byClaim[claim] = append(byClaim[claim], own.stamp.Pos)
		}
	}
	concerned = map[oplog.Pos]bool{}
	note := func(own []oplog.Pos) {
		for _, p := range own {
			concerned[p] = true
		}
	}
	for i := 0; i < len(ops) && err == nil; i++ {
		if w.isOwn(ops[i]) && w.log.Entry(ops[i]).Kind.MayHaveRows() {
			concerned[ops[i]] = true
		}
		err = w.readChanges(ops[i], func(table *schema.Table, raw *op.RawChange, _ merge.Stamp) {
			note(byKey[string(raw.Key)])
			for _, claim := range merge.Claims(table, raw) {
				note(byClaim[claim])
			}
		})
	}
	return concerned, err
}

// takeEarlier returns this device's writes that are overwritten by a live operation among ops which is earlier in the log. A write
// does not follow an operation that was cancelled when the write was made.
func (w *overwriteWatch) takeEarlier(ops []oplog.Pos) (found []overwrite, err error) {
	defer w.clashes.closeFinder()
	for i := 0; i < len(ops) && err == nil; i++ {
		p := ops[i]
		if w.view.Cancelled.Has(p) || w.isOwn(p) {
			continue
		}
		var beaten []oplog.Pos
		err = w.readChanges(p, func(table *schema.Table, raw *op.RawChange, stamp merge.Stamp) {
			beaten = w.appendDispossessed(w.appendOverwritten(beaten, table, raw, stamp), table, raw, stamp)
		})
		slices.Sort(beaten)
		for _, own := range slices.Compact(beaten) {
			if own > p {
				found = append(found, overwrite{own, p})
			}
		}
	}
	return found, cmp.Or(err, w.err)
}
