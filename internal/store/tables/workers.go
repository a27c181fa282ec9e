package tables

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"tidewatch.example/tidewatch/internal/store/lsm"
	"tidewatch.example/tidewatch/internal/store/pages"
)

// A workerPool merges the rows of a large step on other cores, which leaves the
// fold's goroutine only the writing. Outcomes are committed in the same order as
// without it, so it changes no result.
//
// Its workers read merge state from a snapshot taken before the step. That is
// right for every row that is not cached, and that the cache has not dropped since.
type workerPool struct {
	snapshot *pages.Snapshot // nil if there are no workers
	index    lsm.Index       // of the states in the snapshot
	rows     *rowCache
	workers  []worker
	outcomes []outcome
}

type worker struct {
	conn *pages.Conn
	*merger
}

const (
	poolSize  = 5
	roundRows = 4096 // rows between chances to trim the cache
	blockRows = 32   // rows that a worker takes at a time
)

// ready takes over a reference to the writer's present state. It costs nothing
// unless the step turns out to be large.
func (p *workerPool) ready(snapshot *pages.Snapshot, rows *rowCache) {
	p.stop()
	p.snapshot, p.index, p.rows = snapshot, rows.tree.Index(), rows
	rows.notesDrops = true
}

func (p *workerPool) stop() {
	for _, m := range p.workers {
		if m.conn != nil {
			_ = m.conn.Close() // it has only read
		}
	}
	if p.snapshot != nil {
		p.snapshot.Release()
		p.rows.notesDrops, p.rows.dropped = false, nil
	}
	*p = workerPool{}
}

// merge passes the outcomes of the first n rows to finish, in order. N is zero if
// the caller should do the work itself.
//
// A workerPool gives up if a worker fails or the rows are too large to hold. The caller
// then works alone, and meets for itself any error that matters.
func (p *workerPool) merge(f *fold, t *table, rows []touch, finish func(*outcome)) (n int) {
	if t.stratum.cyclic { // committing one row may change the state of another
		return 0
	}
	if len(rows) < f.options.ParallelRows || !f.rows.notesDrops || runtime.GOMAXPROCS(0) == 1 {
		return 0
	}
	for len(p.workers) < min(poolSize, runtime.GOMAXPROCS(0)-1) { // A process that turns busy is given more threads.
		p.workers = append(p.workers, worker{})
	}
	rows = rows[:min(len(rows), roundRows)]
	p.outcomes = slices.Grow(p.outcomes[:0], len(rows))[:len(rows)]
	for i, r := range rows {
		if f.rows.dropped.mayHave(r.key) {
			f.rows.get(r.key)
		}
		p.outcomes[i].begin(r, &f.rows)
	}
	n = p.round(f, t, finish)
	if n < len(rows) {
		p.stop()
	}
	return n
}

func (p *workerPool) round(f *fold, t *table, finish func(*outcome)) (n int) {
	blocks := slices.Collect(slices.Chunk(p.outcomes, blockRows))
	done := make([]chan bool, len(blocks))
	for i := range done {
		done[i] = make(chan bool, 1)
	}
	var taken, room atomic.Int64
	room.Store(int64(f.options.StepBytes))
	var wg sync.WaitGroup
	defer wg.Wait()
	for i := range p.workers {
		wg.Go(func() {
			m := &p.workers[i]
			for b := int(taken.Add(1)) - 1; b < len(blocks); b = int(taken.Add(1)) - 1 {
				done[b] <- m.join(f, p.snapshot) && m.work(t, blocks[b], p.index, &room)
			}
		})
	}
	for b := 0; b < len(blocks) && <-done[b]; b++ {
		for i := range blocks[b] {
			finish(&blocks[b][i])
		}
		n += len(blocks[b])
	}
	return n
}

func (m *worker) join(f *fold, snapshot *pages.Snapshot) bool {
	if m.conn != nil {
		return true
	}
	conn, err := snapshot.Store().NewConn()
	if err != nil {
		return false
	}
	m.conn, m.merger = conn, newMerger(f, newDB(conn))
	m.db.ok(conn.Attach(snapshot))
	m.db.script(`BEGIN`) // or every query would start by checking the file
	return true
}

func (m *worker) work(t *table, block []outcome, index lsm.Index, room *atomic.Int64) (finished bool) {
	m.db.guard(func() {
		for i := range block {
			if room.Load() < 0 || !m.merge(t, &block[i], index) {
				return
			}
			room.Add(-int64(len(block[i].state)))
		}
		finished = true
	})
	return finished
}
