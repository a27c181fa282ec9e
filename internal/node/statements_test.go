package node

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/coverage/receipt"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// hubOfManyGroups has one head in each of 600 groups.
func hubOfManyGroups(b *testing.B) *host {
	hub := foundWith(b, groupedNotes)
	for i := range 600 {
		group := fmt.Sprintf("group%03d", i)
		must(hub.Do(hub.ctx(), replica.Action{Grants: []apitype.Grant{{Key: hub.key, Role: "clerk", Scope: group}}}))
		must(hub.noteOnce("", fmt.Sprintf(`INSERT INTO notes VALUES ('%s', 'first', NULL)`, group)))
	}
	return hub
}

// BenchmarkStatements times what a hub does under the step's lock for each link and each doubt.
func BenchmarkStatements(b *testing.B) {
	hub := hubOfManyGroups(b)
	hub.mu.Lock()
	defer hub.mu.Unlock()
	for name, scope := range map[string]wire.Scope{"to a phone": {Groups: []string{"group007"}}, "to a hub": wire.Everything} {
		b.Run(name, func(b *testing.B) {
			var s coverage.Statement
			for b.Loop() {
				s = hub.floor.stateFor(scope).Bounded()
			}
			b.ReportMetric(float64(len(s.Append(nil))), "bytes")
		})
	}
	b.Run("the floor's encoding", func(b *testing.B) {
		for b.Loop() {
			hub.floor.Encode()
		}
		b.ReportMetric(float64(len(hub.floor.Encode())), "bytes")
	})
	b.Run("what is lacking", func(b *testing.B) {
		for b.Loop() {
			hub.catchUp.lacks()
		}
	})
}

// BenchmarkToken times a query whose client has written in some groups.
func BenchmarkToken(b *testing.B) {
	hub := hubOfManyGroups(b)
	query := Query{Statement: sandbox.Statement{SQL: `SELECT id FROM notes WHERE org = 'group007'`}}
	b.Run("none", func(b *testing.B) {
		for b.Loop() {
			must(hub.Query(b.Context(), query))
		}
	})
	for _, groups := range []int{1, 600} {
		token := new(receipt.Token)
		for i := range groups {
			insert := sandbox.Statement{SQL: fmt.Sprintf(`INSERT INTO notes VALUES ('group%03d', ?, NULL)`, i), Params: []op.Value{op.Text(fmt.Sprint(groups))}}
			must(hub.Execute(receipt.NewContext(b.Context(), token), []sandbox.Statement{insert}, nil, ""))
		}
		text, ctx := must(token.MarshalText()), receipt.NewContext(b.Context(), token)
		b.Run(fmt.Sprint(groups, " groups, in the process"), func(b *testing.B) {
			for b.Loop() {
				must(hub.Query(ctx, query))
			}
		})
		b.Run(fmt.Sprint(groups, " groups, as text"), func(b *testing.B) {
			for b.Loop() {
				must(0, token.UnmarshalText(text))
				must(hub.Query(ctx, query))
				must(token.MarshalText())
			}
			b.ReportMetric(float64(len(text)), "bytes")
		})
	}
}
