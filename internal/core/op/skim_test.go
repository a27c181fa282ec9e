package op

import (
	"reflect"
	"slices"
	"testing"
)

// FuzzSkim holds Skim to Parse: the same bytes pass, and mean the same.
func FuzzSkim(f *testing.F) {
	for _, count := range []int{1, 500} {
		rows := slices.Repeat(Rows{{Verb: Update, Key: []Value{Int(1)}, Sets: []Set{{Column: 1}, {Column: 2}}}}, count)
		v, err := NewSigner([32]byte{}).Sign(Draft{DB: ID{1}, Seq: 1, Depth: 2, Uses: []GrantRef{{Op: ID{1}}}, Body: rows})
		if err != nil {
			f.Fatal(err)
		}
		if o, err := Skim(v.Op().Encode()); err != nil || o.Skimmed() != (count > 1) {
			f.Fatalf("skimming %d changes: %v, %v", count, o, err)
		}
		f.Add(v.Op().Encode())
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		whole, err := Parse(b)
		skimmed, skimErr := Skim(b)
		if (err == nil) != (skimErr == nil) {
			t.Fatalf("Parse says %v, and Skim %v", err, skimErr)
		}
		if err == nil && (skimmed.ID != whole.ID || !reflect.DeepEqual(Verified{skimmed}.Whole().Op(), whole)) {
			t.Fatalf("skimmed %+v of %+v", skimmed, whole)
		}
	})
}
