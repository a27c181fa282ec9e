package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/node/invite"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// Rights lists what a key's live grants give it, highest rank first. It leaves
// out a right that another of them includes, such as one that a thief gave itself.
func (n *Node) Rights(ctx context.Context, key op.Key) ([]invite.Right, error) {
	return reading(ctx, n, func(ctx context.Context, s *replica.Snapshot) ([]invite.Right, error) {
		const sql = `SELECT DISTINCT scope FROM tidewatch_grants WHERE key = ? AND role = ? AND status = 'live' ORDER BY scope <> '*', scope`
		catalog := s.View().Catalog
		var held []schema.Held
		var rights []invite.Right
		for _, role := range catalog.Roles { // each comes after those above it
			scopes, _, err := s.Query(ctx, sandbox.Statement{SQL: sql, Params: []op.Value{op.Text(key.String()), op.Text(role.Name)}})
			if err != nil {
				return nil, err
			}
			for _, row := range scopes.Rows {
				scope := row[0].Text()
				includes := func(h schema.Held) bool {
					return (h.Role == role.ID || catalog.Outranks(h.Role, role.ID)) && catalog.Covers(h.Scope, scope)
				}
				if !slices.ContainsFunc(held, includes) {
					held = append(held, schema.Held{Role: role.ID, Scope: scope})
					rights = append(rights, invite.Right{Role: role.Name, Scope: scope})
				}
			}
		}
		if len(rights) == 0 {
			return nil, fmt.Errorf("%w: the device %s holds no live grant; invite its owner afresh", replica.ErrNotFound, key.Short())
		}
		return rights, nil
	})
}

// LimitedRights is those of a key's Rights that have an allowance.
func (n *Node) LimitedRights(ctx context.Context, key op.Key) ([]invite.Right, error) {
	rights, err := n.Rights(ctx, key)
	if err != nil {
		return nil, err
	}
	latest := n.shown.current()
	defer latest.Release()
	catalog := latest.View().Catalog
	rights = slices.DeleteFunc(rights, func(r invite.Right) bool {
		role, _ := catalog.Role(r.Role)
		return catalog.Allowance(role, schema.AnyGroup) == schema.Unlimited
	})
	if len(rights) == 0 {
		return nil, fmt.Errorf("%w: the device %s has no allowance to run out of", replica.ErrBadRequest, key.Short())
	}
	return rights, nil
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
// may not change must not hold up the rest.
func (n *Node) handOverRows(ctx context.Context, t *schema.Table, column int, from, to op.Value) error {
	name, owner := sandbox.Quote(t.Name), sandbox.Quote(t.Columns[column].Name)
	update := func(condition string, values ...op.Value) error {
		sql := fmt.Sprintf("UPDATE %s SET %s = ? WHERE %s", name, owner, condition)
		_, err := n.Execute(ctx, []sandbox.Statement{{SQL: sql, Params: append([]op.Value{to}, values...)}}, nil, "")
		return err
	}
	refused := func(err error) bool {
		return errors.Is(err, schema.ErrForbidden) || errors.Is(err, schema.ErrConstraint) || errors.Is(err, op.ErrTooLarge)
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
