package enrol

import (
	"context"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/enrol/invite"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// Affords is how many devices the allowance can pay to give a right, or math.MaxInt if there is no limit.
func (in *Inviter) Affords(ctx context.Context, right invite.Right) (int, error) {
	return ready(ctx, in.host, func(context.Context) (int, error) {
		return inspect(in.host, func(r *replica.Replica) (int, error) {
			return r.Author.TimesAffordable(in.key, op.Grants{{Key: op.GenerateSigner().Key(), Role: right.Role, Scope: right.Scope}})
		})
	})
}

// checkPlaces refuses a ticket for several devices unless the allowance can pay for them all, besides those that open tickets expect.
func (in *Inviter) checkPlaces(ctx context.Context, offer invite.Offer) error {
	if offer.Uses == 1 {
		return nil // Its grant has been tried.
	}
	right := offer.Rights[0]
	affords, err := in.Affords(ctx, right)
	if err != nil {
		return err
	}
	tickets, err := in.Tickets()
	promised, besides := 0, ""
	for _, t := range tickets {
		if t.Status == "open" && slices.Contains(t.Rights, right) {
			promised += t.Uses - len(t.Joined)
		}
	}
	if err != nil || offer.Uses <= affords-promised {
		return err
	}
	if promised > 0 {
		besides = fmt.Sprintf(", besides the %d that its open tickets expect", promised)
	}
	return fmt.Errorf("%w: no ticket was made, since this device can pay to enrol %d as %s%s, and not %d. Ask for a top-up, which adds another allowance, or invite fewer",
		ledger.ErrAllowanceSpent, max(affords-promised, 0), right.Role, besides, offer.Uses)
}
