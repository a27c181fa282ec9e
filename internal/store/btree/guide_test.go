package btree

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
)

func TestSortKeysThatDifferOrderTheirRecords(t *testing.T) {
	values := []op.Value{{}}
	for _, i := range []int64{0, 1, 2, 255, 1 << 47, 1<<53 - 1, 1 << 53, 1<<53 + 1, math.MaxInt64} {
		values = append(values, op.Int(i), op.Int(-i), op.Real(float64(i)), op.Real(float64(i)+0.5), op.Real(-0.5-float64(i)))
	}
	for _, s := range []string{"", "\x00", "\x00\x00", "\x00\x01", "\x00\xff", "\x01", "a", "a\x00", "a\x00b", "a\x01", "ab", "\xff"} {
		values = append(values, op.Text(s), op.Blob([]byte(s)))
	}
	tree := Tree{Fields: []Field{{Column: 0}, {Column: 1}}, KeyFields: 2}
	rng, told := rand.New(rand.NewPCG(1, 1)), 0
	draw := func(first op.Value) (row []op.Value, k key, sortKey []byte) {
		row = []op.Value{first, values[rng.IntN(len(values))]}
		edit, _ := tree.appendEdit(nil, row, false)
		k, _ = keyOf(edit)
		return row, k, appendSortKey(nil, &k)
	}
	pairs := 20 * len(values) * len(values)
	for i := range pairs {
		a, aKey, aSort := draw(values[i%len(values)])
		b, bKey, bSort := draw(values[i/len(values)%len(values)])
		if bytes.HasPrefix(aSort, bSort) || bytes.HasPrefix(bSort, aSort) {
			continue
		}
		if told++; bytes.Compare(aSort, bSort) != compareRecords(aKey.record, bKey.record, tree.KeyFields) {
			t.Fatalf("the sort keys of %v and %v are in the wrong order", a, b)
		}
	}
	if told < pairs*9/10 {
		t.Errorf("sort keys told only %d of %d pairs apart", told, pairs)
	}
}

func TestTheCacheOfGuidesStaysRightWithinItsBound(t *testing.T) {
	const mostBytes, pages = 40 << 10, 400
	var cache guideCache
	rng, hits := rand.New(rand.NewPCG(2, 2)), 0
	for range 20_000 {
		number := 1 + rng.Uint32N(pages)
		cells := make([][]byte, 1+number%50) // Child i has the rowids up to 10 i.
		for i := range cells {
			cells[i] = appendVarint([]byte{0, byte(number >> 8), byte(number), byte(i)}, uint64(10*i))
		}
		switch g := cache.get(number); {
		case g == nil:
			p := Page{tableInterior}
			p.fill(cells)
			cache.add(number, &p, 0, mostBytes)
		case rng.IntN(3) == 0:
			cache.remove(number)
		default:
			hits++
			want := rng.IntN(len(cells))
			if child, i := g.find(appendSortKey(nil, &key{rowID: int64(10*want - 1)})); i != want || child != number<<8|uint32(want) {
				t.Fatalf("page %d: child %d is %#x, want number %d", number, i, child, want)
			}
		}
		if cache.bytes.Len() > mostBytes+PageSize {
			t.Fatalf("the cache has %d bytes", cache.bytes.Len())
		}
	}
	if hits < 2000 {
		t.Errorf("the cache had only %d guides that were asked for", hits)
	}
}
