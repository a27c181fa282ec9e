package ledger

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// IsRaiseDue reports whether the log has a database that began under earlier rules than this build's, and lacks a raise to this build's.
// An operation that was written now would be under those earlier rules.
func (desk Desk) IsRaiseDue() bool {
	s := &desk.l.source.schemas
	isRaise := func(so *schemaOp) bool { return so.version.Raise == limit.Rules }
	return len(s.all) > 0 && s.genesis.Rules < limit.Rules && !slices.ContainsFunc(s.all, isRaise)
}

// StageRaise stages the standard raise to this build's rules, if a raise is due.
func (desk Desk) StageRaise() error {
	if !desk.IsRaiseDue() {
		return nil
	}
	raise, err := schema.StandardRaise(desk.l.DB(), limit.Rules)
	if err == nil {
		_, err = desk.l.Submit(raise)
	}
	return err
}
