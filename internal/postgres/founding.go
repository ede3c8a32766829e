package postgres

import (
	"context"
	"errors"

	"cellmend/internal/sched"
)

// finishFounding has the first primary of adopted data pass on what is not in the log. Only then may another replica lead.
func (p *promotion) finishFounding(ctx context.Context) error {
	e := p.e
	for e.look().Founding {
		err := errors.Join(e.access.Share(ctx), e.settings.Replicate(ctx), e.slots.Publish(ctx))
		if err == nil {
			err = settingsReplica{e}.AwaitQuorum(ctx)
		}
		if err == nil {
			err = e.amend(func(l *ledger) { l.Founding = false })
		}
		if err != nil && !sched.Rest(ctx, relayRetry) {
			return err
		}
	}
	return nil
}
