package hrana

import (
	"context"
	"errors"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/node"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/store/tables"
)

// A transaction is the statements that have run since a BEGIN of the present call. The client has seen none of
// their answers, so they may be run again. If they all succeed again, a batch's conditions hold as they did.
type transaction struct {
	statements []tidewatch.Statement
	answers    []*answer
	openers    int // 1 if the first statement is the SAVEPOINT that opened the transaction, and otherwise 0
}

func (t *transaction) add(statement tidewatch.Statement, a *answer) {
	t.statements = append(t.statements, statement)
	t.answers = append(t.answers, a)
}

// runOrRerun runs a statement. If that fails only because of others' writes or of a rebuild, it runs the present call's transaction again.
func (st *stream) runOrRerun(ctx context.Context, kind sandbox.Kind, statement tidewatch.Statement) (tidewatch.StatementResult, error) {
	result, err := st.session.Run(ctx, statement.SQL, statement.Args...)
	switch whole := st.call.whole; {
	case whole == nil:
	case (kind == sandbox.Commit || kind == sandbox.Release) && isOvertaken(err):
		err = st.rerun(ctx, whole)
	case errors.Is(err, node.ErrTxOutdated), errors.Is(err, sandbox.ErrRebuilding) && len(whole.statements) > 0: // A first statement has waited already.
		if err = st.reread(ctx, whole); err == nil {
			return st.session.Run(ctx, statement.SQL, statement.Args...)
		}
	}
	return result, err
}

// reread runs again, under the write lock, the statements before the one that has failed, and replaces the answers.
func (st *stream) reread(ctx context.Context, t *transaction) error {
	if err := st.session.Restart(ctx); err != nil {
		return err
	}
	for i := t.openers; i < len(t.statements); i++ {
		done, err := st.session.Run(ctx, t.statements[i].SQL, t.statements[i].Args...)
		if err == nil {
			err = st.fill(t.answers[i], done, nil)
		}
		if err != nil {
			st.call.setback = err // The write has not run, through no fault of its own.
			return err
		}
	}
	return nil
}

// isOvertaken reports whether a COMMIT has failed only because of what arrived during its transaction.
func isOvertaken(err error) bool {
	return errors.Is(err, tables.ErrOvertaken) || errors.Is(err, replica.ErrSchemaChanged) || errors.Is(err, sandbox.ErrRebuilding)
}

// rerun saves an overtaken transaction as one that is sent whole, and replaces its answers.
func (st *stream) rerun(ctx context.Context, t *transaction) error {
	return st.session.Rerun(ctx, t.statements, func(i int, done tidewatch.StatementResult) {
		st.fill(t.answers[i], done, nil) // It is saved, so a lack of room stops only later statements.
	})
}
