package tables

import (
	"cmp"
	"context"
	"maps"
	"runtime"
	"slices"

	"github.com/ncruces/go-sqlite3"
	"golang.org/x/sync/errgroup"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/pages"
)

// _tw_suspects lists the keys that may have conflicts or several lives, so that a search for those need not read the others. A key is added
// once it has been hidden, deleted or inserted twice, a foreign key of it has read NULL, or a change has saved its counter back. None is taken out.
const (
	addSuspect  literal = `INSERT OR IGNORE INTO _tw_suspects VALUES (?)`
	getSuspects literal = `SELECT key FROM _tw_suspects WHERE key > ? AND key < ?`
)

var suspectsTable = &ownTable{"_tw_suspects", addSuspect}

func (f *fold) suspect(key string) {
	f.emit(suspectsTable, nil, []op.Value{blobOf(key)})
	f.cleared.touch(key, f.view.Len)
}

// hasPlainPast is merge.Row.HasPlainPast for an outcome's row, if that had one before. It reads no history, and may wrongly say no.
func (f *fold) hasPlainPast(o *outcome, row *merge.Row) bool {
	inserts := min(len(o.stored), 1)
	for n := o.first; n != 0; n = f.edits[n-1].next {
		if f.edits[n-1].verb == op.Insert {
			inserts++
		}
	}
	return inserts == 1 && row.IsFirstUse()
}

// suspectsIn lists a table's suspects.
func (f *fold) suspectsIn(t *table) (keys []string) {
	prefix := string(t.layout.appendKey(nil, nil))
	const beyondAnyValue = "\xff\xff\xff\xff\xff"
	f.db.each(getSuspects, func(row *sqlite3.Stmt) { keys = append(keys, string(row.ColumnRawBlob(0))) }, blobOf(prefix), blobOf(prefix+beyondAnyValue))
	return keys
}

// eachSuspect visits the suspects of a table that exist, in the order of their keys, until visit returns false.
func (f *fold) eachSuspect(t *table, visit func(key string, row *merge.Row) bool) bool {
	for _, key := range f.suspectsIn(t) {
		if row := f.own.decode(f.rows.peek(key)); f.db.err != nil || row.Exists() && !visit(key, row) {
			return false
		}
	}
	return true
}

// barredKeys has, by table, the keys that barred operations write, unless no query shows their groups.
func (f *fold) barredKeys() map[schema.TableID]map[string]bool {
	keys := map[schema.TableID]map[string]bool{}
	f.readEach(slices.Collect(f.view.Barred().All()), func(o *rowsOp) bool {
		for i := range o.rows {
			c := &o.rows[i]
			t := f.catalog.TableByID(o.catalog.TableByNumber(c.Table).ID)
			if t == nil || f.hides(f.tableOf(t), op.ReadValues(nil, c.Key)) {
				continue
			}
			if keys[t.ID] == nil {
				keys[t.ID] = map[string]bool{}
			}
			keys[t.ID][f.keyOfChange(o, c)] = true
		}
		return true
	})
	return keys
}

// conflictingKeys lists, in order, the keys of a table that have conflicts, and those that have barred writes. The source is a fork of state.
// Many suspects are shared out among further forks.
func (s *conflictSource) conflictingKeys(ctx context.Context, state *State, t *table, barred map[string]bool) []string {
	const share, mostForks = 8192, 8
	const entriesPerSuspect = 128 // that can be read in order while one suspect's are looked up
	f := s.fold
	suspects := slices.DeleteFunc(f.suspectsIn(t), func(key string) bool { return barred[key] || state.cleared.has(key, f.position) })
	if s.chains == nil && len(suspects) > int(f.position)/entriesPerSuspect {
		s.chains = newChainIndex(f.log, f.position)
	}
	found := make([][]string, max(1, min(len(suspects)/share, runtime.NumCPU(), mostForks)))
	partOf := func(n int) []string { return suspects[len(suspects)*n/len(found) : len(suspects)*(n+1)/len(found)] }
	var forks errgroup.Group
	for n := 1; n < len(found); n++ {
		forks.Go(func() error {
			return onFork(ctx, state, f.log, func(fork *fold, _ *pages.Conn) {
				source := newConflictSource(fork)
				source.chains = s.chains
				found[n] = source.conflictingAmong(ctx, fork.tableOf(t.Table), partOf(n), state.cleared)
			})
		})
	}
	defer forks.Wait() // The fold's guard ends this call at an error.
	found[0] = s.conflictingAmong(ctx, t, partOf(0), state.cleared)
	f.db.ok(forks.Wait())
	keys := slices.AppendSeq(slices.Concat(found...), maps.Keys(barred))
	slices.Sort(keys)
	return keys
}

// conflictingAmong lists those of some suspects that have conflicts, and clears those that have been removed on purpose.
func (s *conflictSource) conflictingAmong(ctx context.Context, t *table, suspects []string, cleared *clearedKeys) (keys []string) {
	const batch = 1 << 15 // so that some keys are cleared, however many there are to sort
	f, sole := s.fold, soleRemovals{source: s, table: t}
	for some := range slices.Chunk(suspects, batch) {
		for _, suspect := range s.byFirstInsert(t, some) {
			if !f.db.ok(ctx.Err()) {
				return nil
			}
			if suspect.state != nil {
				s.lastKey, s.lastState = suspect.key, suspect.state
			}
			if grounds := sole.groundsOf(suspect.key); grounds != nil {
				cleared.add(grounds, f.position)
				s.trim()
				continue
			}
			row := s.rowWith(t, suspect.key)
			var restsOn []string
			for table, primary := range s.scan.GroundsOfRemoval(row, mostKeysCleared-1) {
				restsOn = append(restsOn, string(f.layoutFor(table).appendKey(nil, primary)))
			}
			if len(restsOn) > 0 && f.db.ok(f.log.Err()) {
				partition, _ := t.PartitionOf(row.Key)
				cleared.add(append(restsOn, partition), f.position)
			} else if len(s.scan.In(row, anyWrite)) > 0 {
				keys = append(keys, suspect.key)
			}
			s.trim()
		}
	}
	return keys
}

// A readSuspect is a key with its merge state, unless that is large, and the position of an early write, which is usually its insert.
type readSuspect struct {
	key   string
	state []byte
	first Pos
}

// byFirstInsert sorts those of some keys that may have conflicts, so that a large operation is decoded once for all its rows.
// The latest come first, since a remover who has seen a write has seen all that come before it in its chain.
func (s *conflictSource) byFirstInsert(t *table, keys []string) []readSuspect {
	const keptBytes = 256
	f, suspects := s.fold, make([]readSuspect, 0, len(keys))
	for _, key := range keys {
		if f.following.Limited && f.hides(t, decodeKey(nil, []byte(key))) {
			continue
		}
		s.lastKey, s.lastState = key, f.rows.copyOf(key)
		shows, first := merge.Glance(s.lastState)
		if shows && !s.isSuspect(key, s.rowAt(key)) {
			continue
		}
		suspect := readSuspect{key: key, first: first}
		if len(s.lastState) <= keptBytes {
			suspect.state = s.lastState
		}
		suspects = append(suspects, suspect)
	}
	slices.SortStableFunc(suspects, func(a, b readSuspect) int { return cmp.Compare(b.first, a.first) })
	return suspects
}
