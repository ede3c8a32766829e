package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"cellmend/api"
	"cellmend/internal/postgres/handshake"
	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/postgres/port"
	"cellmend/internal/postgres/server"
	"cellmend/internal/shard"
)

// admitRelayed refuses a gateway's client unless this replica is what the gateway takes it for, since
// its route may be out of date.
func (p portReplica) admitRelayed(ctx context.Context, client port.Client) error {
	gateway := client.Gateway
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
	if shown := client.Shown; shown != nil && len(shown.Chain) > 0 {
		spokenTo, err := handshake.Verify(shown.Handshake, shown.Chain[0])
		shown.Unproven = cmp.Or(err, e.opts.Creds.CheckGateway(spokenTo, gateway.Name))
	}
	var leading bool
	switch e.get(func() { leading = e.leading }); {
	case client.Warms: // it runs nothing, and is for whichever role the replica will have
		return nil
	case leading && gateway.Standby:
		return errors.New("this replica is the primary")
	case !leading && !gateway.Standby:
		return errors.New("this replica is not the primary")
	}
	if gateway.Standby && client.Parameters["user"] != server.Superuser && p.lacksRoom(ctx) {
		return fmt.Errorf("%w: this standby has only reserved connections left", pgwire.ErrFull)
	}
	return nil
}

// roomQuery gives the connections that an ordinary role may have, and how many of them are taken.
const roomQuery = `select current_setting('max_connections')::int - current_setting('superuser_reserved_connections')::int
	- coalesce(current_setting('reserved_connections', true)::int, 0), count(*) from pg_stat_get_activity(null) where backend_type = 'client backend'`

// passingSessions is how many connections the guard may take between the count and a client's login: a ping, a trial login, and a look into a database.
const passingSessions = 3

// lacksRoom reports whether the server might refuse an ordinary role. It would do that only
// after the password, when it is too late for a gateway to take its client elsewhere.
func (p portReplica) lacksRoom(ctx context.Context) bool {
	var room, taken int
	// A query that is cancelled would cost the shared session. The probe judges a server that does not answer.
	err := p.e.session.Numbers(context.WithoutCancel(ctx), roomQuery, &room, &taken)
	return err == nil && taken+passingSessions >= room
}
