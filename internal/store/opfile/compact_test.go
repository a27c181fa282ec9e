package opfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/coverage"
)

var (
	testDB     = op.ID{1}
	testSigner = op.NewSigner([32]byte{1})
)

// tangle makes well-formed operations with wrong signatures. Most authors write once, and a few often, with
// forks. Their parents are recent, old, or not among them at all.
func tangle(t testing.TB, count int) (ops []*op.Op) {
	template, err := testSigner.Sign(op.Draft{DB: testDB, Seq: 2, Prev: testDB, Depth: 2, Uses: []op.GrantRef{{Op: testDB}}})
	if err != nil {
		t.Fatal(err)
	}
	random := rand.New(rand.NewPCG(1, 2))
	last := map[op.Key]*op.Op{}
	for i := range count {
		h := op.Header{DB: testDB, Seq: 2, Depth: uint32(i + 1), Catalog: [32]byte{byte(random.IntN(3))}}
		var absent op.ID
		binary.LittleEndian.PutUint64(absent[:], random.Uint64())
		h.Author = op.Key(absent)
		if random.IntN(20) == 0 {
			h.Author, h.Partition = op.Key{byte(random.IntN(3))}, []string{"", "", "north"}[random.IntN(3)]
		}
		parents := []op.ID{absent}
		if prev := last[h.Author]; prev != nil && random.IntN(8) > 0 {
			h.Seq, parents = prev.Seq+1, []op.ID{prev.ID}
		}
		for range min(i, random.IntN(6)) {
			// The template's prev is its least parent.
			if id := ops[i-1-random.IntN(min(i, 1<<random.IntN(20)))].ID; id.Compare(parents[0]) > 0 {
				parents = append(parents, id)
			}
		}
		if i > remembered {
			parents = append(parents, ops[i-remembered-i%2].ID)
		}
		o, err := op.Assemble(h, slices.Compact(op.AppendSorted(nil, parents)), template.Op().Rest())
		if err != nil {
			t.Fatal(err)
		}
		ops, last[h.Author] = append(ops, o), o
	}
	return ops
}

func checkRoundTrip(t *testing.T, ops []*op.Op) {
	var file bytes.Buffer
	w := NewStatedWriter(&file, testDB, testSigner, coverage.Statement{})
	for _, o := range ops {
		w.Write(o) // An error is sticky.
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	r := NewReader(&file)
	for i, want := range ops {
		if got, err := r.Next(); err != nil || !bytes.Equal(got.Encode(), want.Encode()) {
			t.Fatalf("operation %d is read back as another: %v", i, err)
		}
	}
	if _, err := r.Next(); !errors.Is(err, io.EOF) {
		t.Errorf("at the end: %v", err)
	}
}

func TestCompactFormsOutlastEveryListOfTheMemory(t *testing.T) {
	ops := tangle(t, remembered*9/8)
	checkRoundTrip(t, slices.Concat(ops[:10], ops, ops[len(ops)-10:]))
}

func TestTheLargestOperationFitsARun(t *testing.T) {
	draft := op.Draft{DB: testDB, Seq: 1, Depth: 2, Uses: []op.GrantRef{{Op: testDB}}}
	for i := range limit.Parents - 1 {
		draft.Parents = append(draft.Parents, op.ID{2, byte(i >> 8), byte(i)})
	}
	var largest op.Verified
	var rows op.Rows
	for size := 32 << 10; size > 0; {
		change := op.Change{Table: 1, Verb: op.Insert, Key: []op.Value{op.Int(int64(len(rows)))}, Sets: []op.Set{{Column: 1, Value: op.Blob(make([]byte, size))}}}
		draft.Body = append(rows, change)
		if v, err := testSigner.Sign(draft); err == nil {
			largest, rows = v, append(rows, change)
		} else {
			size /= 2
		}
	}
	if largest.Op() == nil || largest.Op().Size() < limit.OpBytes-100 {
		t.Fatal("the operation is not as large as can be")
	}
	checkRoundTrip(t, append(tangle(t, 4), largest.Op()))
}

func FuzzCompactForms(f *testing.F) {
	var run []byte
	c := newCompactor()
	for _, o := range tangle(f, 40) {
		run = c.append(run, o)
	}
	f.Add(run)
	f.Fuzz(func(t *testing.T, run []byte) {
		var e expander
		var ops []*op.Op
		for r := codec.NewReader(run); r.Len() > 0; {
			o, err := e.read(&r, testDB)
			if err != nil {
				break
			}
			ops = append(ops, o)
		}
		checkRoundTrip(t, ops)
	})
}
