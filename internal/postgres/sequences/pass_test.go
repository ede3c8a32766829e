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
)

// unenterable is a server with one open database, to which the guard's login goes as the function says.
type unenterable func(context.Context) error

func (unenterable) Ask(_ context.Context, query string) ([]string, error) {
	if strings.Contains(query, "string_agg") {
		return []string{"5:1"}, nil
	}
	return []string{"", "f"}, nil
}

func (u unenterable) Connect(ctx context.Context, _ string) (*pgconn.PgConn, error) {
	return nil, u(ctx)
}

func TestALoginWaitsOnlySoLongForAGuardThatCannotEnter(t *testing.T) {
	for name, c := range map[string]struct {
		login    unenterable
		admitted bool
	}{
		"its login waits behind the client's": {func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }, false},
		"the client has the last connection":  {func(context.Context) error { return &pgconn.PgError{Code: "53300"} }, false},
		"only a client could cure it":         {func(context.Context) error { return errors.New("broken") }, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				pass, began := NewPass(c.login, slog.New(slog.DiscardHandler)), time.Now()
				go pass.Run(t.Context())
				err := pass.Admit(t.Context(), 1, 5)
				if took := time.Since(began); (err == nil) != c.admitted || took < patience || took > 2*patience {
					t.Errorf("after %v the login got %v", took, err)
				}
			})
		})
	}
}
