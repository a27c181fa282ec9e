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
	"tidewatch.example/tidewatch/lab/oracle"
)

// A Board is a live query on a group's supplies, and the rows that an app would show from it.
type Board struct {
	replica *cluster.Replica
	query   cluster.Statement

	mu   sync.Mutex
	rows map[string]int // how often each row shows
}

// OpenBoard subscribes to a group's supplies until ctx ends, across restarts.
func OpenBoard(ctx context.Context, r *cluster.Replica, group int) *Board {
	sql, params := flood.Board(group)
	return Subscribe(ctx, r, cluster.Statement{SQL: sql, Params: params})
}

// Subscribe is OpenBoard for any query.
func Subscribe(ctx context.Context, r *cluster.Replica, query cluster.Statement) *Board {
	b := &Board{replica: r, query: query, rows: map[string]int{}}
	go func() {
		b.follow(ctx)
		for cluster.Sleep(ctx, 100*time.Millisecond) {
			b.follow(ctx)
		}
	}()
	return b
}

func (b *Board) follow(ctx context.Context) {
	body, err := b.replica.Stream(ctx, http.MethodPost, "/v1/subscribe", b.query)
	if err != nil {
		return
	}
	defer body.Close()
	for lines := bufio.NewScanner(body); lines.Scan(); {
		data, ok := bytes.CutPrefix(lines.Bytes(), []byte("data:"))
		var event struct{ Rows, Added, Removed [][]any }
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

func count(counts map[string]int, rows [][]any, by int) {
	for _, row := range rows {
		line := oracle.Line(row)
		if counts[line] += by; counts[line] == 0 {
			delete(counts, line)
		}
	}
}

// Check compares the board with a plain query. Writes must have stopped.
func (b *Board) Check(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	return cluster.Retry(ctx, 100*time.Millisecond, func() error {
		answer, err := b.replica.Query(ctx, b.query)
		if err != nil {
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
