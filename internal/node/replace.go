package node

import (
	"context"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// Renewals is the replica's, once that has caught up.
func (n *Node) Renewals(ctx context.Context, device op.Key, topUp bool) (grants []replica.Grant, warning string, err error) {
	grants, err = ready(ctx, n, nil, func(context.Context) ([]replica.Grant, error) {
		return locked(n, func() (grants []replica.Grant, err error) {
			grants, warning, err = n.replica.Renewals(device, topUp)
			return grants, err
		})
	})
	return grants, warning, err
}
