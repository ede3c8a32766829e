package mysql

import (
	"context"
	"errors"

	"cellmend/internal/mysql/compare"
	"cellmend/internal/mysql/server"
)

// keepClaiming describes a primary's tables to its followers, from when it takes writes.
func (in *intake) keepClaiming() {
	if in.e.await(in.ctx, func() bool { return in.writable }) == nil {
		in.end(in.witness.Run(in.ctx, in.e.opts.ClaimDelay))
	}
}

// checkClaim ends in an error only if the follower's table differs. A claim that no server can test must not stop them all.
func (r *run) checkClaim(ctx context.Context, index uint64, claim compare.Claim) error {
	r.checking.Add(1)
	defer r.checking.Add(-1)
	return r.checker.Check(ctx, index, claim, func(why error) error {
		if ctx.Err() != nil || errors.Is(why, server.ErrDamaged) && !r.e.damageAccepted() {
			return why
		}
		r.e.opts.Log.Warn("a table is not known to be like the primary's", "table", claim.Table, "error", why)
		return nil
	})
}
