package replica

import (
	"strconv"
	"time"
)

// oldDiskFact is the name in the journal of the time that NoteOldDisk has last recorded.
const oldDiskFact = "old disk accepted"

// NoteOldDisk records that the owner has had the replica go on, although its disk may lack some of what the device has signed.
func (r *Replica) NoteOldDisk(now time.Time) error {
	return r.Log.Journal().Put(oldDiskFact, strconv.AppendInt(nil, millis(now), 10))
}

// OldDiskAcceptedMs is the last time that NoteOldDisk has recorded, or 0. It is safe on any goroutine.
func (r *Replica) OldDiskAcceptedMs() int64 {
	ms, _ := strconv.ParseInt(string(r.Log.Journal().Get(oldDiskFact)), 10, 64)
	return ms
}
