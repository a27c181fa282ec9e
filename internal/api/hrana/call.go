package hrana

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/budget"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/coverage/receipt"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// A call is one HTTP request, whose results are kept until they are all sent.
type call struct {
	bytes   int // of those results
	escapes int // what their JSON takes besides
	share   budget.Share
	// setback is why one of its statements failed through no fault of its own, or nil.
	setback error
	// whole is the open transaction if it began in this call and none of its statements has failed, or else nil.
	whole *transaction
}

// setbacks are the failures that come from the replica's state or the session's token, and not from a statement.
var setbacks = []error{
	tidewatch.ErrTimeout, tidewatch.ErrOverloaded, tidewatch.ErrCatchingUp, tidewatch.ErrClosed, tidewatch.ErrDiskFull, tidewatch.ErrInternal,
	tidewatch.ErrLostWrite, receipt.ErrInvalid,
}

var (
	errResults = &tidewatch.Error{Code: tidewatch.ErrTooLarge, Message: fmt.Sprintf("one call's results may have %d MB; split it", limit.ResultBytes>>20)}
	errMemory  = &tidewatch.Error{Code: tidewatch.ErrOverloaded, Message: "too many large answers are still being sent; try again"}
)

// beginCall returns the stream's new call, which must end once its answer is sent.
func (st *stream) beginCall(memory *budget.Budget) *call {
	st.call = &call{share: memory.Share()}
	return st.call
}

func (c *call) end() { c.share.Release() }

// endCall readies the stream for its next call, or closes it if nobody will get its baton.
func (st *stream) endCall(ctx context.Context) {
	st.call = nil
	if ctx.Err() != nil {
		st.close()
	}
}

// refusal says why no further statement may run, or is nil. The client sent them together
// and could not foresee a setback. If a BEGIN or a write was lost to one, going on would
// save a part of its transaction.
func (c *call) refusal() error {
	if c.setback == nil {
		return nil
	}
	return fmt.Errorf("the statement did not run, because of an earlier one: %w", c.setback)
}

// charge counts a statement's outcome, which is so many bytes and perhaps a failure. It
// fails if there is no room for that.
func (c *call) charge(bytes int, failure error) error {
	if failure != nil {
		bytes += len(failure.Error())
	}
	if slices.ContainsFunc(setbacks, func(code error) bool { return errors.Is(failure, code) }) {
		c.setback = failure
	}
	c.bytes += bytes
	switch {
	case c.bytes > limit.ResultBytes:
		c.setback = errResults
	case !c.share.Hold(c.bytes + c.escapes):
		c.setback = errMemory
	default:
		return nil
	}
	return c.setback
}

// run runs a statement as a part of the present call, and puts its outcome in an answer.
func (st *stream) run(ctx context.Context, statement tidewatch.Statement, into *answer) error {
	kind := sandbox.KindOf(statement.SQL)
	if err := st.call.refusal(); err != nil && kind != sandbox.Rollback {
		return err
	}
	wasOpen := st.session.InTransaction()
	result, err := st.runOrRerun(ctx, kind, statement)
	// Any other kind of statement has taken effect, and must not be called a failure.
	if tooMuch := st.fill(into, result, err); tooMuch != nil && kind == sandbox.Read {
		err = tooMuch
	}
	switch {
	case err != nil || !st.session.InTransaction():
		st.call.whole = nil
	case kind == sandbox.Begin:
		st.call.whole = &transaction{}
	case !wasOpen: // A SAVEPOINT has opened the transaction, and later statements may name it.
		st.call.whole = &transaction{openers: 1}
		st.call.whole.add(statement, into)
	case st.call.whole != nil:
		st.call.whole.add(statement, into)
	}
	return err
}

// An answer is what the client will be told of one statement.
type answer struct {
	result   *statementResult // nil if it is told nothing, as in a script
	wantRows bool
	// The call has been charged these for it.
	bytes, escapes int
}

// fill puts a statement's outcome in its answer, in place of any earlier outcome. It fails if the call has no room for the outcome.
func (st *stream) fill(a *answer, done tidewatch.StatementResult, failure error) error {
	var kept [][]tidewatch.Value
	if a.wantRows {
		kept = done.Rows
	}
	bytes, escapes := budget.SizeOf(done.Columns, kept), budget.EscapesIn(kept)
	st.call.escapes += escapes - a.escapes
	tooMuch := st.call.charge(bytes-a.bytes, failure)
	a.bytes, a.escapes = bytes, escapes
	if a.result != nil && failure == nil {
		*a.result = st.resultOf(done, kept)
	}
	return tooMuch
}
