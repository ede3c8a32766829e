package lab

import (
	"context"
	"fmt"
	"strings"

	"cellmend/internal/postgres"
)

func (s *supervisor) setPostgres(p *part, setting, value string) error {
	password, err := s.config.Password()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	if err := postgres.Misconfigure(ctx, p.Addr, password, setting, value); err != nil {
		return fmt.Errorf("%s: %w", p.Name, err)
	}
	return nil
}

// NoSession reports whether a fault failed since its replica let no client in, and
// so changed nothing. Errors come from the supervisor as text.
func NoSession(err error) bool { return strings.Contains(err.Error(), postgres.ErrNoSession.Error()) }
