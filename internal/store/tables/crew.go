package tables

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"tidewatch.example/tidewatch/internal/store/pages"
)

// A crew merges the rows of a large step on other cores, which leaves the
// fold's goroutine only the writing. Outcomes are committed in the same order as
// without it, so it changes no result.
//
// Its members read merge state from a snapshot taken before the step. That is
// right for every row that is not cached, until the cache drops rows.
type crew struct {
	snapshot *pages.Snapshot // nil if there is no crew
	drops    int             // rowCache.drops at the snapshot
	members  []member
	outcomes []outcome
}

type member struct {
	conn *pages.Conn
	*merger
}

const (
	crewSize  = 5
	crewShift = 4096 // rows between chances to trim the cache
	crewBlock = 32   // rows that a member takes at a time
)

// summon takes over a reference to the writer's present state. It costs nothing
// unless the step turns out to be large.
func (c *crew) summon(snapshot *pages.Snapshot, drops int) {
	c.dismiss()
	c.snapshot, c.drops = snapshot, drops
}

func (c *crew) dismiss() {
	for _, m := range c.members {
		if m.conn != nil {
			_ = m.conn.Close() // it has only read
		}
	}
	if c.snapshot != nil {
		c.snapshot.Release()
	}
	*c = crew{}
}

// merge passes the outcomes of the first n rows to finish, in order. N is zero if
// the caller should do the work itself.
//
// A crew gives up if a member fails or the rows are too large to hold. The caller
// then works alone, and meets for itself any error that matters.
func (c *crew) merge(f *fold, t *table, rows []touch, finish func(*outcome)) (n int) {
	if t.stratum.cyclic { // committing one row may change the state of another
		return 0
	}
	if len(rows) < f.options.CrewRows || c.snapshot == nil || c.drops != f.rows.drops || runtime.GOMAXPROCS(0) == 1 {
		return 0
	}
	if c.members == nil {
		c.members = make([]member, min(crewSize, runtime.GOMAXPROCS(0)-1))
	}
	rows = rows[:min(len(rows), crewShift)]
	c.outcomes = slices.Grow(c.outcomes[:0], len(rows))[:len(rows)]
	for i, r := range rows {
		c.outcomes[i].begin(r, &f.rows)
	}
	if n = c.shift(f, t, finish); n < len(rows) {
		c.dismiss()
	}
	return n
}

func (c *crew) shift(f *fold, t *table, finish func(*outcome)) (n int) {
	blocks := slices.Collect(slices.Chunk(c.outcomes, crewBlock))
	done := make([]chan bool, len(blocks))
	for i := range done {
		done[i] = make(chan bool, 1)
	}
	var taken, room atomic.Int64
	room.Store(int64(f.options.StepBytes))
	var wg sync.WaitGroup
	defer wg.Wait()
	for i := range c.members {
		wg.Go(func() {
			m := &c.members[i]
			for b := int(taken.Add(1)) - 1; b < len(blocks); b = int(taken.Add(1)) - 1 {
				done[b] <- m.join(f, c.snapshot) && m.work(t, blocks[b], &room)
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

func (m *member) join(f *fold, snapshot *pages.Snapshot) bool {
	if m.conn != nil {
		return true
	}
	conn, err := snapshot.Store().NewConn()
	if err != nil {
		return false
	}
	m.conn, m.merger = conn, newMerger(f, newDB(conn.Conn))
	m.db.ok(conn.Attach(snapshot))
	m.db.script(`BEGIN`) // or every query would start by checking the file
	return true
}

func (m *member) work(t *table, block []outcome, room *atomic.Int64) (finished bool) {
	m.db.guard(func() {
		for i := range block {
			if room.Load() < 0 || !m.merge(t, &block[i]) {
				return
			}
			room.Add(-int64(len(block[i].state)))
		}
		finished = true
	})
	return finished
}
