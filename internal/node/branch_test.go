package node

import (
	"bytes"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

func (h *host) backup() []byte {
	var file bytes.Buffer
	must(0, h.Export(h.ctx(), &file, replica.Holdings{}))
	return file.Bytes()
}

func (h *host) restore(files ...[]byte) {
	for _, file := range files {
		must(h.Import(h.ctx(), bytes.NewReader(file), 0, nil))
	}
}

// A theft is an owner who has written a and b, and a copy of its key that has written 1, 2 and 3 after a.
type theft struct {
	founder, owner *host
	// These are the offsets in the owner's log of the frames of a and b, and of what follows.
	offsets       [3]int64
	early, stolen []byte // backups of the owner before it has heard of the theft, and of the thief
}

func newTheft(t *testing.T) (s theft) {
	s.founder = foundHost(t)
	s.owner = s.founder.enrol()
	must(0, s.owner.Pause())
	s.offsets[0] = s.owner.size(logFile)
	s.owner.note("a")
	s.offsets[1] = s.owner.size(logFile)
	thief := s.emptyDevice()
	thief.restore(s.owner.backup())
	s.owner.note("b")
	s.offsets[2], s.early = s.owner.size(logFile), s.owner.backup()
	for _, id := range "123" {
		thief.note(string(id))
	}
	s.stolen = thief.backup()
	s.owner.restore(s.stolen)
	s.founder.restore(s.stolen, s.early)
	return s
}

func (s theft) emptyDevice() *host {
	return must(s.owner.startOffline(disktest.New()))
}

// repair damages one of the owner's writes, which then comes back from the founder.
func (s theft) repair(write int) *host {
	h := s.owner
	h.Close()
	h.fs.Flip(logFile, (s.offsets[write]+s.offsets[write+1])/2, 3)
	h.config.Offline = false
	h = startHost(h.t, h.fs, h.config)
	h.eventually("the log is repaired", func() bool { return h.synced() && !must(replica.NeedsRepair(h.fs)) })
	return h
}

func TestADeviceKeepsToItsOwnBranchAfterARepairOrARestore(t *testing.T) {
	restored := func(s theft, files ...[]byte) *host {
		h := s.emptyDevice()
		h.restore(files...)
		return h
	}
	for name, recovery := range map[string]func(theft) *host{
		"its last write is damaged":   func(s theft) *host { return s.repair(1) },
		"an earlier write is damaged": func(s theft) *host { return s.repair(0) },
		"its backup is older":         func(s theft) *host { return restored(s, s.early, s.stolen) },
		"its backup has the theft":    func(s theft) *host { return restored(s, s.owner.backup()) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newTheft(t)
			h := recovery(s)
			h.Node = must(h.Restart())
			must(0, h.WaitReady(h.ctx()))
			last := h.note("c")
			s.founder.restore(h.backup())
			revocation := replica.Revocation{Key: h.key, KeepThrough: []op.ID{last}}
			must(s.founder.Do(s.founder.ctx(), replica.Action{Revoke: &revocation}))
			s.founder.wantNotes("abc")
		})
	}
}
