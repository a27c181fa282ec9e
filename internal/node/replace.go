package node

import (
	"context"
	"time"

	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// Renewals is the replica's, once that has caught up.
func (n *Node) Renewals(ctx context.Context, request author.RenewalRequest) (grants []replica.Grant, warning string, err error) {
	grants, err = ready(ctx, n, nil, func(context.Context) ([]replica.Grant, error) {
		return locked(n, func() (grants []replica.Grant, err error) {
			grants, warning, err = n.replica.Renewals(request)
			return grants, err
		})
	})
	return grants, warning, err
}

// Accept lets the device use the grants that an operation has made for it.
func (n *Node) Accept(ctx context.Context, maker op.ID) error {
	return n.do(ctx, func(context.Context) error {
		defer n.alertCache.expire()
		return n.save(func(time.Time) error { return n.replica.Accept(maker) })
	})
}
