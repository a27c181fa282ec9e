//go:build linux

package load

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"sync"
	"time"

	"tidewatch.example/tidewatch/lab/cluster"
	"tidewatch.example/tidewatch/lab/flood"
)

// A LiveQuery is a live query on a group's supplies, and the rows that an app would show from it.
type LiveQuery struct {
	replica *cluster.Replica
	query   cluster.Statement

	mu   sync.Mutex
	rows map[string]int // how often each row shows, by its JSON
}

// OpenLiveQuery subscribes to a group's supplies until ctx ends, across restarts.
func OpenLiveQuery(ctx context.Context, r *cluster.Replica, group int) *LiveQuery {
	sql, params := flood.LiveQuery(group)
	return Subscribe(ctx, r, cluster.Statement{SQL: sql, Params: params})
}

// Subscribe is OpenLiveQuery for any query.
func Subscribe(ctx context.Context, r *cluster.Replica, query cluster.Statement) *LiveQuery {
	b := &LiveQuery{replica: r, query: query, rows: map[string]int{}}
	go func() {
		b.follow(ctx)
		for cluster.Sleep(ctx, 100*time.Millisecond) {
			b.follow(ctx)
		}
	}()
	return b
}

func (b *LiveQuery) follow(ctx context.Context) {
	body, err := b.replica.Stream(ctx, http.MethodPost, "/v1/subscribe", b.query)
	if err != nil {
		return
	}
	defer body.Close()
	for lines := bufio.NewScanner(body); lines.Scan(); {
		data, ok := bytes.CutPrefix(lines.Bytes(), []byte("data:"))
		var event struct{ Rows, Added, Removed []json.RawMessage }
		if !ok || json.Unmarshal(data, &event) != nil {
			continue
		}
		b.mu.Lock()
		if event.Rows != nil {
			clear(b.rows)
		}
		count(b.rows, event.Rows, 1)
		count(b.rows, event.Added, 1)
		count(b.rows, event.Removed, -1)
		b.mu.Unlock()
	}
}

func count(counts map[string]int, rows []json.RawMessage, by int) {
	for _, row := range rows {
		line := string(row)
		if counts[line] += by; counts[line] == 0 {
			delete(counts, line)
		}
	}
}

// Check compares the live query with a plain query. Writes must have stopped.
func (b *LiveQuery) Check(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	return cluster.Retry(ctx, 100*time.Millisecond, func() error {
		var answer struct{ Rows []json.RawMessage }
		if err := b.replica.Call(ctx, http.MethodPost, "/v1/query", b.query, &answer); err != nil {
			return err
		}
		want := map[string]int{}
		count(want, answer.Rows, 1)
		b.mu.Lock()
		defer b.mu.Unlock()
		if len(want) == 0 || !maps.Equal(b.rows, want) {
			return fmt.Errorf("the live query on %v shows %d rows that are not the %d of a plain query", b.replica, len(b.rows), len(want))
		}
		return nil
	})
}
