package postgres

import (
	"context"
	"errors"

	"cellmend/api"
	"cellmend/internal/postgres/front"
	"cellmend/internal/shard"
)

// admitRelayed refuses a gateway's client unless this replica is what the gateway takes it for, since
// its route may be out of date. The session lasts as long as ctx, and ends if the gateway's certificate is revoked.
func (p port) admitRelayed(ctx context.Context, gateway *front.Gateway) error {
	if gateway == nil {
		return nil
	}
	e := p.e
	var own *api.Identity
	if err := e.opts.Sched.Enter(func() { own = e.gate.Status().GetIdentity() }); err != nil {
		return err
	}
	if err := shard.CheckIdentity(own, gateway.Target); err != nil {
		return err
	}
	var leading bool
	switch e.get(func() { leading = e.leading }); {
	case leading && gateway.Standby:
		return errors.New("this replica is the primary")
	case !leading && !gateway.Standby:
		return errors.New("this replica is not the primary")
	}
	context.AfterFunc(ctx, e.opts.Creds.OnRevoked(gateway.TLS, gateway.Drop))
	return nil
}
