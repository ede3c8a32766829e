package main

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/config"
	"cellmend/internal/pki"
)

// awaitPage waits until the gateway's monitor gives a status, and a page with each of those texts.
func awaitPage(t *testing.T, url string, status int, texts ...string) {
	t.Helper()
	eventually(t, func() error {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
		must(t, err)
		response, err := new(http.Transport).RoundTrip(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		page, err := io.ReadAll(response.Body)
		for _, text := range texts {
			if response.StatusCode != status || !strings.Contains(string(page), text) {
				return fmt.Errorf("%s gave %s, and should have %q: %s", url, response.Status, text, page)
			}
		}
		return err
	})
}

// sendBoth sends two queries without waiting for the first one's answer.
func sendBoth(t *testing.T, conn *pgx.Conn, first, second string) {
	frontend := conn.PgConn().Frontend()
	frontend.Send(&pgproto3.Query{String: first})
	frontend.Send(&pgproto3.Query{String: second})
	must(t, frontend.Flush())
}

// countAnswers reads the answers to so many queries, or until the session ends.
func countAnswers(t *testing.T, conn *pgx.Conn, queries int) (answered int, err error) {
	for answered < queries && err == nil {
		var message pgproto3.BackendMessage
		message, err = conn.PgConn().ReceiveMessage(t.Context())
		if _, ready := message.(*pgproto3.ReadyForQuery); ready {
			answered++
		}
	}
	return answered, err
}

func (d door) testDrain(t *testing.T) {
	monitor := "127.0.0.1:" + freePort(t)
	leaving := d.startGateway(t, "--http", monitor, "--drain", patience.String())
	idle, working := leaving.connect(t, "s0001.shop"), leaving.connect(t, "s0001.shop")
	_, err := leaving.dial(t.Context(), "127.0.0.1", "s0999", "sslmode=disable")
	expectCode(t, err, "3D000")
	awaitPage(t, "http://"+monitor+"/healthz", http.StatusOK, "ok")
	awaitPage(t, "http://"+monitor+"/metrics", http.StatusOK, "\ncellmend_gateway_sessions 2\n", "\ncellmend_gateway_logins_total 2\n",
		`cellmend_gateway_refusals_total{code="3D000"} 1`, "\ncellmend_gateway_certificate_seconds_left ")
	_, err = working.Exec(t.Context(), "begin; insert into writes values (-1)")
	must(t, err)

	// The second of these transactions is under way when the first one's end is heard.
	piping := leaving.connect(t, "s0001.shop")
	_, err = working.Exec(t.Context(), "select pg_advisory_xact_lock(1)")
	must(t, err)
	sendBoth(t, piping, "select pg_advisory_xact_lock(1)", "select pg_sleep(0.3); insert into writes values (-2)")
	eventually(t, func() error {
		return working.QueryRow(t.Context(), "select 1 from pg_locks where locktype = 'advisory' and not granted").Scan(new(int))
	})

	must(t, leaving.cmd.Process.Signal(syscall.SIGTERM))
	awaitPage(t, "http://"+monitor+"/healthz", http.StatusServiceUnavailable, "draining")
	_, err = idle.WaitForNotification(t.Context())
	expectCode(t, err, "57P03")
	_, err = leaving.dial(t.Context(), "127.0.0.1", "s0001")
	expectCode(t, err, "57P03")
	_, err = working.Exec(t.Context(), "commit")
	must(t, err)
	if answered, err := countAnswers(t, piping, 2); err != nil {
		t.Errorf("a pipeline was cut after %d transactions: %v", answered, err)
	}
	began := time.Now()
	if must(t, leaving.cmd.Wait()); time.Since(began) > patience/2 {
		t.Error("the gateway waited on with no session")
	}
	if kept := d.psql(t, "s0001.shop", "with gone as (delete from writes where n in (-1, -2) returning n) select sum(n) from gone"); kept != "-3" {
		t.Errorf("the transaction left %q", kept)
	}

	hurried := d.startGateway(t, "--drain", "100ms")
	_, err = hurried.connect(t, "s0001.shop").Exec(t.Context(), "begin")
	must(t, err)
	must(t, hurried.cmd.Process.Signal(syscall.SIGTERM))
	must(t, hurried.cmd.Wait())
}

// testShownCertificate has an agent's survey find a certificate that only clients are shown.
func (d door) testShownCertificate(t *testing.T) {
	cert, key := t.TempDir()+"/crt", t.TempDir()+"/key"
	output(t, exec.CommandContext(t.Context(), "openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
		"-days", "2", "-subj", "/CN=db.example", "-keyout", key, "-out", cert))
	own := d.startGateway(t, "--tls-cert", cert, "--tls-key", key)
	creds, err := pki.Load(d.config.Certs, d.config.Fleet, d.config.Cells[0].Agents[0].Name)
	must(t, err)
	expiries := pki.NewExpiries(&config.Config{Gateways: []config.Gateway{{Name: "gateway1", Addr: "127.0.0.1:" + own.port}}}, creds, new(net.Dialer))
	go expiries.Run(t.Context(), slog.New(slog.DiscardHandler))
	eventually(t, func() error {
		if left := time.Until(expiries.ByRole()["gateway"]); (left - 48*time.Hour).Abs() > time.Hour {
			return fmt.Errorf("the gateway has %v left", left)
		}
		return nil
	})
}

// testFullStandby has an ordinary role, which a server refuses only after its password.
func (d door) testFullStandby(t *testing.T) {
	d.psql(t, "s0002", "create role reader login password 'secret'")
	d.nearStandby(t, "s0002")
	readers := 0
	connect := func() error {
		conn, err := d.dial(t.Context(), "127.0.0.1", "s0002_standby", "user=reader", "password=secret", "sslmode=disable")
		if err == nil {
			readers++
			t.Cleanup(func() { _ = conn.PgConn().Conn().Close() })
		}
		return err
	}
	eventually(t, connect)
	err := connect()
	for err == nil {
		err = connect()
	}
	if expectCode(t, err, "53300"); readers < 180 {
		t.Errorf("two standbys of 100 connections took %d readers", readers)
	}
	eventually(t, func() error {
		refusal := connect()
		status, _ := d.Command(t.Context(), "status", "s0002").Output()
		if !strings.Contains(string(status), "DEGRADED") || !strings.Contains(string(status), "no connection left") {
			return errors.Join(fmt.Errorf("with its standbys full, the shard is shown as %s", status), refusal)
		}
		return nil
	})
}
