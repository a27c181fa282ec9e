package node

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"
)

// awakeSteps is how many timers measure a time limit, one after another.
const awakeSteps = 10

// whileAwake runs f under a time limit that a suspension of the process does not use up, as it would a deadline.
// However long a suspension lasts, only one timer expires in it, so it costs a tenth of the limit at most.
func whileAwake(ctx context.Context, limit time.Duration, f func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stop := time.AfterFunc(limit/awakeSteps, func() {
		for range awakeSteps - 1 {
			if !sleep(ctx, limit/awakeSteps) {
				return
			}
		}
		cancel(context.DeadlineExceeded)
	}).Stop
	defer stop()
	err := f(ctx)
	if errors.Is(err, context.Canceled) && context.Cause(ctx) == context.DeadlineExceeded {
		return overtime{err, limit}
	}
	return err
}

// An overtime is the error of work that was cancelled because its time was up.
type overtime struct {
	cancelled error
	limit     time.Duration
}

func (o overtime) Error() string {
	return fmt.Sprintf("%sit may take only %v", strings.TrimSuffix(o.cancelled.Error(), context.Canceled.Error()), o.limit)
}

// Is matches what the cancellation matches, but as a deadline.
func (o overtime) Is(target error) bool {
	return target == context.DeadlineExceeded || target != context.Canceled && errors.Is(o.cancelled, target)
}
