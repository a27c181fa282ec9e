package scenario

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/store/tables"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/model"
)

// A device is a real replica on a disk in memory.
type device struct {
	*replica.Replica
	t       *testing.T
	disk    *disktest.FS
	options replica.Options
	shown   *replica.Snapshot
	unshown *replica.Saved // the last Commit, if the tables are behind

	speculation *replica.Speculation
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

// check is for errors that no test expects. The panic is caught by blame.
func check(err error) {
	if err != nil {
		panic(err)
	}
}

// blame turns a panic, the engine's too, into a failure that says where it was.
func blame(t *testing.T, where func() string) {
	if p := recover(); p != nil {
		t.Fatalf("%s: %v\n%s", where(), p, debug.Stack())
	}
}

func newDevice(t *testing.T, signer *op.Signer, o replica.Options) *device {
	d := &device{t: t, options: o}
	d.open(disktest.New(), signer)
	return d
}

// cramped makes every cache so small that a short history overflows it.
func cramped(rng *rand.Rand) replica.Options {
	n := 1 << rng.IntN(5)
	return replica.Options{
		Log: oplog.Options{RecentOps: 4 * n, RecentBytes: 512 * n, CachedEntries: 4 * n, CheckpointOps: 4 * n, Inline: true},
		Tables: tables.Options{
			CacheBytes: 256 * n, StepChanges: 2 * n, TailBytes: 8 * n, ParallelRows: 2 * n, WarmBytes: n << 12,
			BlockBytes: 64 * n, ShardBytes: 256 * n, AlwaysPatch: true,
		},
	}
}

func (d *device) open(disk *disktest.FS, signer *op.Signer) {
	var err error
	d.disk = disk
	d.Replica, d.shown, err = replica.Open(disk, signer, d.options)
	check(err)
}

func (d *device) close() {
	if d.speculation != nil {
		d.speculation.Close()
		d.speculation = nil
	}
	d.shown.Release()
	d.Close() // the disk may be failing on purpose
}

// reopen starts again on what a crash or a kill left of the disk.
func (d *device) reopen(remains *disktest.FS) {
	d.close()
	d.open(remains, d.Signer)
}

// offer stages a peer's operation whose parents are held. It returns only
// errors that wrap ledger.ErrInvalid.
func (d *device) offer(v op.Verified) error {
	parents, missing := d.Ledger.Resolve(v.Op())
	if len(missing) > 0 {
		panic(fmt.Sprintf("the parent %s has been lost", missing[0].Short()))
	}
	valid, err := d.Ledger.Check(v, parents)
	if errors.Is(err, ledger.ErrInvalid) {
		return err
	}
	check(err)
	if !d.holds(v) {
		d.Ledger.Append(valid)
	}
	return nil
}

func (d *device) holds(v op.Verified) bool { return d.Log.Find(v.Op().ID) != 0 }

// receive saves and shows valid operations, as one batch.
func (d *device) receive(now time.Time, ops []op.Verified) {
	for _, v := range ops {
		check(d.offer(v))
	}
	d.show(must(d.Commit(now)))
}

func (d *device) show(saved replica.Saved) {
	d.replace(must(d.Show(saved)))
	d.unshown = nil
}

func (d *device) replace(s *replica.Snapshot) {
	d.shown.Release()
	d.shown = s
}

// past is view(at, from), which the caller must release.
func (d *device) past(at, from []op.ID) *replica.Snapshot {
	view := d.beginPast(at, from)
	defer view.Close()
	return must(view.For(d.t.Context(), sandbox.Statement{}))
}

func (d *device) beginPast(at, from []op.ID) *replica.PastView {
	d.replace(must(d.Flush(d.shown)))
	past := must(d.Ledger.PastView(must(d.Positions(at)), must(d.Positions(from))))
	return must(d.shown.Past(d.t.Context(), past))
}

func (d *device) query(s *replica.Snapshot, sql string) sandbox.Result {
	result, _, err := s.Query(d.t.Context(), sandbox.Statement{SQL: sql})
	check(err)
	return result
}

// A referee compares replicas with the model, and their hashes with each other.
type referee struct {
	hashOf map[string]op.ID // by model.View.String
	viewOf map[op.ID]string
}

func newReferee() *referee { return &referee{map[string]op.ID{}, map[op.ID]string{}} }

// current checks what d shows now. The history h is all that d has been given.
func (r *referee) current(d *device, h *model.History) *model.View {
	if got := int(d.shown.Position()); got != h.Len() {
		panic(fmt.Sprintf("the replica shows %d operations, and was given %d", got, h.Len()))
	}
	want := h.Current()
	r.compare(d, d.shown, want)
	return want
}

// past checks view(at, from).
func (r *referee) past(d *device, h *model.History, at, from []op.ID) *model.View {
	s, want := d.past(at, from), h.View(at, from)
	defer s.Release()
	r.compare(d, s, want)
	compareSingleRows(d, d.beginPast(at, from), want, h.Current())
	return want
}

// compareSingleRows asks a past view, key by key, for some of the rows that show then or now.
func compareSingleRows(d *device, view *replica.PastView, want, now *model.View) {
	defer view.Close()
	if want.Catalog.Hash() != now.Catalog.Hash() {
		return
	}
	view.RowBudget = math.MaxInt32
	for i, table := range want.Tables {
		t, rows := want.Catalog.Tables[i], slices.Concat(table.Rows, now.Tables[i].Rows)
		for n := 0; n < len(rows); n += 1 + len(rows) / *pastRows {
			var key []op.Value
			for _, c := range t.Key {
				key = append(key, rows[n][slices.Index(table.Columns, t.Columns[c].Name)])
			}
			st := sandbox.SelectKey(t, key)
			st.SQL = "SELECT *" + st.SQL[strings.Index(st.SQL, " FROM "):]
			if _, isSole := sandbox.SoleRow(want.Catalog, st); !isSole {
				continue
			}
			wanted := slices.DeleteFunc(slices.Clone(table.Rows), func(row []op.Value) bool {
				return !slices.EqualFunc(t.Key, key, func(c int, v op.Value) bool { return row[slices.Index(table.Columns, t.Columns[c].Name)] == v })
			})
			s := must(view.For(d.t.Context(), st))
			got, _, err := s.Query(d.t.Context(), st)
			s.Release()
			if err != nil || !slices.EqualFunc(got.Rows, wanted, slices.Equal) {
				panic(fmt.Sprintf("by itself, %s %v is %v (%v), and the model has %v", t.Name, key, got.Rows, err, wanted))
			}
		}
	}
}

var pastRows = flag.Int("past-rows", 2, "how many rows of each table of a past view are also asked for by their keys")

func (r *referee) compare(d *device, s *replica.Snapshot, want *model.View) {
	for p := replica.Pos(1); p <= s.Position(); p++ {
		id := s.Log().ID(p)
		if want.Live[id] != (s.Status(p) == apitype.Live) {
			panic(fmt.Sprintf("operation %s (%s, at %d) is %s, and the model says otherwise", id.Short(), s.Log().Entry(p).Kind, p, s.Status(p)))
		}
	}
	if s.View().Catalog.Hash() != want.Catalog.Hash() {
		panic("the schema is not the model's")
	}
	compareGrants(d, s, want)
	for i, table := range want.Tables {
		var key []string
		for _, column := range want.Catalog.Tables[i].Key {
			key = append(key, sandbox.Quote(table.Columns[column]))
		}
		got := d.query(s, "SELECT * FROM "+sandbox.Quote(table.Name)+" ORDER BY "+strings.Join(key, ", "))
		if !slices.Equal(got.Columns, table.Columns) || !slices.EqualFunc(got.Rows, table.Rows, slices.Equal) {
			panic(fmt.Sprintf("the replica shows\n%vand the model\n%v", &model.Table{Name: table.Name, Columns: got.Columns, Rows: got.Rows}, table))
		}
	}
	r.compareHash(s.Hash(), want.String())
}

func compareGrants(d *device, s *replica.Snapshot, want *model.View) {
	got, wanted := map[string]bool{}, map[string]bool{}
	for _, row := range d.query(s, "SELECT id FROM tidewatch_grants WHERE status = 'live'").Rows {
		got[row[0].Text()] = true
	}
	for _, g := range want.Grants {
		if g.Op != s.Log().DB() { // the founders' is not listed
			wanted[g.ID().String()] = true
		}
	}
	if !maps.Equal(got, wanted) {
		panic(fmt.Sprintf("the live grants are %.8v, and the model's %.8v", got, wanted))
	}
}

// compareHash holds hashes to being equal exactly when the views are.
func (r *referee) compareHash(hash op.ID, view string) {
	if other, seen := r.hashOf[view]; seen && other != hash {
		panic(fmt.Sprintf("one state has the hashes %s and %s:\n%s", hash.Short(), other.Short(), view))
	}
	if other, seen := r.viewOf[hash]; seen && other != view {
		panic(fmt.Sprintf("two states have the hash %s:\n%s\n%s", hash.Short(), view, other))
	}
	r.hashOf[view], r.viewOf[hash] = hash, view
}
