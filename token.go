package tidewatch

import (
	"context"

	"tidewatch.example/tidewatch/internal/coverage/receipt"
	"tidewatch.example/tidewatch/internal/node"
)

// A SessionToken is a client's memory of what it has written and seen. A replica never answers a call that carries the token
// without those writes, even if its disk has gone back to a snapshot, or the writes were made on another replica.
// The call fails with [ErrCatchingUp] until the writes are there, or once with [ErrLostWrite] if they are given up.
//
// The zero SessionToken is empty, and one may serve many goroutines. To outlast the process, keep its text,
// from MarshalText, somewhere that is not restored with the replica's folder.
type SessionToken = receipt.Token

// WithSession returns a context whose calls carry a token, and bring it up to date. A stale read ignores the token.
func WithSession(ctx context.Context, token *SessionToken) context.Context {
	return receipt.NewContext(ctx, token)
}

// SessionOf is the token that a context carries, or nil.
func SessionOf(ctx context.Context) *SessionToken { return receipt.FromContext(ctx) }

// CheckSession does what each call does first: it waits until the replica has the writes that the context's token names, or says why it will not.
// It is for a caller who is about to use a method that takes no context, such as [DB.FindOp].
func (db *DB) CheckSession(ctx context.Context) error {
	return db.wrap(node.CheckToken(ctx, db.node.Load()))
}

// unchecked is for the calls that look into or mend the replica itself. A client whose write is missing needs those most.
func unchecked(ctx context.Context) context.Context { return receipt.WithoutCheck(ctx) }
