package released

import (
	"context"
	"crypto/sha256"
	"fmt"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// A History is what a released build signed and answered in one of its own tests, under rules that no later build writes.
// See journal/standard-raise.md for how histories are recorded.
type History struct {
	// Test names the release's test.
	Test string `json:"test"`
	// Ops has the encoded operations of one database.
	Ops  [][]byte `json:"ops"`
	Logs []Log    `json:"logs"`
}

// A Log is what one device of a history held and showed.
type Log struct {
	// Ops has places in the history's Ops, in the order of their arrival.
	Ops     []int    `json:"ops"`
	Moments []Moment `json:"moments"`
}

// A Moment is what a device showed while its log had so many operations.
type Moment struct {
	Length int    `json:"length"`
	Hash   op.ID  `json:"hash"`
	Reads  []Read `json:"reads,omitempty"`
}

// A Read is a query and its answer.
type Read struct {
	SQL string `json:"sql"`
	// Params is the parameters, as op.AppendValue encodes them.
	Params []byte `json:"params,omitempty"`
	Answer string `json:"answer"`
}

// Ask runs the query, and spells its answer as Answer does. A long answer is spelt by its hash.
func (r Read) Ask(s *replica.Snapshot) string {
	result, _, err := s.Query(context.Background(), sandbox.Statement{SQL: r.SQL, Params: op.ReadValues(nil, r.Params)})
	if err != nil {
		return "an error"
	}
	answer := fmt.Sprint(result.Rows)
	if len(answer) > 300 {
		return fmt.Sprintf("%d rows with the hash %.8x", len(result.Rows), sha256.Sum256([]byte(answer)))
	}
	return answer
}
