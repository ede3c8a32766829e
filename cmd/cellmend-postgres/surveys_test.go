package main

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/postgres/gateway"
	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/sched"
)

// replaceEnter has a place for the name of the custom setting that the function makes.
const replaceEnter = "create or replace function enter() returns text return set_config('app.%s', '5', false)"

// serveGateway is startGateway, but runs the gateway in the test's own process, so that the test can step its surveys.
func (f *fleet) serveGateway(t *testing.T, loops *sched.Stepper) door {
	d := door{fleet: f, port: freePort(t)}
	flags := gatewayFlags{config: f.configPath, name: "gateway1", listen: "127.0.0.1:" + d.port, Options: gateway.Options{
		Sessions: gateway.DefaultSessions, Wait: gateway.DefaultWait, MaxStaleness: pgwire.DefaultStaleness, Stepper: loops,
	}}
	ctx, stop := context.WithCancel(context.Background())
	served := make(chan error, 1)
	go func() { served <- flags.run(ctx) }()
	t.Cleanup(func() { stop(); must(t, <-served) })
	eventually(t, func() error {
		conn, err := d.dial(t.Context(), "127.0.0.1", "s0001")
		if err != nil {
			return err
		}
		return conn.Close(t.Context())
	})
	return d
}

// A function gives a session a custom setting, and is then replaced. Only a survey before that can learn the setting's name.
func TestSessionWhoseFunctionChangedMovesOnlyIfItWasSurveyedBefore(t *testing.T) {
	t.Parallel()
	d, loops := startFleet(t).startGateway(t), sched.NewStepper()
	loops.Hold(gateway.SurveyLoop)
	stepped := d.serveGateway(t, loops)
	d.psql(t, "s0001", fmt.Sprintf(replaceEnter, "tenant"))

	surveyed := execute(t, stepped.connect(t, "s0001"), "select enter()")
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	must(t, loops.Step(ctx, gateway.SurveyLoop))
	unsurveyed := execute(t, stepped.connect(t, "s0001"), "select enter()")
	d.awaitSurvey(t, surveyed) // by which time the other has been idle for long enough too

	d.psql(t, "s0001", fmt.Sprintf(replaceEnter, "customer"))
	d.switchOver(t)
	expectValue(t, surveyed, "select current_setting('app.tenant')", "5")
	expectFarewell(t, unsurveyed, "has changed since it logged in")
}

func TestSessionWhoseFunctionChangedMovesOnlyIfItWasSurveyedBeforeFreeRunning(t *testing.T) {
	t.Parallel()
	d := startFleet(t).startGateway(t)
	d.psql(t, "s0001", fmt.Sprintf(replaceEnter, "tenant"))
	surveyed, racing := execute(t, d.connect(t, "s0001"), "select enter()"), d.connect(t, "s0001")
	d.awaitSurvey(t, surveyed)
	execute(t, racing, "select enter()")
	d.psql(t, "s0001", fmt.Sprintf(replaceEnter, "customer"))
	d.switchOver(t)
	expectValue(t, surveyed, "select current_setting('app.tenant')", "5")
	expectTenantOrFarewell(t, racing)
}

// expectTenantOrFarewell accepts a session that has moved with its setting, and one that was ended since its function had changed.
func expectTenantOrFarewell(t *testing.T, conn *pgx.Conn) {
	t.Helper()
	// The request bypasses pgx, which would give up on a failed write before it had read the farewell.
	wire := conn.PgConn().Frontend()
	wire.SendQuery(&pgproto3.Query{String: "select current_setting('app.tenant')"})
	_ = wire.Flush()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for {
		message, err := conn.PgConn().ReceiveMessage(ctx)
		if err != nil {
			if expectCode(t, err, pgwire.AdminShutdown); !strings.Contains(err.Error(), "has changed since it logged in") {
				t.Errorf("it was ended with %v", err)
			}
			return
		}
		switch said := message.(type) {
		case *pgproto3.ErrorResponse:
			t.Fatalf("it moved without its setting: %s", said.Message)
		case *pgproto3.DataRow:
			if value := string(said.Values[0]); value != "5" {
				t.Errorf("it moved, and has the tenant %q", value)
			}
			return
		}
	}
}
