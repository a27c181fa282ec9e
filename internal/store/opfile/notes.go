package opfile

import (
	"encoding/binary"
	"fmt"
)

// Notes is what the end mark of a file with no statement says of how complete that file is. No build writes notes any more.
type Notes struct {
	// FinalParts and ProvisionalParts are the partitions of which the writer held only a part,
	// by the grade of the source that had begun its download.
	FinalParts, ProvisionalParts []string
	// RestOf, unless it is empty, is the digest of some holdings. The writer had all of those, and the file has the rest.
	RestOf string
	// BackupOf is the writer's key, if the file is its backup.
	BackupOf string
	// Lacked is the groups that the writer did not follow, had not fetched, or might not give. A * stands for them all.
	Lacked []string
	// MadeFor is the key in the holdings for which the file was made, if they had one.
	MadeFor string
}

// The kinds of note.
const (
	noteFinalPart = 1 + iota
	noteProvisionalPart
	noteRestOf
	noteBackupOf
	noteLacked
	noteMadeFor
)

var errBadNote = fmt.Errorf("%w: the end mark has a note that cannot be read", ErrMalformed)

func parseNotes(b []byte) (n Notes, err error) {
	for len(b) > 0 {
		kind := b[0]
		length, width := binary.Uvarint(b[1:])
		if width <= 0 || length > uint64(len(b)-1-width) {
			return Notes{}, errBadNote
		}
		value := string(b[1+width:][:length])
		b = b[1+width+len(value):]
		switch kind {
		case noteFinalPart:
			n.FinalParts = append(n.FinalParts, value)
		case noteProvisionalPart:
			n.ProvisionalParts = append(n.ProvisionalParts, value)
		case noteRestOf:
			n.RestOf = value
		case noteBackupOf:
			n.BackupOf = value
		case noteLacked:
			n.Lacked = append(n.Lacked, value)
		case noteMadeFor:
			n.MadeFor = value
		default:
			return Notes{}, errBadNote
		}
	}
	return n, nil
}
