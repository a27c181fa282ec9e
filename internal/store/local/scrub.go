package local

// Scrub leaves a checkpoint, and then overwrites the commits in RecentFile, which hold copies of the log's latest frames.
func (j *Journal) Scrub() error {
	if j.folder == nil {
		return nil
	}
	j.writing.Lock()
	defer j.writing.Unlock()
	j.needsCheckpoint = true
	if err := j.prepare(); err != nil {
		return err
	}
	r := &j.recent
	zeros := make([]byte, min(r.zeroedTo, r.half)-firstCommitAt)
	for _, start := range []int64{firstCommitAt, r.half + firstCommitAt} {
		if _, err := r.file.WriteAt(zeros, start); err != nil {
			return err
		}
	}
	return r.file.Sync()
}
