//go:build linux

package bench

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewatch.example/tidewatch/lab/check"
	"tidewatch.example/tidewatch/lab/load"
)

// The records of a large run are copied off its machines, so they must stay small.
func TestTheRecordOfTenMinutesOn80MachinesIsSmall(t *testing.T) {
	const machines, replicas, seconds = 80, 13, 650
	rng := rand.New(rand.NewPCG(1, 1))
	noise := func(n, around int) (s Series) {
		for range n {
			s = append(s, int32(around+rng.IntN(around/2)))
		}
		return s
	}
	r := &Record{Scenario: Scenario{Nodes: 1000, Rate: 2000, Length: 605 * time.Second}, Saved: make([]check.Tally, seconds)}
	r.Timeline = MachineTimeline{noise(seconds, 300), noise(seconds, 40), noise(seconds, 300), noise(seconds, 800), noise(seconds*fsyncProbes, 3000)}
	writes := int(r.Scenario.Rate * r.Scenario.Length.Seconds())
	for n := range writes {
		due := time.Duration(n) * time.Second / 2000
		if rng.IntN(r.Scenario.sample(r.Common, 0).Every) == 0 {
			r.Tags = append(r.Tags, load.Tag(rng.Uint64()))
			r.First = append(r.First, (due + time.Duration(rng.IntN(400))*time.Millisecond).Truncate(lagUnit))
		}
		if rng.IntN(machines) > 0 {
			continue
		}
		f := check.Fact{Depth: uint32(n/500 + rng.IntN(3)), Times: []int64{1.8e12 + due.Milliseconds() + rng.Int64N(10)}}
		f.Answer = load.Answer{N: int64(n), Sent: due, Saved: due + time.Duration(rng.IntN(50e6)), Rows: 1, Tries: 1}
		for i := range f.Op {
			f.Op[i] = byte(rng.Uint32())
		}
		r.Facts = append(r.Facts, f)
	}
	for range replicas {
		replica := ReplicaRecord{Timeline: ReplicaTimeline{noise(seconds, 200), noise(seconds, 1600), noise(seconds, 80)}}
		for range r.Tags {
			replica.Lags = append(replica.Lags, uint32(1+rng.IntN(600)))
		}
		r.Replicas = append(r.Replicas, replica)
	}

	dir := t.TempDir()
	if err := r.save(dir); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(dir, recordName(0))
	info, err := os.Stat(path)
	if err != nil {
		t.Fatal(err)
	}
	t.Log(info.Size(), "bytes")
	if info.Size() > 650_000 {
		t.Errorf("the record takes %d bytes", info.Size())
	}
	again, err := readRecord(path)
	if err != nil {
		t.Fatal(err)
	}
	for i, want := range r.Facts {
		got := again.Facts[i]
		sameOrder := load.TagOf(got.Op) == load.TagOf(want.Op) && got.Depth == want.Depth && got.Times[0] == want.Times[0]
		if got.N != want.N || !sameOrder || (got.Saved-want.Saved).Abs() > time.Millisecond {
			t.Fatalf("saved %+v, and read %+v", want, got)
		}
	}
}
