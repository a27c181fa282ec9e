package tuning

import (
	"strings"
	"testing"
)

func TestTheMachinesLoadCountsStolenTimeAndNotWaitsForTheDisk(t *testing.T) {
	var m machineMeter
	m.read(strings.NewReader("cpu  1000 0 1000 9000 50 0 0 0 0 0\ncpu0 1 2 3\n"))
	if load := m.read(strings.NewReader("cpu  1030 0 1010 9015 60 0 5 30 0 0\ncpu0 1 2 3\n")); load != 0.75 {
		t.Errorf("the load is %v, want 0.75", load)
	}
	if load := m.read(strings.NewReader("")); load != 0 {
		t.Errorf("with no counters the load is %v", load)
	}
}
