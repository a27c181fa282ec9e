package tables

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"tidewatch.example/tidewatch/internal/pages"
)

// A crew merges the rows of a large step on other cores, which leaves the
// fold's goroutine only the writing. Outcomes are committed in the same order as
// without it, so it changes no result.
//
// Its members read merge state from a snapshot taken before the step. That is
// right for every row that is not cached, until the cache writes a row out.
type crew struct {
	snapshot *pages.Snapshot // nil if there is no crew
	writes   int             // rowCache.writes at the snapshot
	members  []member
	outcomes []outcome
}

type member struct {
	conn *pages.Conn
	*merger
}

const (
	crewSize  = 4
	crewShift = 4096 // rows between chances to trim the cache
	crewBlock = 32   // rows that a member takes at a time
)

// summon takes over a reference to the writer's present state. It costs nothing
// unless the step turns out to be large.
func (c *crew) summon(snapshot *pages.Snapshot, writes int) {
	c.dismiss()
	c.snapshot, c.writes = snapshot, writes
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
func (c *crew) merge(f *fold, t *table, rows []touch, finish func(*outcome)) (n int) {
	if len(rows) < f.options.CrewRows || c.snapshot == nil || c.writes != f.rows.writes {
		return 0
	}
	if c.members == nil {
		c.members = make([]member, min(crewSize, runtime.GOMAXPROCS(0)-1))
	}
	if len(c.members) == 0 {
		return 0
	}
	n = min(len(rows), crewShift)
	c.outcomes = slices.Grow(c.outcomes[:0], n)[:n]
	for i, r := range rows[:n] {
		c.outcomes[i].touch, c.outcomes[i].cached = r, f.rows.find(r.key)
	}
	blocks := slices.Collect(slices.Chunk(c.outcomes, crewBlock))
	done := make([]chan error, len(blocks))
	for i := range done {
		done[i] = make(chan error, 1)
	}
	var taken atomic.Int32
	var wg sync.WaitGroup
	defer wg.Wait()
	for i := range c.members {
		wg.Go(func() {
			for b := int(taken.Add(1)) - 1; b < len(blocks); b = int(taken.Add(1)) - 1 {
				done[b] <- c.members[i].work(f, c.snapshot, t, blocks[b])
			}
		})
	}
	for b := 0; b < len(blocks) && f.db.ok(<-done[b]); b++ {
		for i := range blocks[b] {
			finish(&blocks[b][i])
		}
	}
	return n
}

func (m *member) work(f *fold, snapshot *pages.Snapshot, t *table, block []outcome) error {
	if m.conn == nil {
		conn, err := snapshot.Store().NewConn()
		if err != nil {
			return err
		}
		m.conn, m.merger = conn, newMerger(f, newDB(conn.Conn))
		m.db.ok(conn.Attach(snapshot))
		m.db.script(`BEGIN`) // or every query would start by checking the file
	}
	m.db.guard(func() {
		for i := range block {
			m.merge(t, &block[i])
		}
	})
	return m.db.err
}
