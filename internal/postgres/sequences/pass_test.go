package sequences

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// unenterable is a server with one open database, to which the guard's login goes as the function says.
type unenterable func(context.Context) error

func (unenterable) Ask(_ context.Context, query string) ([]string, error) {
	if strings.Contains(query, "string_agg") {
		return []string{"5:1"}, nil
	}
	return []string{""}, nil
}

func (unenterable) Prepare(context.Context, uint32) error { return nil }

func (unenterable) FirstPagesThat(context.Context, map[wal.File]bool, func([]byte) bool) []wal.File {
	return nil
}

func (u unenterable) Connect(ctx context.Context, _ string) (*pgconn.PgConn, error) {
	return nil, u(ctx)
}

func TestALoginWaitsOnlySoLongForAGuardThatCannotEnter(t *testing.T) {
	for name, login := range map[string]unenterable{
		"its login waits behind the client's": func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() },
		"the client has the last connection":  func(context.Context) error { return &pgconn.PgError{Code: "53300"} },
		"it keeps failing":                    func(context.Context) error { return errors.New("broken") },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				pass, began := NewPass(login, slog.New(slog.DiscardHandler)), time.Now()
				go pass.Run(t.Context())
				err := pass.Admit(t.Context(), server.Entrant{Process: 1, Database: 5, Client: true})
				if took := time.Since(began); err == nil || took < patience || took > 2*patience {
					t.Errorf("after %v the login got %v", took, err)
				}
				time.Sleep(time.Second)
				if alerts := pass.Alerts(); len(alerts) != 1 || !strings.Contains(alerts[0], "ID 5") {
					t.Errorf("the alerts are %q", alerts)
				}
			})
		})
	}
}
