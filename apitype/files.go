package apitype

import "tidewatch.example/tidewatch/internal/core/op"

// Holdings says what a replica has: these operations, and so their ancestors.
type Holdings struct {
	Heads []op.ID `json:"heads"`
	Tips  []Tip   `json:"tips"`
	// Checkpoints are earlier operations, for an exporter that lacks the tips.
	Checkpoints []op.ID `json:"checkpoints,omitempty"`
	// Key is the device for which the exporter's owner makes the file. That device is given only the groups that its grants cover, and
	// nothing beyond its revocation. Holdings are not signed, so JSON never sets Key: a program that has read some must name the device itself.
	Key *op.Key `json:"-"`
	// ForAnyone takes the place of Key, and lets the file have all that a backup would: every group and every value. It is for a file that adds to a backup.
	ForAnyone bool `json:"-"`
	// ClaimedKey is whose the holdings say that they are. An export for another device is refused.
	ClaimedKey *op.Key `json:"key,omitempty"`
	// Credentials show that the key has a grant, to an exporter that does not follow the group in which that was made.
	Credentials [][]byte `json:"credentials,omitempty"`
	// MissingValues has the tags of erasable values that the replica's rows name and that it lacks. The export has those that the exporter holds.
	MissingValues []string `json:"missing_values,omitempty"`
	// WithoutLostValues lets an export succeed though the exporter lacks some of its own erasable values, or finds one damaged. The file lists them.
	WithoutLostValues bool `json:"without_lost_values,omitempty"`
}

// A Tip is the last operation on one branch of an author's chain.
type Tip struct {
	Author op.Key `json:"author"`
	Seq    uint32 `json:"seq"`
	Op     op.ID  `json:"op"`
}

// Progress is how far a long job has come.
type Progress struct {
	Ops int64 `json:"ops"` // dealt with so far
	// Fraction runs from 0 to 1. It and SecondsLeft are 0 if the job's size is unknown.
	Fraction    float64 `json:"fraction"`
	SecondsLeft float64 `json:"seconds_left"`
}

// An ImportReport accounts for every operation in a file.
type ImportReport struct {
	Imported int `json:"imported"`
	Known    int `json:"known"`   // already here
	Refused  int `json:"refused"` // badly signed, invalid, or short of a parent
	// Refusals says why, for the first 1,000.
	Refusals []Refusal `json:"refusals"`
	// Warning says where the file's writer has stated that it lacks operations, if this replica lacks them too.
	// It also counts the erasable values that the rows name and that the replica still lacks.
	Warning string `json:"warning,omitempty"`
	// Values counts the erasable values that were new here. ValuesSkipped counts those that this device has erased,
	// and those that a quota kept out, which fail the import.
	Values        int `json:"values,omitempty"`
	ValuesSkipped int `json:"values_skipped,omitempty"`
}

// A Refusal says why an operation was not imported.
type Refusal struct {
	Op     op.ID  `json:"op"`
	Reason string `json:"reason"`
}

// A VerifyReport is the outcome of checking the whole history again.
type VerifyReport struct {
	OK         bool     `json:"ok"`
	Ops        int64    `json:"ops"`
	StateHash  op.ID    `json:"state_hash"` // what the replica shows
	Recomputed op.ID    `json:"recomputed"`
	Problems   []string `json:"problems"`
	Values     int      `json:"values,omitempty"` // erasable values that are sound
}

// A CSVReport is the outcome of importing rows.
type CSVReport struct {
	Rows int `json:"rows"` // in the file
	// Saved counts the rows that were inserted or updated.
	Saved int `json:"saved"`
	// Unchanged counts the rows that the table had just so already, or that its schema ignores.
	Unchanged  int `json:"unchanged"`
	Operations int `json:"operations"`
	// Failed counts the rows that cannot be saved. If there are any, none is saved.
	Failed   int           `json:"failed"`
	Problems []LineProblem `json:"problems"` // the first 1,000 of those
	// Notes says what was passed over, such as a title or a generated column. It stops at about 1,000.
	Notes []LineProblem `json:"notes"`
}

// A LineProblem says what is wrong with the row that starts at a line of a file.
type LineProblem struct {
	Line    int    `json:"line"`
	Message string `json:"message"`
}

// IsZero reports whether the holdings leave nothing out of an export.
func (h Holdings) IsZero() bool {
	return len(h.Heads)+len(h.Tips)+len(h.Checkpoints) == 0 && h.Key == nil && h.ClaimedKey == nil && !h.ForAnyone
}
