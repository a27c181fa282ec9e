package pages

import (
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

const name = "tables.db"

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, fs disk.FS) *Store {
	t.Helper()
	s, err := Open(fs, name)
	must(t, err)
	s.patchedBytes = 0
	t.Cleanup(func() { s.Close() })
	return s
}

func connect(t testing.TB, s *Store) *Conn {
	t.Helper()
	c, err := s.NewConn()
	must(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

// commit runs SQL on the writer and publishes it.
func commit(t testing.TB, s *Store, format string, args ...any) *Snapshot {
	t.Helper()
	must(t, s.Writer().Exec("BEGIN;"+fmt.Sprintf(format, args...)+";COMMIT"))
	return s.Publish()
}

func text(c *sqlite3.Conn, sql string) (string, error) {
	stmt, _, err := c.Prepare(sql)
	if err != nil {
		return "", err
	}
	defer stmt.Close()
	if !stmt.Step() {
		return "", stmt.Err()
	}
	return stmt.ColumnText(0), nil
}

func ask(t testing.TB, c *Conn, snap *Snapshot, sql string) string {
	t.Helper()
	must(t, c.Attach(snap))
	defer c.Detach()
	got, err := text(c.Conn, sql)
	must(t, err)
	return got
}

// fill makes a table of n rows, some twenty to a page.
func fill(n int) string {
	return fmt.Sprintf(`CREATE TABLE t (k INTEGER PRIMARY KEY, v INTEGER, pad BLOB);
		WITH RECURSIVE n(k) AS (SELECT 1 UNION ALL SELECT k+1 FROM n WHERE k < %d)
		INSERT INTO t SELECT k, 0, zeroblob(200) FROM n`, n)
}

const digest = `SELECT count(*) || ' ' || sum(k*v) || ' ' || sum(length(pad)) FROM t`

// churn is a random change to the table that fill makes.
func churn(rng *rand.Rand) string {
	return fmt.Sprintf(`UPDATE t SET v = v+%d WHERE k %% 97 = %d; DELETE FROM t WHERE k %% 211 = %d;
		INSERT INTO t (v, pad) VALUES (1, zeroblob(%d))`, 1+rng.IntN(9), rng.IntN(97), rng.IntN(211), rng.IntN(20000))
}

// inUse counts the slots in use, and the references to them.
func (s *slots) inUse() (n int) {
	for _, g := range s.groups {
		n += bits.OnesCount64(g.used)
		for _, count := range g.references {
			n += int(count)
		}
	}
	for _, more := range s.moreReferences {
		n += more
	}
	return n
}

func TestASlotIsFreeOnlyAfterItsLastReference(t *testing.T) {
	s := &slots{moreReferences: map[uint32]int{}}
	p := place{slot: s.allocate()}
	for range 1000 {
		s.retain(p)
	}
	for left := 1001; left > 0; left-- {
		if s.usedCount != 1 {
			t.Fatalf("the slot is free with %d references", left)
		}
		s.release(p)
	}
	if s.inUse() != 0 || len(s.moreReferences) != 0 {
		t.Error("the slot is still in use")
	}
}

// checkNoLeak checks a store that has just saved its latest snapshot, with no
// other held: it must own exactly what a freshly opened one does.
func checkNoLeak(t *testing.T, s *Store, fs *disktest.FS) {
	t.Helper()
	if got, want := s.slots.inUse(), open(t, fs.Crash(nil)).slots.inUse(); got != want {
		t.Errorf("%d slots in use, and %d after reopening", got, want)
	}
	if s.versions.replaced.len()+s.versions.contents.len() > 0 {
		t.Fatal("a version outlived its readers")
	}
	if s.Buffered() != 0 || !s.Saved() {
		t.Errorf("%d bytes are only in memory", s.Buffered())
	}
}

func save(t testing.TB, s *Store) {
	t.Helper()
	snap := s.Publish()
	defer snap.Release()
	must(t, s.Checkpoint(snap))
}

func TestSnapshotsNeverChange(t *testing.T) {
	t.Parallel()
	type held struct {
		snap *Snapshot
		want string
	}
	for seed := range uint64(4) {
		rng, fs := rand.New(rand.NewPCG(seed, 1)), disktest.New()
		s := open(t, fs)
		c := connect(t, s)
		commit(t, s, "%s", fill(1000)).Release()
		s.writer.file.spillBytes, c.file.spillBytes = 12*Size, 4*Size
		var all []held
		for range 150 {
			snap := commit(t, s, "%s", churn(rng))
			want, err := text(s.Writer().Conn, digest)
			must(t, err)
			all = append(all, held{snap, want})

			i := rng.IntN(len(all))
			if got := ask(t, c, all[i].snap, digest); got != all[i].want {
				t.Fatalf("seed %d: a snapshot reads %s, want %s", seed, got, all[i].want)
			}
			switch n := rng.IntN(8); {
			case n == 0 && all[i].snap.parent == nil:
				must(t, s.Checkpoint(all[i].snap))
			case n == 1:
				must(t, c.Attach(all[i].snap))
				must(t, c.Exec(churn(rng)))
				want, err := text(c.Conn, digest)
				must(t, err)
				all = append(all, held{c.Freeze(), want})
			}
			for len(all) > 6 {
				i := rng.IntN(len(all))
				all[i].snap.Release()
				all = slices.Delete(all, i, i+1)
			}
		}
		c.Detach()
		for _, h := range all {
			h.snap.Release()
		}
		save(t, s)
		checkNoLeak(t, s, fs)
	}
}

func TestReadersAndCheckpointsRunBesideTheWriter(t *testing.T) {
	t.Parallel()
	s := open(t, disktest.New())
	commit(t, s, "%s", fill(1000)).Release()
	snaps := make(chan *Snapshot, 8)
	var wg sync.WaitGroup
	for i := range 4 {
		c := connect(t, s)
		wg.Go(func() {
			for snap := range snaps {
				err := c.Attach(snap)
				if i == 0 {
					err = errors.Join(err, s.Checkpoint(snap))
				}
				snap.Release()
				if sum, e := text(c.Conn, `SELECT sum(v) FROM t`); sum != "0" || errors.Join(err, e) != nil {
					t.Errorf("the transfers sum to %q: %v", sum, errors.Join(err, e))
				}
			}
		})
	}
	for i := range 400 {
		snaps <- commit(t, s, `UPDATE t SET v = v+1 WHERE k = %d; UPDATE t SET v = v-1 WHERE k = %d`, 1+i*37%1000, 1+i*91%1000)
	}
	close(snaps)
	wg.Wait()
}

func TestAnOldReaderPinsOnlyWhatItSees(t *testing.T) {
	s := open(t, disktest.New())
	old := commit(t, s, "%s", fill(10))
	defer old.Release()
	for range 100 {
		commit(t, s, `UPDATE t SET v = v+1`).Release()
	}
	n := 1
	for v := s.versions.newest(1); v.older != 0; v = s.versions.replaced.at(v.older) {
		n++
	}
	if n != 2 {
		t.Errorf("the table's page has %d versions, want 2", n)
	}
}

func TestRollbackWithoutAJournal(t *testing.T) {
	fs := disktest.New()
	s := open(t, fs)
	s.writer.file.spillBytes = 8 * Size
	must(t, s.Writer().Exec(`PRAGMA cache_size=10`))
	before := commit(t, s, "%s", fill(2000))
	must(t, s.Writer().Exec(`UPDATE t SET v = 1 WHERE k = 1`))
	must(t, s.Writer().Exec(`BEGIN; UPDATE t SET v = 7, pad = zeroblob(900); CREATE TABLE u (x)`))
	if len(s.writer.file.pending.frames) == 0 {
		t.Fatal("the transaction stayed in SQLite's cache")
	}
	during := s.Publish()
	must(t, s.Writer().Exec(`ROLLBACK`))
	after := commit(t, s, `CREATE TABLE u (y)`)
	c := connect(t, s)
	for snap, want := range map[*Snapshot]string{before: "2000 0 400000", during: "2000 1 400000", after: "2000 1 400000"} {
		if got := ask(t, c, snap, digest) + ask(t, c, snap, `PRAGMA integrity_check`); got != want+"ok" {
			t.Errorf("got %s, want %s", got, want)
		}
		snap.Release()
	}
	save(t, s)
	checkNoLeak(t, s, fs)
}

func TestAForksSchemaIsNotMistakenForTheWriters(t *testing.T) {
	s := open(t, disktest.New())
	c := connect(t, s)
	base := commit(t, s, `CREATE TABLE a (x)`)
	next := commit(t, s, `CREATE TABLE b (writer)`)
	must(t, c.Attach(base))
	must(t, c.Exec(`CREATE TABLE b (fork)`))
	fork := c.Freeze()
	ask(t, c, next, `SELECT writer FROM b`)
	ask(t, c, fork, `SELECT fork FROM b`)

	must(t, c.Attach(base))
	must(t, c.Exec(`CREATE TABLE b (dropped)`))
	must(t, c.Attach(base))
	if _, err := text(c.Conn, `SELECT * FROM b`); err == nil {
		t.Error("the overlay's table outlived it")
	}
}

func TestLargeSortsSpillAndTheFileShrinks(t *testing.T) {
	t.Parallel()
	fs := disktest.New()
	s := open(t, fs)
	snap := commit(t, s, "%s", fill(100))
	got := ask(t, connect(t, s), snap, `SELECT count(length(x)) FROM (SELECT DISTINCT randomblob(900) x FROM t a, t b, (VALUES (1), (2)) ORDER BY 1 LIMIT -1)`)
	if size, _ := s.slots.file.Size(); got != "20000" || size < 8<<20 {
		t.Fatalf("sorted %s rows with a file of %d bytes", got, size)
	}
	snap.Release()
	save(t, s)
	if size, _ := s.slots.file.Size(); size > 1<<20 {
		t.Errorf("the file still has %d bytes", size)
	}
	checkNoLeak(t, s, fs)
}

func TestReadSet(t *testing.T) {
	s := open(t, disktest.New())
	c := connect(t, s)
	read := func(snap *Snapshot) ReadSet {
		must(t, c.Attach(snap))
		_, err := text(c.Conn, `SELECT sum(v) FROM t WHERE k BETWEEN 100 AND 150`)
		must(t, err)
		return c.ReadSet()
	}
	snap := commit(t, s, "%s; CREATE TABLE u (x)", fill(2000))
	for _, tc := range []struct {
		sql   string
		stale bool
	}{
		{`UPDATE t SET v = 1 WHERE k = 1500`, false},
		{`INSERT INTO u VALUES (zeroblob(50000))`, false},
		{`UPDATE t SET v = 1 WHERE k = 120`, true},
		{`DELETE FROM t WHERE k = 150`, true},
		{`ALTER TABLE t ADD COLUMN w`, true},
	} {
		read(snap) // what this leaves in SQLite's cache must not hide reads
		reads := read(snap)
		must(t, s.Checkpoint(snap))
		snap.Release()
		commit(t, s, "%s", tc.sql).Release()
		snap = commit(t, s, `UPDATE t SET v = v+1 WHERE k = 1900`)
		if snap.Touches(reads) != tc.stale {
			t.Errorf("%s: Touches = %v", tc.sql, !tc.stale)
		}
	}
	if !snap.Touches(ReadSet{}) || !open(t, disktest.New()).Publish().Touches(read(snap)) {
		t.Error("reads of nothing, or of another store, count as fresh")
	}
}
