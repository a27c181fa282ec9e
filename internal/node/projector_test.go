package node

import (
	"testing"
)

func TestOnlyATrickleDelaysACheckpoint(t *testing.T) {
	h := foundHost(t)
	h.note("a")
	if !h.projector.putOff() {
		t.Error("one write called for a checkpoint")
	}
	if h.projector.putOff() {
		t.Error("the checkpoint was put off after the writes had stopped")
	}
	h.note("b")
	h.saveMu.Lock()
	h.projector.muchChanged = true
	h.saveMu.Unlock()
	if h.projector.putOff() {
		t.Error("the checkpoint was put off with much to replay")
	}
}
