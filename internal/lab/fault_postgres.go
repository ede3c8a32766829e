package lab

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"cellmend/internal/postgres"
)

func (s *supervisor) setPostgres(p *part, setting, value string, loggedIn func()) error {
	password, err := s.config.Password()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	limit := time.AfterFunc(probeTimeout, cancel)
	defer limit.Stop()
	if err := postgres.MisconfigureAfter(ctx, p.Addr, password, setting, value, func() { limit.Reset(settingTimeout); loggedIn() }); err != nil {
		return fmt.Errorf("%s: %w", p.Name, err)
	}
	return nil
}

// freezeServer stops the process whose title has the fault's value, or with none the postmaster or mysqld.
func (k *strike) freezeServer() error {
	wanted := func(pid int) bool {
		title, _ := os.ReadFile(filepath.Join(procDir(pid), "cmdline")) // one that has gone has none
		program, _, _ := strings.Cut(string(title), "\x00")
		if k.Value == "" {
			return slices.Contains([]string{"postgres", "mysqld"}, filepath.Base(program))
		}
		return strings.HasPrefix(program, "postgres: ") && strings.Contains(program, k.Value)
	}
	return each(k.targets, func(p *part) error {
		pids := k.s.serversOf([]*part{p})
		i := slices.IndexFunc(pids, wanted)
		if i < 0 {
			return fmt.Errorf("%s has no such process of a PostgreSQL server", p.Name)
		}
		// Its guard may kill it, and its number then pass to a stranger.
		process, found, err := hold(pids[i])
		if !found {
			return errors.Join(fmt.Errorf("the process of %s has just ended", p.Name), err)
		}
		k.onUndo(func() error {
			defer unix.Close(process.handle)
			return ignoring(unix.PidfdSendSignal(process.handle, unix.SIGCONT, nil, 0), unix.ESRCH)
		})
		return unix.PidfdSendSignal(process.handle, unix.SIGSTOP, nil, 0)
	})
}

// NoSession reports whether a fault failed since its replica let no client in, and
// so changed nothing. Errors come from the supervisor as text.
func NoSession(err error) bool { return strings.Contains(err.Error(), postgres.ErrNoSession.Error()) }
