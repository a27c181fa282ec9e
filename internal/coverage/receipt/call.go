package receipt

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
)

// A client's call may be made of several, and may replace the error of one by another answer, as a retry does.
// So the token is checked once, by the outermost call, and loses a receipt only if that call ends with the refusal that names it.

// A call is what a context says of the client's call that it belongs to.
type call struct {
	token *Token
	// isChecked is set once the token has been checked, or is not to be.
	isChecked bool
	// hasBegun is set within Begin.
	hasBegun bool
	// isRetired is nil unless the context is from ForOneAnswer.
	isRetired *atomic.Bool
}

type contextKey struct{}

func callOf(ctx context.Context) call {
	c, _ := ctx.Value(contextKey{}).(call)
	if c.isRetired != nil && c.isRetired.Load() {
		return call{}
	}
	return c
}

// NewContext returns a context whose calls show a token, and add to it.
func NewContext(ctx context.Context, t *Token) context.Context {
	return context.WithValue(ctx, contextKey{}, call{token: t})
}

// ForOneAnswer is NewContext for a token that nobody keeps, and that is read only for an answer.
func ForOneAnswer(ctx context.Context, t *Token) context.Context {
	return context.WithValue(ctx, contextKey{}, call{token: t, isRetired: new(atomic.Bool)})
}

// Retire says that the client has been sent the token. If that is from ForOneAnswer, the context then has
// no token, so a stream makes no receipt for each of its later lines.
func Retire(ctx context.Context) {
	if c := callOf(ctx); c.isRetired != nil {
		c.isRetired.Store(true)
	}
}

// FromContext returns a context's token, or nil.
func FromContext(ctx context.Context) *Token { return callOf(ctx).token }

// ToCheck returns a context's token if that has yet to be checked, and otherwise nil.
func ToCheck(ctx context.Context) *Token {
	if c := callOf(ctx); !c.isChecked {
		return c.token
	}
	return nil
}

// WithoutCheck returns a context whose calls add to the token, and do not check it.
func WithoutCheck(ctx context.Context) context.Context {
	c := callOf(ctx)
	if c.token == nil || c.isChecked {
		return ctx
	}
	c.isChecked = true
	return context.WithValue(ctx, contextKey{}, c)
}

// Begin begins a client's call, unless the context belongs to one already. End takes the error that the client is given, or nil.
func Begin(ctx context.Context) (_ context.Context, end func(error)) {
	c := callOf(ctx)
	if c.token == nil || c.hasBegun {
		return ctx, func(error) {}
	}
	c.hasBegun = true
	return context.WithValue(ctx, contextKey{}, c), c.token.forgetTold
}

// A refusal tells a client that it goes on without some receipts.
type refusal struct {
	error
	receipts []Receipt
}

func (r refusal) Unwrap() error { return r.error }

// Refuse returns an error that takes some receipts out of the token, if it is the one that a call ends with. The client's next call then goes through.
func Refuse(reason error, receipts []Receipt) error { return &refusal{reason, receipts} }

func (t *Token) forgetTold(err error) {
	if told, isRefusal := errors.AsType[*refusal](err); isRefusal {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.entries = slices.DeleteFunc(t.entries, func(e entry) bool { return slices.Contains(told.receipts, e.Receipt) })
	}
}
