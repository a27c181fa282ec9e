package tidewatch

import (
	"context"
	"errors"
	"fmt"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/core/value"
	"tidewatch.example/tidewatch/internal/coverage/receipt"
	"tidewatch.example/tidewatch/internal/enrol"
	"tidewatch.example/tidewatch/internal/enrol/invite"
	"tidewatch.example/tidewatch/internal/node"
	"tidewatch.example/tidewatch/internal/store/crypt"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/store/tables"
	"tidewatch.example/tidewatch/internal/values"
)

// A Code is a kind of failure, under the name that the HTTP API gives it. Test
// for one with errors.Is.
type Code string

func (c Code) Error() string { return string(c) }

// A write that fails with one of these has saved nothing.
const (
	ErrSyntax         Code = "syntax"          // the SQL or the schema does not compile
	ErrBadRequest     Code = "bad_request"     // an argument makes no sense
	ErrUnauthorized   Code = "unauthorized"    // over HTTP, a wrong token
	ErrAllowanceSpent Code = "allowance_spent" // this device needs a top-up
	ErrCrossPartition Code = "cross_partition" // the write would span groups
	ErrUpgradeNeeded  Code = "upgrade_needed"  // it needs rules that this build lacks
	ErrForbidden      Code = "forbidden"       // this device's grants do not allow it
	ErrNotFound       Code = "not_found"       // no such operation, key or table here
	ErrConstraint     Code = "constraint"      // a row breaks the schema
	ErrTooLarge       Code = "too_large"       // beyond a size limit
	ErrCatchingUp     Code = "catching_up"     // the replica lacks what its peers have; try again
	ErrLostWrite      Code = "lost_write"      // an earlier write that the SessionToken named is missing; the next call goes on without it
	ErrOverloaded     Code = "overloaded"      // too much is queued; try again
	ErrTimeout        Code = "timeout"         // the context ended, or the SQL ran too long
	ErrClosed         Code = "closed"          // the DB is closed
	ErrLocked         Code = "locked"          // another process has the folder open
)

// A write that fails with one of these is not saved, but what reached the disk
// may turn up after a crash. Retry it with the same request id.
const (
	ErrDiskFull Code = "disk_full"
	ErrInternal Code = "internal" // anything else, such as an I/O error
)

// Why an encrypted folder does not open. Neither changes anything in the folder.
const (
	ErrNeedsSecret Code = "needs_secret" // this process has not called [Unlock]
	ErrWrongSecret Code = "wrong_secret" // the passphrase or key is not the folder's
)

// Why a ticket does not work.
const (
	ErrTicketWrong   Code = "ticket_wrong"   // it is mistyped, or its inviter does not know it
	ErrTicketUsed    Code = "ticket_used"    // another device has joined with it
	ErrTicketVoid    Code = "ticket_void"    // its inviter has withdrawn it
	ErrTicketExpired Code = "ticket_expired" // its time is up
)

// An Error is what every call in this package fails with.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`

	cause error
}

func (e *Error) Error() string { return e.Message }

// Is matches the error's Code.
func (e *Error) Is(target error) bool { return target == e.Code }

// Unwrap returns the cause, such as context.Canceled, if there is one.
func (e *Error) Unwrap() error { return e.cause }

func errorf(code Code, format string, args ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

func badRequest(err error) error {
	if err == nil {
		return nil
	}
	return &Error{ErrBadRequest, err.Error(), err}
}

// codes is searched in order, as an error may wrap several.
var codes = []struct {
	cause error
	code  Code
}{
	{node.ErrStopped, ErrCatchingUp}, // it is being repaired; DB.wrap knows if it is closed
	{node.ErrCatchingUp, ErrCatchingUp},
	{node.ErrLostWrite, ErrLostWrite},
	{receipt.ErrInvalid, ErrBadRequest},
	{node.ErrOverloaded, ErrOverloaded},
	{sandbox.ErrBusy, ErrOverloaded},
	{sandbox.ErrRebuilding, ErrOverloaded},
	{replica.ErrSchemaChanged, ErrOverloaded},
	{tables.ErrOvertaken, ErrOverloaded},
	{invite.ErrWrong, ErrTicketWrong},
	{invite.ErrUsed, ErrTicketUsed},
	{invite.ErrVoid, ErrTicketVoid},
	{invite.ErrExpired, ErrTicketExpired},
	{invite.ErrSpent, ErrAllowanceSpent},
	{invite.ErrNoRoom, ErrOverloaded},
	{invite.ErrOtherBuild, ErrBadRequest},
	{invite.ErrRefused, ErrForbidden},
	{invite.ErrRevoked, ErrForbidden},
	{invite.ErrNotNew, ErrForbidden},
	{invite.ErrUnavailable, ErrCatchingUp},
	{invite.ErrCutOff, ErrCatchingUp},
	{invite.ErrTooMany, ErrOverloaded},
	{enrol.ErrUnreachable, ErrTimeout},
	{context.DeadlineExceeded, ErrTimeout},
	{context.Canceled, ErrTimeout},
	{disk.ErrLocked, ErrLocked},
	{values.ErrUnnamed, ErrNotFound},
	{values.ErrUnreachable, ErrTimeout},
	{values.ErrLost, ErrCatchingUp},
	{values.ErrQuota, ErrAllowanceSpent},
	{value.ErrMismatch, ErrBadRequest},
	{crypt.ErrNeedsSecret, ErrNeedsSecret},
	{crypt.ErrWrongSecret, ErrWrongSecret},
	{crypt.ErrPlain, ErrBadRequest},
	{crypt.ErrForeignFile, ErrBadRequest},
	{sandbox.ErrSyntax, ErrSyntax},
	{ledger.ErrAllowanceSpent, ErrAllowanceSpent},
	{ledger.ErrCrossPartition, ErrCrossPartition},
	{ledger.ErrUpgradeNeeded, ErrUpgradeNeeded},
	{sandbox.ErrOldBuild, ErrUpgradeNeeded},
	{schema.ErrForbidden, ErrForbidden},
	{op.ErrTooLarge, ErrTooLarge},
	{schema.ErrConstraint, ErrConstraint},
	{replica.ErrNotFound, ErrNotFound},
	{replica.ErrBadRequest, ErrBadRequest},
	{op.ErrMalformed, ErrBadRequest},
	{op.ErrSignature, ErrBadRequest},
	{ledger.ErrInvalid, ErrBadRequest},
}

func codeOf(err error) Code {
	if disk.IsFull(err) {
		return ErrDiskFull
	}
	if _, ok := errors.AsType[*schema.Error](err); ok {
		return ErrSyntax
	}
	for _, c := range codes {
		if errors.Is(err, c.cause) {
			return c.code
		}
	}
	return ErrInternal
}

// wrap gives an internal error its code.
func wrap(err error) error {
	if _, coded := err.(*Error); coded || err == nil {
		return err
	}
	return &Error{codeOf(err), err.Error(), err}
}

func (db *DB) wrap(err error) error {
	if err != nil && errors.Is(err, node.ErrStopped) && db.life.Err() != nil {
		return errorf(ErrClosed, "the database is closed")
	}
	return wrap(err)
}
