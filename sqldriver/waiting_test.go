package sqldriver

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidewatch.example/tidewatch"
)

func TestAWriteThatAReadyReplicaPutsOffRestsAndSaysWhy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		tries := 0
		_, err := whileCatchingUp(ctx, func(context.Context) error { return nil }, func() (int, error) {
			tries++
			if tries > 100 {
				t.Fatal("the write is tried without a rest")
			}
			return 0, &tidewatch.Error{Code: tidewatch.ErrCatchingUp, Message: "the group south is not back"}
		})
		if !errors.Is(err, context.DeadlineExceeded) || !errors.Is(err, tidewatch.ErrTimeout) || !strings.Contains(err.Error(), "south") {
			t.Errorf("the wait ends with %v", err)
		}
	})
}
