package disktest

import (
	"hash/maphash"
	"math/bits"
	"runtime"
	"runtime/debug"
	"sync"
)

// A ReadFault is what a Saboteur brings about.
type ReadFault string

// The faults.
const (
	FailsOnce   ReadFault = "once"
	FailsOnward ReadFault = "onward" // So do all later reads of that file.
	HangsUp     ReadFault = "cancel" // The read succeeds, after a call of HangUp.
)

// A ReadSite is a stack that reads, at its first, second, fourth or eighth read, and so on. A job makes thousands of reads, from far fewer
// sites. Unlike a read's number, its site does not depend on how goroutines take turns.
type ReadSite struct {
	stack uint64
	count uint
}

// A Saboteur lists the sites of the reads that it sees, and brings a fault at one. The zero Saboteur only lists them.
type Saboteur struct {
	Fault  ReadFault
	Target ReadSite
	HangUp func()

	mu     sync.Mutex
	counts map[uint64]uint
	sites  []ReadSite
	file   string // that the fault has struck, or empty
	stack  []byte
}

var siteSeed = maphash.MakeSeed()

// Hook is for FS.SetHook.
func (s *Saboteur) Hook(c Call) error {
	if c.Kind != Read {
		return nil
	}
	var callers [24]uintptr
	runtime.Callers(3, callers[:])
	stack := maphash.Comparable(siteSeed, callers)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.Fault == FailsOnward && s.file == c.Name {
		return ErrInjected
	}
	if s.counts == nil {
		s.counts = map[uint64]uint{}
	}
	s.counts[stack]++
	site := ReadSite{stack, s.counts[stack]}
	if bits.OnesCount(site.count) == 1 {
		s.sites = append(s.sites, site)
	}
	if site != s.Target {
		return nil
	}
	s.file, s.stack = c.Name, debug.Stack()
	if s.Fault == HangsUp {
		s.HangUp()
		return nil
	}
	return ErrInjected
}

// Sites lists those that have been reached, in order.
func (s *Saboteur) Sites() []ReadSite {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sites
}

// Stack is where the fault has struck, or nil if it has not.
func (s *Saboteur) Stack() []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.stack
}
