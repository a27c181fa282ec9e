package tuning

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"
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

func TestWhoeverAsksForTheLoadGetsAFreshFigure(t *testing.T) {
	var busy, idle, readings int
	m := machineMeter{open: func() (io.ReadCloser, error) {
		readings++
		return io.NopCloser(strings.NewReader(fmt.Sprintf("cpu  %d 0 0 %d 0 0 0 0 0 0\n", busy, idle))), nil
	}}
	began := time.Now()
	busy, idle = 100, 900
	m.loadAt(began)
	busy += 100
	if load := m.loadAt(began.Add(machineLookGap / 2)); load != 0.1 || readings != 1 {
		t.Errorf("soon after a reading the load is %v, from %d readings", load, readings)
	}
	if load := m.loadAt(began.Add(machineLookGap)); load != 1 {
		t.Errorf("once the machine is full the load is %v", load)
	}
}
