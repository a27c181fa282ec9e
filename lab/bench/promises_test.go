//go:build linux

package bench

import (
	"testing"
	"time"
)

func TestTheResultCountsLostWrites(t *testing.T) {
	f := newFake()
	delete(f.log.Writes, f.answers[5].Op)
	if r := f.result(t); r.Get("writes_saved") != 1000 || r.Get("writes_lost") != 1 {
		t.Errorf("%v writes of %v are lost, want 1 of 1000", r.Get("writes_lost"), r.Get("writes_saved"))
	}
}

func TestTheResultSaysWhetherTheSlowestMachineConvergedInTime(t *testing.T) {
	for took, want := range map[time.Duration]bool{29 * time.Second: true, 31 * time.Second: false} {
		f := newFake()
		f.records[1].Converged = f.plan[len(f.plan)-1].Due + took
		if r := f.result(t); r.Get("converged_in_30_s") != want || r.Get("writes_lost") != 0 {
			t.Errorf("after %v: converged_in_30_s is %v, and %v writes are lost", took, r.Get("converged_in_30_s"), r.Get("writes_lost"))
		}
	}
}
