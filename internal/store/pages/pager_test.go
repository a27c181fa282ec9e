package pages

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/btree"
	"tidewatch.example/tidewatch/internal/store/sqlvalue"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

// An editedTable is a table with one index, which a connection changes through package btree, and its twin in plain SQLite.
type editedTable struct {
	t     *testing.T
	rng   *rand.Rand
	conn  *Conn
	twin  *sqlite3.Conn
	trees []btree.Tree

	hasRowIDs bool
	longest   int // TEXT or BLOB
	rows      [][]op.Value
	isUsed    map[op.Value]bool // by key

	change         btree.Change
	made, declined int
}

func newEditedTable(t *testing.T, s *Store, rng *rand.Rand, hasRowIDs bool, longest int) *editedTable {
	twin, err := sqlite3.Open(":memory:")
	must(t, err)
	t.Cleanup(func() { twin.Close() })
	e := &editedTable{t: t, rng: rng, conn: s.Writer(), twin: twin, hasRowIDs: hasRowIDs, longest: longest, isUsed: map[op.Value]bool{}}
	k, a, b, c := btree.Field{Column: 0}, btree.Field{Column: 1}, btree.Field{Column: 2, IsReal: true}, btree.Field{Column: 3}
	create := `CREATE TABLE t (k PRIMARY KEY, a, b REAL, c) WITHOUT ROWID`
	e.trees = []btree.Tree{{Fields: []btree.Field{k, a, b, c}, KeyFields: 1, SureFields: 4}, {Fields: []btree.Field{a, b, k}, KeyFields: 3}}
	if hasRowIDs {
		create = `CREATE TABLE t (k INTEGER PRIMARY KEY, a, b REAL, c)`
		e.trees[0].KeyFields, e.trees[0].Fields[0].Column = 0, -1
	}
	for _, conn := range []*sqlite3.Conn{e.conn.Conn, twin} {
		must(t, conn.Exec(create+`; CREATE INDEX i ON t (a, b)`))
	}
	for i, name := range []string{"t", "i"} {
		spelt, err := text(e.conn.Conn, `SELECT rootpage FROM sqlite_schema WHERE name = '`+name+`'`)
		must(t, err)
		root, _ := strconv.Atoi(spelt)
		e.trees[i].Root = uint32(root)
	}
	return e
}

func (e *editedTable) integer() int64 { return int64(e.rng.Uint64()) >> e.rng.IntN(64) }

func (e *editedTable) real() op.Value {
	return op.Real([]float64{float64(e.integer()), float64(e.integer()) / 4, 1 << 47, -1 << 47, 1 << 63, math.MaxFloat64, -math.MaxFloat64}[e.rng.IntN(7)])
}

// value draws one of so many kinds. The first three are fit for keys.
func (e *editedTable) value(kinds int) op.Value {
	long := strings.Repeat("x", e.rng.IntN(1+e.longest>>e.rng.IntN(6))) + strconv.Itoa(e.rng.IntN(1 << 20))[1:]
	return []op.Value{op.Int(e.integer()), op.Text(long), op.Blob([]byte(long)), e.real(), {}}[e.rng.IntN(kinds)]
}

func (e *editedTable) insert(inOrder bool) {
	row := []op.Value{e.value(3), e.value(5), e.real(), e.value(5)}
	if inOrder {
		row[0] = op.Int(int64(len(e.isUsed)))
	} else if e.hasRowIDs {
		row[0] = op.Int(e.integer())
	}
	if !e.isUsed[row[0]] {
		e.rows, e.isUsed[row[0]] = append(e.rows, row), true
		e.make(nil, row, `INSERT INTO t VALUES (?, ?, ?, ?)`, row)
	}
}

func (e *editedTable) update() {
	i := e.rng.IntN(len(e.rows))
	before, after := e.rows[i], slices.Clone(e.rows[i])
	if column := 1 + e.rng.IntN(3); column == 2 {
		after[column] = e.real()
	} else {
		after[column] = e.value(5)
	}
	e.rows[i] = after
	e.make(before, after, `UPDATE t SET a = ?2, b = ?3, c = ?4 WHERE k = ?1`, after)
}

func (e *editedTable) remove() {
	i, last := e.rng.IntN(len(e.rows)), len(e.rows)-1
	e.make(e.rows[i], nil, `DELETE FROM t WHERE k = ?`, e.rows[i][:1])
	e.rows[i], e.rows = e.rows[last], e.rows[:last]
}

func (e *editedTable) make(before, after []op.Value, sql string, args []op.Value) {
	execute := func(conn *sqlite3.Conn) {
		stmt, _, err := conn.Prepare(sql)
		must(e.t, err)
		for i, v := range args {
			must(e.t, sqlvalue.Bind(stmt, i+1, v))
		}
		must(e.t, errors.Join(stmt.Exec(), stmt.Close()))
	}
	execute(e.twin)
	if e.change.Set(e.trees, before, after) {
		isMade, err := e.conn.Make(&e.change)
		if must(e.t, err); isMade {
			e.made++
			return
		}
	}
	e.declined++
	execute(e.conn.Conn)
}

// churn makes some changes, of which so many in ten are inserts, and so many deletes.
func (e *editedTable) churn(changes, inserts, deletes int, inOrder bool) {
	for range changes {
		switch n := e.rng.IntN(10); {
		case n < inserts || len(e.rows) == 0:
			e.insert(inOrder)
		case n < inserts+deletes:
			e.remove()
		default:
			e.update()
		}
	}
}

// everything also checks that the index has an entry for each row, that both trees are in order, and that no page is lost.
const everything = `SELECT (SELECT group_concat(integrity_check) FROM pragma_integrity_check) || ' ' ||
	coalesce((SELECT group_concat(quote(k) || quote(a) || quote(b) || quote(c)) FROM t), '')`

func (e *editedTable) want() string {
	want, err := text(e.twin, everything)
	must(e.t, err)
	return want
}

func expectEverything(t *testing.T, snap *Snapshot, want string) {
	t.Helper()
	if got := ask(t, connect(t, snap.store), snap, everything); got != want {
		t.Fatalf("the table has %.300q, want %.300q", got, want)
	}
}

func TestEditedTreesAreThoseThatSQLiteMakes(t *testing.T) {
	for seed, longest := range []int{0, 0, 40, 40, 450, 450, 3000, 3000} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			fs, rng := disktest.New(), rand.New(rand.NewPCG(uint64(seed), 5))
			s := open(t, fs)
			s.warmth.budget = 16
			e := newEditedTable(t, s, rng, seed%2 == 0, longest)
			wants := map[*Snapshot]string{}
			var saving sync.WaitGroup
			for _, phase := range []struct {
				inserts, deletes int
				inOrder          bool
			}{{6, 0, true}, {6, 1, false}, {0, 9, false}, {0, 10, false}, {10, 0, false}, {8, 1, false}} {
				for round := range 50 {
					e.churn(rng.IntN(100), phase.inserts, phase.deletes, phase.inOrder)
					snap := s.Publish()
					if round == 0 {
						wants[snap.Retain()] = e.want()
					}
					if rng.IntN(10) > 0 {
						snap.Release()
						continue
					}
					saving.Go(func() {
						defer snap.Release()
						if err := s.Checkpoint(snap); err != nil {
							t.Error(err)
						}
					})
				}
			}
			latest, last := s.Publish(), e.want()
			wants[latest], e.conn = last, connect(t, s)
			must(t, e.conn.Attach(latest))
			e.churn(500, 3, 2, false)
			wants[e.conn.Freeze()] = e.want()
			e.conn.Detach()
			for snap, want := range wants {
				expectEverything(t, snap, want)
				snap.Release()
			}
			saving.Wait()
			save(t, s)
			expectEverything(t, open(t, fs.Crash(rng)).Publish(), last)
			checkNoLeak(t, s, fs)
			if e.made < e.declined/4 || e.declined == 0 {
				t.Errorf("%d changes were made and %d declined", e.made, e.declined)
			}
		})
	}
}

// scatteredUpdates saves a table of many leaves, and then updates one row and deletes one in each of 50 of those.
func scatteredUpdates(t *testing.T, fs *disktest.FS) (s *Store, reads int) {
	s = open(t, fs)
	e := newEditedTable(t, s, rand.New(rand.NewPCG(1, 6)), true, 0)
	commit(t, s, `WITH RECURSIVE n(k) AS (SELECT 1 UNION ALL SELECT k+1 FROM n WHERE k < 2000)
		INSERT INTO t SELECT k, zeroblob(200), NULL, 100 FROM n`).Release()
	commit(t, s, `DROP INDEX i`).Release()
	e.trees = e.trees[:1]
	save(t, s)
	fs.SetHook(func(call disktest.Call) error {
		if call.Kind == disktest.Read {
			reads++
		}
		return nil
	})
	defer fs.SetHook(nil)
	for k := range int64(50) {
		before := []op.Value{op.Int(1 + 40*k), op.Blob(make([]byte, 200)), {}, op.Int(100)}
		after := append(before[:3:3], op.Int(101))
		e.make(before, after, `UPDATE t SET c = ?4 WHERE k = ?1`, after)
		before[0] = op.Int(3 + 40*k)
		e.make(before, nil, `DELETE FROM t WHERE k = ?`, before[:1])
		s.Publish().Release()
	}
	save(t, s)
	return s, reads
}

func TestAChangeIsSavedWithoutReadingItsLeaf(t *testing.T) {
	fs := disktest.New()
	if _, reads := scatteredUpdates(t, fs); reads > 1 {
		t.Errorf("%d reads, want only that of the root", reads)
	}
	s := open(t, fs.Crash(nil))
	if got := ask(t, connect(t, s), s.Publish(), `SELECT sum(c = 101) || ' of ' || count(*) FROM t`); got != "50 of 1950" {
		t.Errorf("%s rows were updated", got)
	}
}

func TestDamageToAnEditedLeafIsCaught(t *testing.T) {
	for _, isInPatch := range []bool{false, true} {
		s, _ := scatteredUpdates(t, disktest.New())
		var at place
		for n := uint32(1); at.patchSlot == 0 || at.room == noEdits; n++ {
			at = s.versions.newest(n).place
		}
		offset := int64(at.slot) * Size
		if isInPatch {
			offset = int64(at.patchSlot)*Size + int64(at.patchOffset)*grain + int64(at.patchBytes()) - 1
		}
		_, err := s.slots.file.WriteAt([]byte{77}, offset)
		must(t, err)
		if err := s.slots.read(new(page), at); !errors.Is(err, ErrDamaged) {
			t.Errorf("reading gives %v", err)
		}
	}
}
