package etcd

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"cellmend/internal/sched"
)

// A write takes several syncs, and on a disk that is shared with busy databases those can take seconds. If it were given up, it would
// still be carried out, and its repeat would take as long again, so nobody would ever hear of a success. So a request that is
// overdue goes on for as long as its member shows that it runs and has a leader. See journal/slow-stores.md.

// whileMemberLives returns the context of one request. If that runs out, its cause is errSilent.
func (c *Client) whileMemberLives(to *conn, timeout time.Duration) (context.Context, context.CancelFunc) {
	t, due := c.options.Timing, time.Now().Add(timeout)
	limited, stop := context.WithTimeoutCause(c.ctx, max(timeout, t.Store().Slowest()), errSilent)
	ctx, cancel := context.WithCancelCause(limited)
	// The first question ends with the timeout, so that a member that is silent is found no later for this.
	overdue := time.AfterFunc(timeout/2, func() {
		for ctx.Err() == nil && hasLeader(ctx, to, timeout/2) {
			sched.Rest(ctx, t.Store().Redial())
		}
		sched.Rest(ctx, time.Until(due))
		cancel(errSilent)
	})
	return ctx, func() {
		overdue.Stop()
		cancel(nil)
		stop()
	}
}

// hasLeader asks a member a question that needs neither its disk nor its peers.
func hasLeader(ctx context.Context, to *conn, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(needLeader(ctx), timeout)
	defer cancel()
	_, err := health.NewHealthClient(to).Check(ctx, new(health.HealthCheckRequest))
	// A member looks for its leader first, and only then at whether the caller may ask.
	return err == nil || status.Code(err) == codes.PermissionDenied
}
