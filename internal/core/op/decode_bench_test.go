package op

import "testing"

// BenchmarkDecode times what a peer's ordinary write costs to decode: once as it comes, and once for the tables.
func BenchmarkDecode(b *testing.B) {
	change := Change{
		Table: 2, Verb: Update, Key: []Value{Text("riverside"), Int(700_000)}, Lives: MakeLives(1 << 60),
		Sets: []Set{{Column: 3, Add: true, Value: Int(-200)}, {Column: 4, Value: Text("blankets, in the north hall")}},
	}
	draft := Draft{DB: ID{1}, Seq: 9, Prev: ID{2}, Depth: 900, Time: 1 << 40, Uses: []GrantRef{{Op: ID{3}}}, Body: Rows{change}}
	o := must(NewSigner([32]byte{}).Sign(draft)).Op()
	b.Run("skim", func(b *testing.B) {
		b.ReportAllocs()
		var s Skimmer
		for b.Loop() {
			must(s.Skim(o.Header(), o.Parents, o.Rest()))
		}
	})
	b.Run("split", func(b *testing.B) {
		b.ReportAllocs()
		var changes []RawChange
		for b.Loop() {
			_, changes, _ = AppendSplit(changes[:0], o.Seq, o.Rest())
		}
	})
}
