package node

import (
	"bytes"
	"errors"
	"testing"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

func (h *host) backup() []byte {
	var file bytes.Buffer
	must(0, h.Export(h.ctx(), &file, apitype.Holdings{}))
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
	b             op.ID
	early, stolen []byte // backups of the owner before it has heard of the theft, and of the thief
}

func newTheft(t *testing.T) (s theft) {
	s.founder = foundHost(t)
	s.owner = s.founder.enrol()
	must(0, s.owner.Pause())
	s.owner.config.AcceptOldDisk = true // The thief's writes will look like its own lost ones.
	s.owner.Node = must(s.owner.Restart())
	s.offsets[0] = s.owner.size(logFile)
	s.owner.note("a")
	s.offsets[1] = s.owner.size(logFile)
	thief := s.emptyDevice()
	thief.restore(s.owner.backup())
	s.b = s.owner.note("b")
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

func (s theft) restored(files ...[]byte) *host {
	h := s.emptyDevice()
	h.restore(files...)
	return h
}

// linked is a device that has only the owner's key, and has fetched the rest from the founder.
func (s theft) linked() *host {
	s.owner.Close()
	config := s.owner.config
	config.Offline = false
	h := startHost(s.owner.t, disktest.New(), config)
	h.eventually("it has fetched everything", h.synced)
	return h
}

// repair damages one of the owner's writes, which then comes back from the founder.
func (s theft) repair(write int) *host {
	h := s.owner
	h.Close()
	settleLog(h.fs)
	h.fs.Flip(logFile, (s.offsets[write]+s.offsets[write+1])/2, 3)
	h.config.Offline = false
	h = startHost(h.t, h.fs, h.config)
	h.eventually("the log is repaired", func() bool { return h.synced() && !must(replica.NeedsRepair(h.fs)) })
	return h
}

func TestADeviceKeepsToItsOwnBranchAfterARepairOrARestore(t *testing.T) {
	for name, c := range map[string]struct {
		recovery func(theft) *host
		isGuess  bool // A file may be anyone's.
	}{
		"its last write is damaged":   {func(s theft) *host { return s.repair(1) }, false},
		"an earlier write is damaged": {func(s theft) *host { return s.repair(0) }, false},
		"its backup is older":         {func(s theft) *host { return s.restored(s.early, s.stolen) }, true},
		"its backup has the theft":    {func(s theft) *host { return s.restored(s.owner.backup()) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTheft(t)
			h := c.recovery(s)
			h.Node = must(h.Restart())
			must(0, h.WaitReady(h.ctx()))
			last := h.note("c")
			s.founder.restore(h.backup())
			revocation := apitype.Revocation{Key: h.key, KeepThrough: []op.ID{last}, CancelUnordered: c.isGuess}
			must(s.founder.Do(s.founder.ctx(), replica.Action{Revoke: &revocation}))
			s.founder.wantNotes("abc")
		})
	}
}

// In each case the device's next writes continue the thief's branch.
func TestNoGuessAtABranchDecidesWhatACutCancels(t *testing.T) {
	for name, recovery := range map[string]func(theft) *host{
		"another device's export": func(s theft) *host { return s.restored(s.founder.backup()) },
		"a file with one branch":  func(s theft) *host { return s.restored(s.stolen) },
		"the key alone":           theft.linked,
		"a link and then its backup": func(s theft) *host {
			h := s.linked()
			h.restore(s.early)
			return h
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTheft(t)
			h := recovery(s)
			must(0, h.WaitReady(h.ctx()))
			h.note("c")
			last := h.note("d")
			s.founder.restore(h.backup())
			revocation := apitype.Revocation{Key: h.key, KeepThrough: []op.ID{last}}
			_, err := s.founder.Do(s.founder.ctx(), replica.Action{Revoke: &revocation})
			if !errors.Is(err, schema.ErrConstraint) {
				t.Fatalf("the cut was not refused: %v", err)
			}
			s.founder.wantNotes("123abcd")

			revocation.KeepThrough = []op.ID{s.b}
			must(s.founder.Do(s.founder.ctx(), replica.Action{Revoke: &revocation}))
			s.founder.wantNotes("ab")
		})
	}
}

// The backup lacks b, so the restored device's c has the same prev as that.
func TestACutDoesNotSilentlyCancelWhatARestoredDeviceHadLost(t *testing.T) {
	founder := foundHost(t)
	owner := founder.enrol()
	must(0, owner.Pause())
	owner.note("a")
	backup := owner.backup()
	lost := owner.note("b")
	founder.restore(owner.backup())

	restored := must(owner.startOffline(disktest.New()))
	restored.restore(backup)
	must(0, restored.WaitReady(restored.ctx()))
	restored.note("c")
	last := restored.note("d")
	founder.restore(restored.backup())

	revocation := apitype.Revocation{Key: owner.key, KeepThrough: []op.ID{last}}
	_, err := founder.Do(founder.ctx(), replica.Action{Revoke: &revocation})
	founder.wantNotes("abcd")
	if !errors.Is(err, schema.ErrConstraint) {
		t.Fatalf("the cut was not refused: %v", err)
	}

	revocation.KeepThrough = []op.ID{last, lost}
	must(founder.Do(founder.ctx(), replica.Action{Revoke: &revocation}))
	founder.wantNotes("abcd")
}
