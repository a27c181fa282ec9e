package message

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/sketch"
)

var (
	newcomer  = Author{Key: &op.Key{7}}
	someOps   = [][]byte{{1, 2}, {3}}
	someSync  = Sync{sketch.Salt{1}, sketch.Sketch{{Check: 8, Count: 9}}}
	someMarks = []Landmark{{sketch.Item{Author: 5, ID: 6, Seq: 7}, 200}}
	samples   = []Message{
		&Sync{sketch.Salt{1, 2, 3, 4}, sketch.Sketch{{Item: sketch.Item{Author: 5, ID: 6, Seq: 7}, Check: 8, Count: 9}}},
		&Tips{sketch.Salt{1}, false, true, []sketch.Item{{Author: 5, ID: 6, Seq: 7}}},
		&Retry{100}, &Start{5, "revoked"}, &Credentials{someOps}, &Credit{10, 500},
		&Pull{true, []Range{{1, 2}, {9, 1}}}, &Subscribe{[]Subscription{{3, true}, {4, false}}},
		&Vouch{4}, &WantAncestors{8, []op.ID{{1}}}, &Refuse{"no"}, &Again{},
		&Have{[]Entry{{Name{newcomer, 0}, nil}, {Name{Author{Number: 900}, 77}, &op.ID{2}}}, 12345}, &Level{},
		&Compact{5000, []uint32{1, 2, 40, 4096}, []Name{{newcomer, 3}}, []op.ID{{9}}, 7, [32]byte{1}, []byte("rest")},
		&Full{3, []byte("op")}, &Routes{[]Route{{newcomer, 2}}}, &Ancestors{someOps}, &Offer{[]byte("op")}, &ForkProof{someOps},
		&Locate{someSync, someMarks}, &Landmarks{someMarks}, &SyncBelow{someSync, 70_000, []sketch.Item{{Author: 1, ID: 2, Seq: 3}}},
		&Had{[]uint64{300, 301, 900}, 12345},
	}
)

func TestEveryMessageRoundTrips(t *testing.T) {
	var frame []byte
	for _, m := range samples {
		frame = Append(frame, m)
	}
	for i, want := range samples {
		got, rest, err := Next(frame)
		if err != nil || !reflect.DeepEqual(got, want) || int(frame[0]) != i+1 {
			t.Fatalf("tag %d: got %+v, %v; want %+v", frame[0], got, err, want)
		}
		for n := range len(frame) - len(rest) {
			if _, _, err := Next(frame[:n]); err == nil {
				t.Errorf("%T cut to %d bytes was accepted", want, n)
			}
		}
		frame = rest
	}
}

func TestDistancesRoundTripAndAreSmall(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 3000 {
		span := 1 + random.IntN(limit.ReferenceDepth)
		var want []uint32
		for range 1 + random.IntN(1<<random.IntN(11)) {
			want = append(want, uint32(1+random.IntN(1+random.IntN(span))))
		}
		slices.Sort(want)
		want = slices.Compact(want)
		b := appendDistances(nil, want)
		r := codec.NewReader(b)
		if got := readDistances(nil, &r); r.Finish() != nil || !slices.Equal(got, want) {
			t.Fatalf("got %v, %v; want %v", got, r.Err(), want)
		}
		if span < 5*len(want) && len(b) > 7+len(want)*6/10 {
			t.Fatalf("%d of the last %d entries took %d bytes", len(want), span, len(b))
		}
	}
}

func FuzzNext(f *testing.F) {
	for _, m := range samples {
		f.Add(Append(nil, m))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		m, _, err := Next(frame)
		if err != nil {
			return
		}
		encoded := Append(nil, m)
		again, rest, err := Next(encoded)
		if err != nil || len(rest) > 0 || !bytes.Equal(Append(nil, again), encoded) {
			t.Fatalf("%+v came back as %+v, %v", m, again, err)
		}
	})
}

func TestDistancesAreAsSpecified(t *testing.T) {
	var distances []uint32
	for d := range uint32(17) {
		distances = append(distances, 5+d)
	}
	// One group of gaps of 1 has k = 0. The next has one gap of 7, and k = 2: 001, then 01 and 01.
	want := []byte{18, 5, 0, 3, 0xff, 0xff, 0b1010_100_1}
	if got := appendDistances(nil, append(distances, 21+7)); !slices.Equal(got, want) {
		t.Errorf("got %08b, want %08b", got, want)
	}
}
