package oplog

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/local"
	"tidewatch.example/tidewatch/internal/store/opfile"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func signer(n int) *op.Signer { return op.NewSigner([32]byte{byte(n), byte(n >> 8), byte(n >> 16), 1}) }

// tiny makes a few hundred operations take every path that millions do.
var tiny = Options{Own: signer(1).Key(), RecentOps: 20, RecentBytes: 700, CachedEntries: 8, CheckpointOps: 25, Inline: true,
	Journal: local.Options{LapBytes: 32 << 10}}

func mustOpen(t testing.TB, folder disk.FS, o Options) *Log {
	t.Helper()
	l, err := Open(folder, o)
	check(t, err)
	return l
}

// An item is an operation with all that the log should say of it.
type item struct {
	v        op.Verified
	parents  []Pos // ascending
	prev     Pos
	depth    uint32
	mark     Mark
	note     []byte
	received int64
}

// A history is the slow, obvious model of a log, and a source of operations.
type history struct {
	items   []item
	rng     *rand.Rand
	signers []*op.Signer
	clock   int64
}

func newHistory(seed uint64, authors int) *history {
	h := &history{rng: rand.New(rand.NewPCG(seed, 1))}
	for n := range authors {
		h.signers = append(h.signers, signer(n))
	}
	return h
}

func (h *history) len() Pos        { return Pos(len(h.items)) }
func (h *history) at(p Pos) *item  { return &h.items[p-1] }
func (h *history) op(p Pos) *op.Op { return h.at(p).v.Op() }

// prefix is the history's first n operations, to go on from in another way.
func (h *history) prefix(n Pos) *history {
	return &history{slices.Clone(h.items[:n]), h.rng, h.signers, h.clock + 1e6}
}

// add signs the next operation.
func (h *history) add(s *op.Signer, prev Pos, parents []Pos, body op.Body) *item {
	h.clock++
	d, it := op.Draft{Seq: 1, Time: h.clock, Body: body}, item{prev: prev, depth: 1}
	if h.len() == 0 {
		d.Body = op.Genesis{Founders: []op.Key{s.Key()}, Threshold: 1, Schema: "s"}
	} else {
		d.DB, d.Uses = h.op(1).ID, []op.GrantRef{{Op: h.op(1).ID}}
		it.parents = append(slices.Clone(parents), 1, max(prev, 1))
	}
	if prev != 0 {
		d.Seq, d.Prev = h.op(prev).Seq+1, h.op(prev).ID
	}
	slices.Sort(it.parents)
	it.parents = slices.Compact(it.parents)
	for _, p := range it.parents {
		d.Parents, it.depth = append(d.Parents, h.op(p).ID), max(it.depth, h.at(p).depth+1)
	}
	if h.len() > 0 {
		d.Depth, d.Catalog = it.depth, [32]byte{byte(h.len() / 50)}
	}
	var err error
	if it.v, err = s.Sign(d); err != nil {
		panic(err)
	}
	h.items = append(h.items, it)
	return h.at(h.len())
}

func row(size int) op.Body {
	return op.Rows{{Verb: op.Insert, Key: []op.Value{op.Text(strings.Repeat("x", size))}}}
}

// random adds an operation of any shape. Even authors fork.
func (h *history) random() *item {
	rng := h.rng
	author := rng.IntN(1 + rng.IntN(len(h.signers)))
	s, prev := h.signers[author], h.len()
	for skip := author%2 == 0 && rng.IntN(4) == 0; prev > 0; prev-- {
		if h.op(prev).Author == s.Key() && (!skip || rng.IntN(2) == 0) {
			break
		}
	}
	var parents []Pos
	for range min(rng.IntN(1+rng.IntN(12)), len(h.items)) {
		parents = append(parents, h.len()-Pos(rng.IntN(min(len(h.items), 1<<rng.IntN(14)))))
	}
	bodies := []op.Body{op.Merge{}, op.Schema{Text: "t"}, row(rng.IntN(60)), row(rng.IntN(60)), row(rng.IntN(1 + rng.IntN(1+rng.IntN(5000))))}
	it := h.add(s, prev, parents, bodies[rng.IntN(len(bodies))])
	flags := rng.Uint32() >> rng.IntN(33)
	it.mark = Mark{flags, flags / 3, flags / 5}
	if rng.IntN(10) == 0 {
		it.note = fmt.Append(nil, "note ", h.clock)
	}
	return it
}

// stage appends n random operations to both.
func (h *history) stage(t testing.TB, l *Log, n int) {
	t.Helper()
	for range n {
		it := h.random()
		parents := slices.Clone(it.parents)
		h.rng.Shuffle(len(parents), func(i, j int) { parents[i], parents[j] = parents[j], parents[i] })
		if p := l.Append(it.v, parents, it.mark, it.note); p != h.len() {
			t.Fatalf("Append returned %d, want %d: %v", p, h.len(), l.Sync(0))
		}
	}
}

// sync saves what is staged, or rolls both back.
func (h *history) sync(l *Log) error {
	saved := l.Saved()
	for p := saved + 1; p <= h.len(); p++ {
		h.at(p).received = h.clock
	}
	err := l.Sync(h.clock)
	if err != nil {
		h.items = h.items[:saved]
	}
	return err
}

// grow saves that many batches of up to 20 operations.
func (h *history) grow(t testing.TB, l *Log, batches int) {
	t.Helper()
	for range batches {
		h.stage(t, l, 1+h.rng.IntN(20))
		check(t, h.sync(l))
	}
}

func (h *history) where(keep func(Pos) bool) (list []Pos) {
	for p := Pos(1); p <= h.len(); p++ {
		if keep(p) {
			list = append(list, p)
		}
	}
	return list
}

func equal[T any](t testing.TB, what string, of any, got, want T) {
	if !reflect.DeepEqual(got, want) {
		t.Helper()
		t.Fatalf("%s(%v) is %+v, want %+v", what, of, got, want)
	}
}

func equalLists(t testing.TB, what string, of any, got, want []Pos) {
	if !slices.Equal(got, want) {
		t.Helper()
		t.Fatalf("%s(%v) is %v, want %v", what, of, got, want)
	}
}

// compareReader checks every answer that a snapshot can give.
func (h *history) compareReader(t testing.TB, r *Reader) {
	t.Helper()
	equal(t, "Len", "", r.Len(), h.len())
	next, authors := Pos(1), map[op.Key]Author{}
	for p, scanned := range r.Scan(0, h.len()+1) {
		equal(t, "Scan's position", "", p, next)
		next++
		it, o := h.at(p), h.op(p)
		if _, ok := authors[o.Author]; !ok {
			authors[o.Author] = Author(len(authors))
		}
		a := authors[o.Author]
		equal(t, "KeyOf", a, r.KeyOf(a), o.Author)
		equal(t, "Entry", p, r.Entry(p), Entry{o.ID, it.prev, a, o.Seq, it.depth, it.mark, o.Body.Kind(), r.Entry(p).restBits})
		equal(t, "RestBound is tight", p, (r.Entry(p).RestBound()-1)/2 < len(o.Rest()) && len(o.Rest()) <= r.Entry(p).RestBound(), true)
		equal(t, "Scan", p, scanned, Record{a, o.Seq, o.Depth, scanned.Context, append([]Pos{}, it.parents...), o.Rest(), it.mark, it.note, it.received})
		read, err := r.Read(p)
		check(t, err)
		equal(t, "Read", p, read, scanned)
		back, err := r.Op(p)
		check(t, err)
		equal(t, "Op", p, string(back.Encode()), string(o.Encode()))
		seq, want := uint32(p)*7919%o.Seq+1, p
		for h.op(want).Seq > seq {
			want = h.at(want).prev
		}
		equalLists(t, "Ancestor", p, []Pos{r.Ancestor(p, seq), r.Ancestor(p, 0), r.Ancestor(p, o.Seq+1)}, []Pos{want, 0, 0})
	}
	check(t, r.Err())
	equal(t, "Scan's end", "", next, h.len()+1)
	equal(t, "Authors", "", r.Authors(), len(authors))
	equal(t, "Entry", next, r.Entry(next), Entry{})
	equal(t, "DB", "", r.DB(), r.ID(1))
}

// compare checks every answer that a log can give.
func (h *history) compare(t testing.TB, l *Log) {
	t.Helper()
	h.compareReader(t, &l.Reader)
	isParent, isPrev := map[Pos]bool{}, map[Pos]bool{}
	earliest := map[op.Key][]Pos{}
	for p := Pos(1); p <= h.len(); p++ {
		o := h.op(p)
		for _, parent := range h.at(p).parents {
			isParent[parent] = true
		}
		isPrev[h.at(p).prev] = true
		if int(o.Seq) > len(earliest[o.Author]) {
			earliest[o.Author] = append(earliest[o.Author], p)
		}
		absent := o.ID
		absent[31]++
		equalLists(t, "Find", p, []Pos{l.Find(o.ID), l.Find(absent)}, []Pos{p, 0})
	}
	equalLists(t, "Heads", "", l.Heads(), h.where(func(p Pos) bool { return !isParent[p] }))
	equalLists(t, "IsHead", "", h.where(l.IsHead), l.Heads())
	equal(t, "IsHead", h.len()+1, l.IsHead(h.len()+1), false)
	equalLists(t, "ControlOps", "", l.ControlOps(), h.where(func(p Pos) bool { return h.op(p).Body.Kind() > op.KindRows }))

	for _, s := range h.signers {
		a, known := l.AuthorOf(s.Key())
		names := earliest[s.Key()]
		equal(t, "AuthorOf", s.Key(), known, names != nil)
		if !known {
			continue
		}
		equal(t, "Top", a, int(l.Top(a)), len(names))
		equalLists(t, "Tips", a, l.Tips(a), h.where(func(p Pos) bool { return h.op(p).Author == s.Key() && !isPrev[p] }))
		equal(t, "Forked", a, l.Forked(a), len(l.Tips(a)) > 1)
		for seq, want := range slices.Concat([]Pos{0}, names, []Pos{0}) {
			equal(t, "At", seq, l.At(a, uint32(seq)), want)
		}
	}
	if h.len() > 0 {
		for _, digits := range []int{2, 9, 64} {
			hex := h.op(h.len()/2 + 1).ID.String()[:digits]
			equalLists(t, "FindPrefix", hex, l.FindPrefix(hex), h.where(func(p Pos) bool { return strings.HasPrefix(h.op(p).ID.String(), hex) }))
		}
	}
	check(t, l.Err())
}

// salvaged returns the ids in the salvage file, in order, having checked each signature.
func salvaged(t testing.TB, folder disk.FS) (ids []op.ID) {
	t.Helper()
	b, err := disk.ReadFile(folder, SalvageFile)
	check(t, err)
	var ops []*op.Op
	for r := opfile.NewReader(strings.NewReader(string(b))); ; {
		o, err := r.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		check(t, err)
		ids, ops = append(ids, o.ID), append(ops, o)
	}
	if slices.Contains(op.VerifyAll(ops), op.Verified{}) {
		t.Fatal("a salvaged operation is badly signed")
	}
	return ids
}
