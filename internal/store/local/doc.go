// Package local keeps what a folder knows that is no operation, and that no peer can give back. It also
// tells whether a folder is the one in which the device last ran, or a copy (origin.go).
//
// # The journal
//
// A [Journal] has the log's length, the operations that the log is known to have had, the time at which
// each was received, the answers to requests, and small facts by name. A repair or a drop removes none of that.
//
//	journal        the latest commits, twice, in the two halves of one file (recent.go)
//	journal.facts  all earlier commits but for their times, and a .copy (checkpoint.go)
//	journal.times  the times of the earlier commits, and a .copy (times.go)
//
// Each change is a commit: one record of entries (state.go), which is written to both halves of the first
// file and made durable by one fsync. The record of a save also has the bytes that the save adds to the log, so
// the log itself needs no fsync, and a start writes those bytes again (log.go).
//
// A save counts once its record is sound in either half. So whatever the log lacks of the journal's length
// is damage, whatever it has beyond that length is a torn write, and one bad sector changes neither verdict.
//
// When the halves are full, a checkpoint fsyncs the log, and adds the commits to the other two files.
package local
