package replica

import (
	"context"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// A rowProbe tells the writer whether single rows show in an earlier snapshot.
type rowProbe struct {
	ctx      context.Context
	snapshot *Snapshot
	draft    *Draft // nil until it is needed
	err      error
}

// shows reports false after a failure.
func (p *rowProbe) shows(t *schema.Table, key []op.Value) bool {
	if p.draft == nil && p.err == nil {
		p.draft, p.err = p.snapshot.NewDraftFor(sandbox.Writer)
	}
	var found sandbox.Result
	if p.err == nil {
		p.err = p.draft.begin()
	}
	if p.err == nil { // No client gets this answer, so no fence applies.
		found, p.err = p.draft.scratch.Run(p.ctx, sandbox.SelectKey(t, key))
	}
	return len(found.Rows) > 0
}

// close returns the failure that has made the answers void, or nil.
func (p *rowProbe) close() error {
	if p.draft != nil {
		p.draft.Close()
	}
	return p.err
}
