package node

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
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

// handOver gives a new device the rows that the policies reserve for a lost one,
// by ordinary writes. Repeating it does no harm.
func (n *Node) handOver(ctx context.Context, from, to op.Key) error {
	latest := n.shown.current()
	catalog := latest.View().Catalog
	latest.Release()
	for _, table := range catalog.Tables {
		for _, column := range table.OwnerColumns() {
			if err := n.handOverRows(ctx, table, column, op.Text(from.String()), op.Text(to.String())); err != nil {
				return fmt.Errorf("handing over the rows of %s: %w", table.Name, err)
			}
		}
	}
	return nil
}

// handOverRows goes row by row if some are refused, since a row that this device
// may not change must not hold up the rest, and one write cannot span groups.
func (n *Node) handOverRows(ctx context.Context, t *schema.Table, column int, from, to op.Value) error {
	name, owner := sandbox.Quote(t.Name), sandbox.Quote(t.Columns[column].Name)
	update := func(condition string, values ...op.Value) error {
		sql := fmt.Sprintf("UPDATE %s SET %s = ? WHERE %s", name, owner, condition)
		_, err := n.Execute(ctx, []sandbox.Statement{{SQL: sql, Params: append([]op.Value{to}, values...)}}, nil, "")
		return err
	}
	refused := func(err error) bool {
		return errors.Is(err, schema.ErrForbidden) || errors.Is(err, schema.ErrConstraint) || errors.Is(err, op.ErrTooLarge) ||
			errors.Is(err, ledger.ErrCrossPartition)
	}
	if err := update(owner+" = ?", from); !refused(err) {
		return err
	}
	var key []string
	for _, c := range t.Key {
		key = append(key, sandbox.Quote(t.Columns[c].Name))
	}
	sql := fmt.Sprintf("SELECT %s FROM %s WHERE %s = ?", strings.Join(key, ", "), name, owner)
	owned, err := n.Query(ctx, Query{Statement: sandbox.Statement{SQL: sql, Params: []op.Value{from}}})
	if err != nil {
		return err
	}
	for _, row := range owned.Rows {
		err := update(strings.Join(key, " = ? AND ")+" = ?", row...)
		if refused(err) {
			n.logger.Warn("a row stays with the device that was replaced", "error", err)
		} else if err != nil {
			return err
		}
	}
	return nil
}
