package node

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
)

func TestOnlyATrickleDelaysACheckpoint(t *testing.T) {
	h := foundHost(t)
	putsOff := func(id string, work time.Duration) bool {
		h.note(id)
		h.saveMu.Lock()
		h.projector.settle()
		h.projector.unsaved = h.projector.reviewed + work // so that a slow machine changes nothing
		h.saveMu.Unlock()
		return h.projector.putOff()
	}
	if !putsOff("a", time.Millisecond) {
		t.Error("one write called for a checkpoint")
	}
	if h.projector.putOff() {
		t.Error("the checkpoint was put off after the writes had stopped")
	}
	if putsOff("b", limit.CheckpointWork) {
		t.Error("the checkpoint was put off with much to replay")
	}
}
