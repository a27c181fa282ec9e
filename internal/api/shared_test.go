package api

import (
	"context"
	"errors"
	"net/http/httptest"
	"testing"

	"tidewatch.example/tidewatch"
)

func TestAClosedSubscriptionSaysNothingUnderItsSuccessorsNumber(t *testing.T) {
	w := httptest.NewRecorder()
	shared := &sharedStream{out: newStream(w, jsonLines), open: map[int64]*context.CancelFunc{}}
	shared.ctx, shared.end = context.WithCancel(t.Context())
	hasSpoken, isDone := make(chan struct{}), make(chan struct{})
	shared.start(1, new(tidewatch.SessionToken), func(_ context.Context, emit emitter) error {
		defer close(isDone)
		<-hasSpoken // Its answer was being worked out when it was closed.
		return errors.Join(emit("rows", "north"), errors.New("late"))
	})
	shared.stop(1)
	shared.start(1, new(tidewatch.SessionToken), func(ctx context.Context, emit emitter) error {
		emit("rows", "south")
		close(hasSpoken)
		<-ctx.Done()
		return ctx.Err()
	})
	<-isDone
	shared.end()
	shared.running.Wait()
	if want := `{"id":1,"event":"rows","data":"south"}` + "\n"; w.Body.String() != want || len(shared.open) != 1 {
		t.Errorf("the stream has %q, and %d subscriptions", w.Body, len(shared.open))
	}
}
