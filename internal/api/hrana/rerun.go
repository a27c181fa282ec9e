package hrana

import (
	"context"
	"errors"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/tables"
)

// A transaction is the statements that have run since a BEGIN of the present call. The client has seen none of
// their answers, so they may be run again. If they all succeed again, a batch's conditions hold as they did.
type transaction struct {
	statements []tidewatch.Statement
	answers    []*answer
}

func (t *transaction) add(statement tidewatch.Statement, a *answer) {
	t.statements = append(t.statements, statement)
	t.answers = append(t.answers, a)
}

// isOvertaken reports whether a COMMIT has failed only because of what arrived during its transaction.
func isOvertaken(err error) bool {
	return errors.Is(err, tables.ErrOvertaken) || errors.Is(err, replica.ErrSchemaChanged)
}

// rerun saves an overtaken transaction as one that is sent whole, and replaces its answers.
func (st *stream) rerun(ctx context.Context, t *transaction) error {
	return st.session.Rerun(ctx, t.statements, func(i int, done tidewatch.StatementResult) {
		st.fill(t.answers[i], done, nil) // It is saved, so a lack of room stops only later statements.
	})
}
