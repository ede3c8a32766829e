package adopt

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/child"
	"cellmend/internal/cpu"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/survey"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

const (
	stopPoll = 2 * time.Millisecond
	// replayPatience is how long a standby has to connect again, and then to replay its primary's last checkpoint.
	replayPatience = time.Minute
	// strandedAfter is how long a standby that has not been sent that checkpoint may stand still.
	strandedAfter = 5 * time.Second
	// archiverPatience is how long a server that has written its last checkpoint may go on archiving, and sending that to its standbys.
	archiverPatience = 5 * time.Second
	// consumerPatience is how long logical consumers may put off that checkpoint.
	// It waits until each has confirmed all WAL, which some never do.
	consumerPatience = 5 * time.Second

	decodersQuery = `select coalesce(string_agg(active_pid::text, ' '), '') from pg_replication_slots where slot_type = 'logical'`
)

// Stop stops a primary, or a standby once it has replayed its primary's last checkpoint.
func (a *Adoption) Stop(ctx context.Context, request Request) error {
	conn, s, err := a.look(ctx)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if err := a.checkStandbys(s); err != nil {
		return err
	}
	if findings := s.Judge(a.Consent); findings.Err() != nil {
		return findings.Err()
	}
	if s.Standby != a.plan.Standby {
		return errors.New("the server's role has changed: hold the fleet, and adopt every server again")
	}
	var secret server.Secret
	if s.Standby {
		if err := a.awaitCheckpoint(ctx, conn, request.Checkpoint); err != nil {
			return err
		}
	} else {
		blocks := append(a.lastObstacles(ctx, s, request.Settings), s.ChangedBy(ctx, conn, request.Settings)...)
		if findings := (survey.Findings{Blocks: blocks}); findings.Err() != nil {
			return findings.Err()
		}
		// The role comes last, since the server's own pg_hba.conf might let others take it.
		secret = cmp.Or(a.plan.Secret, server.NewSecret())
		if _, err := server.Row(ctx, conn, secret.RoleStatements(s.GuardRole)); err != nil {
			return err
		}
	}
	if err := a.record(ctx, conn, s, secret); err != nil {
		return err
	}
	return a.shutDown(ctx, conn, s)
}

// shutDown returns once the server has ended.
func (a *Adoption) shutDown(ctx context.Context, conn *pgconn.PgConn, s *survey.Server) error {
	fmt.Fprintln(a.Progress, "Stopping the server.")
	decoders, err := survey.Ask(ctx, conn, decodersQuery)
	if err != nil {
		return err
	}
	line, _, _ := strings.Cut(s.PidFile, "\n")
	pid, err := strconv.Atoi(line)
	isServer := func() bool { lines, running := a.pidFile(); return running && lines[0] == line }
	// A fast shutdown sends the standbys all of its WAL.
	if err == nil && !child.Signal(pid, syscall.SIGINT, isServer) {
		err = fmt.Errorf("the server's process %d has ended, or this user may not stop it", pid)
	}
	began, busy := time.Now(), time.Now()
	for running := true; err == nil && running; _, running = a.pidFile() {
		if !hasShutDown(a.PGData, s.Standby) {
			busy = time.Now()
		} else if time.Since(busy) > archiverPatience {
			a.signal(strconv.Itoa(s.Archiver), "archiver", syscall.SIGKILL) // its command is left to finish, and the replica takes over its queue
		}
		if time.Since(began) > consumerPatience {
			for decoder := range strings.FieldsSeq(decoders[0]) {
				a.signal(decoder, "walsender", syscall.SIGTERM) // its slot keeps what the consumer has not confirmed
			}
		}
		sched.Rest(ctx, stopPoll)
		err = ctx.Err()
	}
	return err
}

// signal signals a process if it is still the server's own, of that kind.
func (a *Adoption) signal(pid, kind string, signal syscall.Signal) {
	if id, err := strconv.Atoi(pid); err == nil {
		child.Signal(id, signal, func() bool {
			title, _ := os.ReadFile("/proc/" + pid + "/cmdline") // it may have ended
			return cpu.WorkingDirectory(id) == a.PGData && strings.Contains(string(title), kind)
		})
	}
}

// checkStandbys refuses for a while if the standbys that a primary had are not streaming, as just after its restart. It does not wait
// for them, since a hold could not end that. A standby that stays away misses the last checkpoint, and its replica takes a copy.
func (a *Adoption) checkStandbys(s *survey.Server) error {
	if s.Standby || s.Streaming() >= a.plan.Standbys {
		a.missedAt = time.Time{}
		return nil
	}
	if time.Since(a.missedAt) > replayPatience { // as after a hold
		a.missedSince = time.Now()
	}
	a.missedAt = time.Now()
	if left := replayPatience - time.Since(a.missedSince); left > 0 {
		return fmt.Errorf("only %d of its %d standbys are streaming, and the rest have %v to connect again",
			s.Streaming(), a.plan.Standbys, left.Round(time.Second))
	}
	return nil
}

// awaitCheckpoint returns once a standby has replayed its primary's last checkpoint, or never will, since that primary has stopped.
func (a *Adoption) awaitCheckpoint(ctx context.Context, conn *pgconn.PgConn, checkpoint wal.LSN) error {
	ctx, cancel := context.WithTimeout(ctx, replayPatience)
	defer cancel()
	query := fmt.Sprintf(`select pg_last_wal_replay_lsn() > '%s', pg_last_wal_replay_lsn(),
		not exists (select from pg_stat_wal_receiver where status = 'streaming') and exists (select from pg_stat_activity
			where backend_type = 'startup' and wait_event in ('RecoveryWalStream', 'RecoveryRetrieveRetryInterval'))`, checkpoint)
	for at, moved := "", time.Now(); ; sched.Rest(ctx, stopPoll) {
		row, err := survey.Ask(ctx, conn, query)
		switch {
		case err != nil:
			return fmt.Errorf("waiting for the standby to replay %s: %w", checkpoint, err)
		case row[0] == "t":
			return nil
		case row[1] != at:
			at, moved = row[1], time.Now()
		case row[2] == "t" && time.Since(moved) > strandedAfter:
			fmt.Fprintln(a.Progress, "It was not sent its primary's last checkpoint. Its data is set aside, and the replica takes a copy.")
			return nil
		}
	}
}

// hasShutDown reports whether the server in pgdata has written its last checkpoint, by the state in ControlFileData.
// A primary that was shut down in its crash recovery has not.
func hasShutDown(pgdata string, standby bool) bool {
	const stateAt, shutDown, shutDownInRecovery = 16, 1, 2
	control, _ := os.ReadFile(filepath.Join(pgdata, "global", "pg_control")) // what can't be read has not
	if len(control) < stateAt+4 {
		return false
	}
	state := binary.NativeEndian.Uint32(control[stateAt:])
	return state == shutDown || standby && state == shutDownInRecovery
}
