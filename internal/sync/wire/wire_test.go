package wire

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/coverage"
)

var (
	short   = Name{Prefix: 0xabcdef << 40, Length: 3, Seq: 300}
	long    = Name{Prefix: 0x0102030405060708, Length: 8, Seq: 1, ID: &op.ID{7}}
	samples = []Sample{{short, 5, 1}, {long, 1 << 31, 70_000}}
)

func everyMessage() []Message {
	return []Message{
		&Hello{Version, 1, Salt{1, 2, 3, 4}, ""}, &Hello{Version, 1, Salt{}, "v1.2.3 linux/arm64"}, &Ping{9}, &Pong{1 << 31},
		&Follow{Everything}, &Follow{}, &Follow{Scope{Groups: []string{"a", "b"}}},
		&Locate{samples}, &Open{12}, &Tips{true, samples}, &Credentials{[][]byte{{1}, {2, 3}}}, &Granted{[][]byte{{4}}},
		&Credit{Done: 500, Saved: 400, Window: MaxWindow, Allowance: 1 << 40},
		&Pull{[]Run{{100, 3}, {7, 1}, {4000, MaxWindow}}}, &PullFull{3}, &Identify{Run{4, 5}},
		&WantAncestors{[]op.ID{{1}}, 7, []op.ID{{2}}}, &Refuse{"no", [32]byte{5}}, &Checkpoints{samples},
		&Start{8, Everything, []Name{short}, "until then"}, &Again{},
		&Entries{3, []Entry{{short, 1}, {long, largestClass}}, 77}, &Level{}, &Catalog{[32]byte{1}},
		&Push{1, 2, []byte{3}}, &Answer{[]byte{4}}, &Full{[]byte{5}}, &Skip{6},
		&IDs{[]op.ID{{1}, {2}}}, &Ancestors{true, [][]byte{{1}}}, &Quiet{8},
		&WantLost{[]op.ID{{1}}}, &Lost{[][]byte{{1}}}, &Confirm{"a", []op.SignedHeader{{Header: op.Header{Seq: 1, Depth: 2}}}}, &Confirmed{true}, &Insider{[32]byte{1}},
		&Narrowed{Scope{Groups: []string{"a"}}}, &Offer{[]op.ID{{1}}}, &Lacking{[]op.ID{{1}}},
		&Dropped{"a"}, &Probe{3}, &Standing{3, 2, true, MaxAbsence, true, Scope{Groups: []string{"a", "b"}}, Scope{Groups: []string{"b"}}},
		&Progress{true, Note{coverage.Progress{Generation: 1, Saved: 2}, op.Signature{3}}},
		&Heads{[]Name{short, long}}, &Stalled{5}, &Hint{op.Hint{1}}, &Keepers{true, KeeperList{[]op.Key{{1}}, op.Signature{2}}}, &Inquiry{Everything}, &Unwanted{7},
		&Routes{true, []Route{{1, Wanted}, {0xfedcba, Spared}}},
		&LastWrites{"a", []op.SignedHeader{{Header: op.Header{Seq: 1, Depth: 2}}}},
		&Restate{}, &Statement{coverage.Statement{Parts: []coverage.Part{{Follows: true, Heads: []op.ID{{1}}}, {Partition: "a", IsWhole: true, Lacks: []op.ID{{2}}}}}},
		&Signed{op.SignedHeader{Header: op.Header{Partition: "a", Seq: 1, Depth: 2}, Sig: op.Signature{2}}},
	}
}

func TestMessagesSurviveAFrame(t *testing.T) {
	want := everyMessage()
	kinds := map[reflect.Type]bool{}
	for got, err := range new(Decoder).Messages(Frame(want...)) {
		if err != nil || !reflect.DeepEqual(got, want[0]) {
			t.Fatalf("got %+v (%v), want %+v", got, err, want[0])
		}
		kinds[reflect.TypeOf(got)] = true
		want = want[1:]
	}
	known := slices.DeleteFunc(slices.Clone(makers[:]), func(maker func() Message) bool { return maker == nil })
	if len(want) > 0 || len(kinds) != len(known) {
		t.Errorf("%d messages are left, and %d kinds of %d were read", len(want), len(kinds), len(known))
	}
}

// The bytes here come from docs/protocol/sync.md, and not from the encoder.
func TestTheBytesAreAsSpecified(t *testing.T) {
	record := Record{PrevDistance: 2, Depth: 9, Far: []Name{short}, Near: DistancesOf(1, 4, 9), Rest: []byte{0xff}}
	for want, got := range map[string][]byte{
		"14030101abcdefac024d00000000000000": Frame(&Entries{3, []Entry{{short, 1}}, 77}),
		"0a02c801030501":                     Frame(&Pull{[]Run{{100, 3}, {100, 1}}}),
		"03090100abcdefac0201711202ff":       record.Append(nil, 2),
	} {
		if hex.EncodeToString(got) != want {
			t.Errorf("got %x, want %s", got, want)
		}
	}
}

func TestMalformedMessagesAreRefused(t *testing.T) {
	for name, frame := range map[string][]byte{
		"an unknown tag":       {14},
		"a tag beyond all":     {127},
		"a tag of version 8":   {128, 1, 0},
		"a short greeting":     {tagHello, 2, 2, 1},
		"no entries":           Frame(&Entries{}),
		"a seq of zero":        Frame(&Entries{Entries: []Entry{{Name: Name{Length: 3}}}}),
		"too large a class":    Frame(&Entries{Entries: []Entry{{short, largestClass + 1}}}),
		"too wide a window":    Frame(&Credit{Window: MaxWindow + 1}),
		"saved beyond done":    Frame(&Credit{Done: 1, Saved: 2}),
		"a run before entry 0": {tagPull, 1, 1, 1},
		"groups out of order":  Frame(&Follow{Scope{Groups: []string{"b", "a"}}}),
		"checkpoints descend":  Frame(&Checkpoints{[]Sample{samples[1], samples[0]}}),
		"a push of no hops":    Frame(&Push{Back: 1}),
	} {
		for m, err := range new(Decoder).Messages(frame) {
			if err == nil {
				t.Errorf("%s was read as %+v", name, m)
			}
		}
	}
}

func randomDistances(random *rand.Rand, count, span int) []uint64 {
	var distances []uint64
	for _, d := range random.Perm(span)[:count] {
		distances = append(distances, uint64(d+1))
	}
	slices.Sort(distances)
	return distances
}

func TestRecordsSurvive(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	cases := [][]uint64{{MaxDistance}, {1, MaxDistance}}
	for range 200 {
		span := 1 + random.IntN(MaxDistance>>random.IntN(12))
		cases = append(cases, randomDistances(random, 1+random.IntN(min(span, limit.Parents-3)), span))
	}
	for i, near := range cases {
		want := []Record{{Author: op.Key{1}, Partition: "g"}, {PrevID: &op.ID{2}}, {PrevDistance: MaxDistance}, {}}[i%4]
		want.Depth, want.Far, want.Near, want.Rest = 7, []Name{short, long}, DistancesOf(near...), []byte("rest")
		var got Record
		seq := uint32(1 + i%4)
		if err := got.Decode(want.Append(nil, seq), seq); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("got %+v (%v), want %+v", got, err, want)
		}
	}
	for _, near := range [][]uint64{{MaxDistance + 1}, randomDistances(random, limit.Parents, 2000)} {
		if new(Record).Decode((&Record{Near: DistancesOf(near...)}).Append(nil, 2), 2) == nil {
			t.Errorf("%d parents, up to %d back, were accepted beside prev", len(near), near[len(near)-1])
		}
	}
}

func TestClassesHoldTheirSizes(t *testing.T) {
	for size, want := range map[int]Class{0: 0, 128: 0, 129: 1, 256: 1, 257: 2, limit.OpBytes: largestClass} {
		if got := ClassOf(size); got != want || got.Bytes() < size {
			t.Errorf("%d bytes are in class %d, want %d", size, got, want)
		}
	}
}

// FuzzFrame requires that whatever is read is written again in a form that reads the same.
func FuzzFrame(f *testing.F) {
	for _, m := range everyMessage() {
		f.Add(Frame(m))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		for m, err := range new(Decoder).Messages(frame) {
			if err != nil {
				return
			}
			for again, err := range new(Decoder).Messages(Frame(m)) {
				if err != nil || !bytes.Equal(Frame(again), Frame(m)) {
					t.Fatalf("%+v was read again as %+v (%v)", m, again, err)
				}
			}
		}
	})
}

func FuzzRecord(f *testing.F) {
	f.Add((&Record{Far: []Name{long}, Near: DistancesOf(1, 2, 900, MaxDistance)}).Append(nil, 2), uint32(2))
	f.Fuzz(func(t *testing.T, b []byte, seq uint32) {
		var record, again Record
		if record.Decode(b, seq) != nil {
			return
		}
		if near := record.Near.AppendTo(nil); !slices.Equal(DistancesOf(slices.Sorted(slices.Values(near))...), record.Near) || slices.Contains(near, 0) {
			t.Fatalf("the distances are %v", record.Near)
		}
		if err := again.Decode(record.Append(nil, seq), seq); err != nil || !reflect.DeepEqual(record, again) {
			t.Fatalf("%+v was read again as %+v (%v)", record, again, err)
		}
	})
}
