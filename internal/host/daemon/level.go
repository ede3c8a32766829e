package daemon

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"cellmend/api"
	"cellmend/internal/host"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
	"cellmend/internal/transport/mtls"
	"cellmend/internal/version"
)

const (
	// levelCheckTimeout bounds the whole of checkLevels, since a frozen replica must not keep its host from starting.
	levelCheckTimeout = time.Second
	levelChecksAtOnce = 32
)

// checkLevels fails if a replica that runs here is too old for this host. The host must then not start: it would
// restart such a replica with this version's program, and so upgrade a shard past the release that it has to go through.
func checkLevels(ctx context.Context, fleet string, layout host.Layout, dialer *mtls.Dialer) error {
	placed, err := Placed(layout)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, levelCheckTimeout)
	defer cancel()
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(levelChecksAtOnce)
	for _, r := range placed {
		m := r.GetMember()
		asking.Go(func() error {
			request, status := &api.StatusRequest{Target: shard.Identity(fleet, r.GetShard(), m)}, new(api.Status)
			answers := isLocked(layout, m.GetId()) &&
				dialer.CallContext(ctx, transport.Replica(m), request, status, levelCheckTimeout) == nil
			if !answers {
				return nil
			}
			return version.Check("replica "+m.GetId(), status)
		})
	}
	if err := asking.Wait(); err != nil {
		return fmt.Errorf("%w. This host does not start, and its replicas go on as they are", err)
	}
	return nil
}

func isLocked(layout host.Layout, id string) bool {
	owner, _ := pid(layout, id) // one that can't be told is not asked
	return owner != 0
}
