//go:build unix

package released_test

import (
	"bytes"
	"errors"
	"slices"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/released"
)

// A recorded call changes the key of a shelter, which has a counter. That is refused now.
const countedMove = `UPDATE shelters SET id = 'college' WHERE id = 'school'`

// renaming leaves the rows that countedMove did. It has the form that the refusal advises.
var renaming = []string{
	`INSERT INTO shelters (id, name) VALUES ('college', '')`,
	`INSERT INTO supplies (shelter, item, quantity) SELECT 'college', item, quantity FROM supplies WHERE shelter = 'school'`,
	`UPDATE tasks SET shelter = 'college' WHERE shelter = 'school'`,
}

// checkFurther is checkAnswers for the writes that follow the reunion. The one statement that is now refused must
// be so, and once the row has been renamed in the other way, every later answer must be as it was.
func (r *replica) checkFurther(calls []released.Call) {
	r.t.Helper()
	at := slices.IndexFunc(calls, func(c released.Call) bool { return bytes.Contains(c.Body, []byte(countedMove)) })
	if at < 0 {
		r.checkAnswers(calls)
		return
	}
	ctx := r.t.Context()
	r.checkAnswers(calls[:at])
	if _, err := r.Exec(ctx, countedMove); !errors.Is(err, tidewatch.ErrConstraint) {
		r.t.Errorf("a change of key in a row with a counter gave %v", err)
	}
	school := must(r.Query(ctx, `SELECT * FROM shelters WHERE id = 'school'`))
	for _, sql := range append(renaming, `DELETE FROM shelters WHERE id = 'school'`) {
		must(r.Exec(ctx, sql))
	}
	for i, column := range school.Columns[1:] {
		value := "?"
		if column == "occupancy" {
			value = "recount(?)"
		}
		must(r.Exec(ctx, `UPDATE shelters SET "`+column+`" = `+value+` WHERE id = 'college'`, school.Rows[0][i+1]))
	}
	r.checkAnswers(calls[at+1:])
}
