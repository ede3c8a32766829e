package daemon_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/host"
	"cellmend/internal/host/daemon"
	"cellmend/internal/pki"
	"cellmend/internal/replica"
	"cellmend/internal/sched"
	"cellmend/internal/transport"
	"cellmend/internal/transport/mtls"
	"cellmend/internal/version"
)

// standIn holds a replica's lock, and answers as one of a version that states no level.
func standIn(build string, launch replica.Launch) {
	defer must(replica.Lock(launch.Dir)).Close()
	mux := new(transport.Mux)
	transport.Handle(mux, func(transport.Peer, *api.StatusRequest) (*api.Status, error) {
		return &api.Status{Build: build}, nil
	}, transport.RoleHost, transport.RoleAgent)
	creds := must(pki.Load(launch.Certs, launch.Identity.GetFleet(), launch.Identity.GetHost()))
	must(mtls.Listen(launch.Member.GetAddr(), creds)).Add(launch.Member.GetId(), sched.NewReal(), mux)
	select {}
}

func TestAHostDoesNotStartOverAReplicaThatIsTooOld(t *testing.T) {
	for build, refused := range map[string]bool{"0.3": true, "0.4": false} {
		m := newMachine(t, false)
		r := m.place("s0001-a1", "stand-in-"+build[2:])
		must(0, m.call(&api.StartRequest{Change: m.change(r)}, new(api.Process)))
		for m.ask(r, new(api.Status)) != nil {
			time.Sleep(time.Millisecond)
		}
		m.stop()
		m.stop = func() {}
		before := m.pid(r)
		run := func() error {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			m.opts.Started = func(host.Runner, *sched.Real) { cancel() }
			return daemon.Run(ctx, m.opts)
		}
		err := run()
		// A host does not wait long for an answer, which on a crowded machine may come too late.
		for deadline := time.Now().Add(time.Minute); refused && err == nil && time.Now().Before(deadline); {
			err = run()
		}
		if errors.As(err, new(*version.TooOld)) != refused || m.pid(r) != before {
			t.Errorf("over %s the host gave %v, and the replica's pid went from %d to %d", build, err, before, m.pid(r))
		}
	}
}
