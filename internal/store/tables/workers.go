package tables

import (
	"runtime"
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
	blocks   *[blocksAhead]block // used in turn
}

type worker struct {
	conn *pages.Conn
	*merger
}

// A block is the rows that a worker takes at a time.
type block struct {
	outcomes []outcome
	done     chan bool // whether the worker has merged them all
}

const (
	poolSize  = 5
	roundRows = 4096 // rows between chances to trim the cache
	blockRows = 32
	// blocksAhead is how far the workers may get ahead of the fold. So few outcomes stay in the processor's cache.
	blocksAhead = 24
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
	isWorthwhile := len(rows) >= f.options.ParallelRows || len(p.workers) > 0 && len(rows) > blockRows // Starting them is what costs.
	if !isWorthwhile || !f.rows.notesDrops || runtime.GOMAXPROCS(0) == 1 {
		return 0
	}
	for len(p.workers) < min(poolSize, runtime.GOMAXPROCS(0)-1) { // A process that turns busy is given more threads.
		p.workers = append(p.workers, worker{})
	}
	rows = rows[:min(len(rows), roundRows)]
	if n = p.round(f, t, rows, finish); n < len(rows) {
		p.stop()
	}
	return n
}

func (p *workerPool) round(f *fold, t *table, rows []touch, finish func(*outcome)) (finished int) {
	if p.blocks == nil {
		p.blocks = new([blocksAhead]block)
	}
	var room atomic.Int64
	room.Store(int64(f.options.StepBytes))
	var wg sync.WaitGroup
	defer wg.Wait()
	queue := make(chan *block, blocksAhead)
	defer close(queue)
	for i := range p.workers {
		wg.Go(func() {
			m := &p.workers[i]
			for b := range queue {
				b.done <- m.join(f, p.snapshot) && m.work(t, b.outcomes, p.index, &room)
			}
		})
	}
	for begun := 0; finished < len(rows); {
		for ; begun < min(len(rows), finished+blocksAhead*blockRows); begun += blockRows {
			b := &p.blocks[begun/blockRows%blocksAhead]
			b.begin(rows[begun:min(len(rows), begun+blockRows)], p.rows)
			queue <- b
		}
		b := &p.blocks[finished/blockRows%blocksAhead]
		if !<-b.done {
			break
		}
		for i := range b.outcomes {
			finish(&b.outcomes[i])
		}
		finished += len(b.outcomes)
	}
	return finished
}

func (b *block) begin(rows []touch, cache *rowCache) {
	if b.done == nil {
		b.outcomes, b.done = make([]outcome, blockRows), make(chan bool, 1)
	}
	b.outcomes = b.outcomes[:len(rows)]
	for i, r := range rows {
		if cache.dropped.mayHave(r.key) {
			cache.get(r.key)
		}
		b.outcomes[i].begin(r, cache)
	}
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
