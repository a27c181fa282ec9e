package node

import (
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// A Pulse keeps a note of the folder's progress outside the folder's records. A backup that lacks the note, and is copied over the folder, leaves the later note.
type Pulse interface {
	Note(coverage.Progress)
	Last() coverage.Progress
}

// A pulser notes the progress after each save of the device's own operations, and at the end of a run.
// Only the start, the holder of the save lock and the shutdown use it, and never two of those at once.
type pulser struct {
	out Pulse // If it is nil, the pulser does nothing.
	// These are nil until begin is called.
	floor *floorKeeper
	log   *oplog.Log
}

// begin has the floor take in the last run's note, as it does a note that a peer hands back.
func (p *pulser) begin(floor *floorKeeper, log *oplog.Log) {
	if p.floor, p.log = floor, log; p.out != nil && log.Len() > 0 {
		floor.NoteProgress(p.out.Last(), uint64(log.Len()))
	}
}

// progress names only a generation that is durable, or a crash would pass for a restore.
func (p *pulser) progress() coverage.Progress {
	if p.floor == nil {
		return coverage.Progress{}
	}
	return coverage.Progress{Generation: p.floor.savedGeneration.Load(), Saved: uint64(p.log.Len())}
}

func (p *pulser) beat() {
	if p.out != nil {
		p.out.Note(p.progress())
	}
}

// close keeps a note that is ahead, since a floor that could not be saved has to hear that note again.
func (p *pulser) close() {
	if p.out != nil && p.progress().IsAhead(p.out.Last()) {
		p.beat()
	}
}
