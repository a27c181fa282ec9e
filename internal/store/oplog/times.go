package oplog

// No peer knows when this replica received an operation, so the time in its frame has a second copy in
// timesFile. That holds a record like those of receivedFile for each position. It is read only for
// the operations that damage has destroyed, and a failure to write it does not fail a Sync.
const timesFile = "ops.times"

func timeOffset(p Pos) int64 { return int64(p-1) * receivedBytes }

// stagedTimes returns the records of the staged operations.
func (l *Log) stagedTimes(received int64) []byte {
	b := make([]byte, 0, int(l.len-l.saved)*receivedBytes)
	for p := l.saved + 1; p <= l.len; p++ {
		e := l.Entry(p)
		b = appendTime(b, l.KeyOf(e.Author), e.ID, received)
	}
	return b
}

// writeTimes writes what stagedTimes has returned, once those operations are durable.
func (l *Log) writeTimes(records []byte) {
	_, _ = l.timeCopies.WriteAt(records, timeOffset(l.saved+1))
}

// restoreTimes writes the times of a replayed Sync, if a crash has taken them from the end of timesFile.
func (r *recovery) restoreTimes(received int64) {
	if timeOffset(r.len+1) > r.timesSize {
		r.writeTimes(r.stagedTimes(received))
	}
}

// keepTimesAfter moves to receivedFile the times of the positions beyond all that the log is known to have had.
// A time is written only once its operation is durable, so those operations were received, and may come back.
func (r *recovery) keepTimesAfter(known Pos) error {
	if r.timesSize < timeOffset(known+2) {
		return nil
	}
	w, err := appendToReceived(r.fs, 0)
	if err != nil {
		return err
	}
	for p := known + 1; timeOffset(p+1) <= r.timesSize; p++ {
		if record, isSound := r.copiedTime(p); isSound {
			w.out.Write(record)
		}
	}
	return w.finish(nil)
}

// cutTimes drops the times of the positions that other operations will take.
func (r *recovery) cutTimes() error {
	keep := timeOffset(r.saved + 1)
	if r.timesSize <= keep {
		return nil
	}
	if err := r.timeCopies.Truncate(keep); err != nil {
		return err
	}
	return r.timeCopies.Sync()
}

// copiedTime returns the record that timesFile has for a position, if that is sound.
func (r *recovery) copiedTime(p Pos) (record []byte, ok bool) {
	record = make([]byte, receivedBytes)
	n, _ := r.timeCopies.ReadAt(record, timeOffset(p))
	_, ok = checked(record[:n], 0)
	return record, ok && n == receivedBytes
}
