//go:build linux

// Command pebble-spike folds a log of the flood schema into Pebble, and queries it through
// SQLite's virtual tables. It measures what BenchmarkFlood and BenchmarkQueries in
// internal/store/tables measure for the page store.
//
// It is the best case for this design. A row is one record, which is its merge state, and
// Pebble keeps no log of its own. There are no cascades, no state hash and no ordered keys.
//
//	pebble-spike LOG-FOLDER PEBBLE-FOLDER
package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// A key begins with its table's number, and then 0 for a row or 1 more than an index's number.
const historyPrefix = 0xff

type store struct {
	db        *pebble.DB
	log       *oplog.Reader
	catalog   *schema.Catalog
	batch     *pebble.Batch
	cancelled bitmap.Set
	chunks    merge.Chunk
	row       merge.Row
	items     []merge.Item
	key, buf  []byte
}

func (s *store) ID(p bitmap.Pos) op.ID     { return s.log.ID(p) }
func (s *store) Live(p bitmap.Pos) bool    { return !s.cancelled.Has(p) }
func (s *store) InForce(p bitmap.Pos) bool { return s.Live(p) }

func (s *store) Value(write merge.Stamp, slot int) (op.Value, error) {
	c := s.read(write.Pos).changes[write.Place]
	items := appendItems(nil, &c)
	return items[slices.IndexFunc(items, func(it merge.Item) bool { return it.Slot == slot })].Value, nil
}

func chunkKey(c merge.Chunk) []byte {
	return binary.BigEndian.AppendUint64([]byte{historyPrefix}, uint64(c))
}

func (s *store) Put(data []byte) (merge.Chunk, error) {
	s.chunks++
	return s.chunks, s.batch.Set(chunkKey(s.chunks), data, nil)
}

func (s *store) Get(c merge.Chunk) ([]byte, error) { return get(s.batch, nil, chunkKey(c)), nil }

func get(from pebble.Reader, b, key []byte) []byte {
	value, closer, err := from.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return b
	}
	check(err)
	defer closer.Close()
	return append(b, value...)
}

type operation struct {
	stamp   merge.Stamp
	changes []op.RawChange
}

func (s *store) read(p bitmap.Pos) operation { return s.split(p, must(s.log.Read(p))) }

func (s *store) split(p bitmap.Pos, r oplog.Record) operation {
	time, changes, err := op.SplitRows(r.Seq, slices.Clone(r.Rest))
	check(err)
	return operation{merge.Stamp{Time: time, Depth: s.log.Entry(p).Depth, Pos: p}, changes}
}

func appendItems(items []merge.Item, c *op.RawChange) []merge.Item {
	if c.Verb != op.Update {
		items = merge.AppendExistence(items, c.Verb, c.Generation, 0)
	}
	for set := range c.Sets.All() {
		item := merge.Item{Slot: merge.FirstSlot + set.Column, Value: set.Value}
		if set.Add {
			item.Effect = merge.Add
		}
		items = append(items, item)
	}
	return items
}

func valuesOf(values []op.Value, t *schema.Table, key []byte, row *merge.Row) []op.Value {
	values = slices.Grow(values[:0], len(t.Columns))[:len(t.Columns)]
	for c := range values {
		values[c] = row.Value(merge.FirstSlot+c, op.Int(0))
	}
	r := codec.NewReader(key)
	for _, c := range t.Key {
		values[c] = op.ReadValue(&r)
	}
	return values
}

func appendColumns(b []byte, values []op.Value, columns []int) []byte {
	for _, c := range columns {
		b = op.AppendValue(b, values[c])
	}
	return b
}

// step folds new operations, or cancels old ones, and makes a snapshot for readers.
func (s *store) step(ops []operation, cancel bool) {
	s.batch = s.db.NewIndexedBatch()
	for _, o := range ops {
		for place := range o.changes {
			write := o.stamp
			write.Time, write.Place = write.Time+o.changes[place].Lift, place
			s.change(write, &o.changes[place], cancel)
		}
	}
	check(s.batch.Commit(pebble.NoSync))
	check(s.batch.Close())
	check(s.db.NewSnapshot().Close())
}

func (s *store) change(write merge.Stamp, c *op.RawChange, cancel bool) {
	t, row := s.catalog.Tables[c.Table], &s.row
	s.key = append(append(s.key[:0], byte(c.Table), 0), c.Key...)
	s.buf = get(s.batch, s.buf[:0], s.key)
	check(row.Decode(s.buf))
	existed := row.Exists()
	s.items = appendItems(s.items[:0], c)
	if cancel {
		row.Cancel(write, s.items, s)
	} else {
		row.Record(write, s.items)
		row.Apply(write, s.items, s)
	}
	check(row.Resolve(s, s))
	if row.Tail() > 200 {
		check(row.Spill(s))
	}
	s.buf = row.Append(s.buf[:0])
	check(s.batch.Set(s.key, s.buf, nil))
	if existed == row.Exists() { // the traffic updates no indexed column
		return
	}
	values := valuesOf(nil, t, c.Key, row)
	for _, fk := range t.ForeignKeys {
		parent := appendColumns([]byte{byte(s.catalog.TableByID(fk.Parent).Number), 0}, values, fk.Columns)
		s.buf = get(s.batch, s.buf[:0], parent)
	}
	for i, ix := range t.Indexes {
		entry := append(appendColumns([]byte{byte(c.Table), byte(i + 1)}, values, ix.Columns), c.Key...)
		if existed {
			check(s.batch.Delete(entry, nil))
		} else {
			check(s.batch.Set(entry, nil, nil))
		}
	}
}

func usage() (cpu time.Duration, written float64) {
	var u syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	_, rest, _ := strings.Cut(string(must(os.ReadFile("/proc/self/io"))), "\nwrite_bytes: ")
	fmt.Sscan(rest, &written)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()), written
}

func (s *store) follow(from, to bitmap.Pos, batch int) {
	var cpu, wall time.Duration
	_, before := usage()
	for p := from; p <= to; p += 16000 {
		var ops []operation
		for p, record := range s.log.Scan(p, min(to, p+15999)) {
			ops = append(ops, s.split(p, record))
		}
		start := time.Now()
		began, _ := usage()
		for some := range slices.Chunk(ops, batch) {
			s.step(some, false)
		}
		ended, _ := usage()
		cpu, wall = cpu+ended-began, wall+time.Since(start)
	}
	_, after := usage()
	n := float64(to - from + 1)
	fmt.Printf("batches of %d: %.1f us of CPU, %.1f us in all and %.0f bytes written an operation\n",
		batch, cpu.Seconds()*1e6/n, wall.Seconds()*1e6/n, (after-before)/n)
}

func open(dir string) *pebble.DB {
	o := &pebble.Options{DisableWAL: true, CacheSize: 16 << 20, MemTableSize: 8 << 20, Logger: quiet{}}
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	return must(pebble.Open(dir, o))
}

type quiet struct{}

func (quiet) Infof(string, ...any)      {}
func (quiet) Errorf(string, ...any)     {}
func (quiet) Fatalf(f string, a ...any) { panic(fmt.Sprintf(f, a...)) }

func main() {
	const live, flips = 400_000, 50_000
	log := must(oplog.Open(must(disk.Dir(os.Args[1])), oplog.Options{}))
	s := &store{db: open(os.Args[2]), log: log.Snapshot(), catalog: must(ledger.Open(log, op.ID{})).Catalog()}
	end := s.log.Len()
	s.follow(1, end-live, 16000)
	s.follow(end-live+1, end, 40)
	check(s.db.Flush())
	check(s.db.Close())

	start := time.Now()
	s.db = open(os.Args[2])
	fmt.Printf("opening: %v, with %d MB\n", time.Since(start), s.db.Metrics().DiskSpaceUsage()/1e6)
	s.query()

	var positions []bitmap.Pos
	for range flips {
		positions = append(positions, 50_000+rand.N(end-50_000))
	}
	slices.Sort(positions)
	positions = slices.Compact(positions)
	start, s.cancelled = time.Now(), s.cancelled.With(positions, nil)
	var ops []operation
	for _, p := range positions {
		ops = append(ops, s.read(p))
	}
	s.step(ops, true)
	fmt.Printf("cancelling %d: %v\n", flips, time.Since(start))
}

func (s *store) query() {
	conn := must(sqlite3.Open(":memory:"))
	for _, t := range s.catalog.Tables {
		connect := func(db *sqlite3.Conn, _, _, _ string, _ ...string) (*table, error) {
			var names []string
			for _, c := range t.Columns {
				names = append(names, c.Name)
			}
			return &table{s.db, t}, db.DeclareVTab("CREATE TABLE x (" + strings.Join(names, ", ") + ")")
		}
		check(sqlite3.CreateModule(conn, t.Name, nil, connect))
	}
	for _, q := range queries {
		stmt, _, err := conn.Prepare(q[1])
		check(err)
		start, runs := time.Now(), 0
		for ; time.Since(start) < time.Second; runs++ {
			check(stmt.Exec())
		}
		fmt.Printf("%s: %v\n", q[0], time.Since(start)/time.Duration(runs))
	}
}

var queries = [][2]string{
	{"point", `SELECT * FROM shelters WHERE org = 'g003' AND id = 's1'`},
	{"board", `SELECT item, quantity, note FROM supplies WHERE org = 'g003' AND shelter_org = 'g003' AND shelter = 's0' ORDER BY item`},
	{"scan", `SELECT sum(quantity) FROM supplies`},
	{"group", `SELECT s.name, count(*) FROM tasks t JOIN shelters s ON (s.org, s.id) = (t.shelter_org, t.shelter)
		WHERE t.org = 'g003' AND t.status = 'open' GROUP BY s.id`},
	{"three", `SELECT s.name, t.title, a.status FROM assignments a JOIN tasks t ON (t.org, t.id) = (a.org, a.task)
		JOIN shelters s ON (s.org, s.id) = (t.shelter_org, t.shelter) WHERE s.org = 'g020' AND a.status = 'done'`},
	{"all", `SELECT s.org, sum(p.quantity) FROM shelters s JOIN supplies p ON (p.shelter_org, p.shelter) = (s.org, s.id)
		WHERE s.capacity > 700 GROUP BY s.org`},
}

type table struct {
	db *pebble.DB
	*schema.Table
}

// BestIndex takes the longest prefix of the key or of an index that has equalities.
func (t *table) BestIndex(info *sqlite3.IndexInfo) error {
	paths := [][]int{t.Key}
	for _, ix := range t.Indexes {
		paths = append(paths, ix.Columns)
	}
	var best []int
	for number, columns := range paths {
		var used []int
		for _, c := range columns {
			i := slices.IndexFunc(info.Constraint, func(k sqlite3.IndexConstraint) bool {
				return k.Usable && k.Column == c && k.Op == sqlite3.INDEX_CONSTRAINT_EQ
			})
			if i < 0 {
				break
			}
			used = append(used, i)
		}
		if len(used) > len(best) {
			best, info.IdxNum = used, number
		}
	}
	info.EstimatedRows = 1e6
	for n, i := range best {
		info.ConstraintUsage[i] = sqlite3.IndexConstraintUsage{ArgvIndex: n + 1, Omit: true}
		info.EstimatedRows = max(1, info.EstimatedRows/100)
	}
	if info.IdxNum == 0 && len(best) == len(t.Key) {
		info.EstimatedRows = 1
	}
	info.EstimatedCost = float64(info.EstimatedRows)
	return nil
}

func (t *table) Open() (sqlite3.VTabCursor, error) {
	it, err := t.db.NewIter(nil)
	return &cursor{table: t, it: it}, err
}

type cursor struct {
	*table
	it     *pebble.Iterator
	path   int
	row    merge.Row
	values []op.Value
}

func (c *cursor) Filter(path int, _ string, args ...sqlite3.Value) error {
	prefix := []byte{byte(c.Number), byte(path)}
	for _, v := range args {
		prefix = op.AppendValue(prefix, op.Text(v.Text()))
	}
	c.path = path
	c.it.SetBounds(prefix, append(slices.Clone(prefix), 0xff))
	c.it.First()
	return c.load()
}

func (c *cursor) load() error {
	for ; c.it.Valid(); c.it.Next() {
		key, state := c.it.Key()[2:], c.it.Value()
		if c.path > 0 {
			r := codec.NewReader(key)
			for range c.Indexes[c.path-1].Columns {
				op.ReadValue(&r)
			}
			key = r.Take(r.Len())
			state = get(c.db, nil, append([]byte{byte(c.Number), 0}, key...))
		}
		check(c.row.Decode(state))
		if c.row.Exists() {
			c.values = valuesOf(c.values, c.Table, key, &c.row)
			break
		}
	}
	return c.it.Error()
}

func (c *cursor) Next() error {
	c.it.Next()
	return c.load()
}

func (c *cursor) Column(ctx sqlite3.Context, n int) error {
	switch v := c.values[n]; v.Type() {
	case op.TypeInt:
		ctx.ResultInt64(v.Int())
	case op.TypeReal:
		ctx.ResultFloat(v.Real())
	default:
		ctx.ResultText(v.Text())
	}
	return nil
}

func (c *cursor) EOF() bool             { return !c.it.Valid() }
func (c *cursor) RowID() (int64, error) { return 0, nil }
func (c *cursor) Close() error          { return c.it.Close() }
