package adopt

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/postgres/hba"
	"cellmend/internal/postgres/sealed"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/survey"
	"cellmend/internal/postgres/wal"
)

// Adoption hands one running server's data to a replica that has never started,
// at the moment that the replica asks for it. That takes rights over both, which
// the replica itself need not have.
//
// Each step leaves the data whole, in one place or the other, and can be repeated.
type Adoption struct {
	Programs, ReplicaDir, PGData string
	// Conninfo reaches the server as a superuser. Empty means the address in its postmaster.pid.
	Conninfo string
	// Password is used unless Conninfo leads to another.
	Password string
	// Started says that the replica runs, so that an adoption can only be resumed.
	Started bool
	// HadTerm says that the replica has been in a term of its shard, which then never starts from other data.
	HadTerm bool
	// CannotFound is why the shard would start without waiting for this replica's data, or nil.
	CannotFound error
	Consent     survey.Consent
	// Progress takes what an operator should read.
	Progress io.Writer

	home     *server.Home
	listener net.Listener
	plan     Plan
	// The cut-over has found standbys missing each time from missedSince to missedAt.
	missedSince, missedAt time.Time
}

// Prepare checks all that can be checked, and marks the replica so that it starts
// from this data or not at all. It leaves the server alone.
func (a *Adoption) Prepare(ctx context.Context) (err error) {
	if _, err := os.Stat(filepath.Join(a.ReplicaDir, HomeDir, Current)); err == nil {
		return fmt.Errorf("%s has data already: adopt before the shard is first started", a.ReplicaDir)
	}
	if a.home, err = server.OpenHome(filepath.Join(a.ReplicaDir, HomeDir), a.Programs); err != nil {
		return err
	}
	earlier, err := ReadPlan(a.home, Adopted)
	if err != nil {
		return err
	}
	_, moved := a.home.Stat(adoptedData)
	_, running := a.pidFile()
	if begun := moved == nil || !running || a.Started; earlier != nil && begun {
		a.plan, a.PGData = *earlier, earlier.PGData
		fmt.Fprintln(a.Progress, "Going on with an adoption that was interrupted.")
	} else if a.HadTerm && earlier == nil {
		return errors.New("this replica's shard has run before, so it can't start from other data: " +
			"add a new shard to the fleet file, and adopt into that")
	} else if a.Started {
		return errors.New("the replica runs already: hold the shard, and end the replica's process")
	} else if err := a.prepareAnew(ctx, earlier); err != nil {
		return err
	}
	a.listener, err = a.home.Listen(server.AdoptionPort)
	return err
}

// prepareAnew is also for a server that has been started again since an earlier plan was made.
func (a *Adoption) prepareAnew(ctx context.Context, earlier *Plan) (err error) {
	if a.PGData, err = filepath.Abs(a.PGData); err == nil {
		a.PGData, err = filepath.EvalSymlinks(a.PGData)
	}
	if err != nil {
		return err
	}
	conn, s, err := a.look(ctx)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	findings := s.Judge(a.Consent)
	findings.Blocks = append(findings.Blocks, a.obstacles(ctx, s, nil)...)
	if a.CannotFound != nil {
		findings.Blocks = append(findings.Blocks, a.CannotFound.Error())
	}
	if earlier != nil && earlier.System == s.System && earlier.Standby == s.Standby {
		a.plan.Standbys = earlier.Standbys // a standby's primary may have been stopped since
	} else if s.Standby && s.Source == "" {
		findings.Blocks = append(findings.Blocks, "it is not streaming")
	}
	s.Describe(a.Progress)
	if findings.Describe(a.Progress); findings.Err() != nil {
		return errors.New("it can't be adopted as it is, and nothing was changed")
	}
	if err := a.home.MakeDir(Adopted); err != nil {
		return err
	}
	return a.record(ctx, conn, s, "")
}

// record saves the plan, and has the server write out its buffers while it still
// serves, so that it stops quickly.
func (a *Adoption) record(ctx context.Context, conn *pgconn.PgConn, s *survey.Server, secret server.Secret) error {
	a.plan = Plan{
		PGData: a.PGData, System: s.System, Standby: s.Standby, Bytes: s.Bytes, Standbys: max(a.plan.Standbys, s.Streaming()),
		Slots: s.PhysicalSlots, Rules: hba.Escape(string(s.RulesText)), Settings: s.Carried, Secret: secret, HadRole: s.GuardRole && !s.Standby,
		Meaning: s.Meaning, Altered: s.Altered,
	}
	if a.plan.RulesInside = s.RulesInside; !s.RulesInside {
		a.plan.RulesPath = s.RulesPath
	}
	_, err := server.Row(ctx, conn, "checkpoint")
	return errors.Join(err, a.plan.save(a.home))
}

// pidFile returns the lines of postmaster.pid, and whether the process that it names is the server.
func (a *Adoption) pidFile() (lines []string, running bool) {
	const listenLine = 5
	content, _ := os.ReadFile(filepath.Join(a.PGData, "postmaster.pid")) // with none, it does not run
	if lines = strings.Split(string(content), "\n"); len(lines) <= listenLine {
		return nil, false
	}
	cwd, err1 := os.Stat("/proc/" + lines[0] + "/cwd")
	data, err2 := os.Stat(a.PGData)
	return lines, err1 == nil && err2 == nil && os.SameFile(cwd, data)
}

func (a *Adoption) look(ctx context.Context) (*pgconn.PgConn, *survey.Server, error) {
	lines, running := a.pidFile()
	if !running {
		return nil, nil, fmt.Errorf("no server runs in %s that this user may stop: start it, and adopt it as root", a.PGData)
	}
	conninfo := a.Conninfo
	if port, socketDir, host := lines[3], lines[4], lines[5]; conninfo == "" {
		switch host {
		case "":
			host = socketDir
		case "*", "0.0.0.0", "::":
			host = "localhost"
		}
		conninfo = fmt.Sprintf("host='%s' port=%s user=%s dbname=postgres connect_timeout=5", host, port, server.Superuser)
	}
	conn, err := survey.Connect(ctx, conninfo, a.Password)
	if err != nil {
		return nil, nil, fmt.Errorf("give another way in with --server: %w", err)
	}
	s, err := survey.Look(ctx, conn)
	if err == nil && s.PidFile != strings.Join(lines, "\n") {
		err = fmt.Errorf("the server at %s is not the one in %s", s.Addr, a.PGData)
	}
	if err != nil {
		return nil, nil, errors.Join(err, conn.Close(ctx))
	}
	return conn, s, nil
}

// Close ends an Adoption, whether or not Prepare succeeded.
func (a *Adoption) Close() {
	if a.listener != nil {
		_ = a.listener.Close()
	}
	if a.home != nil {
		_ = a.home.Close()
	}
}

// Await returns once the replica has the data. It changes nothing until the replica asks.
func (a *Adoption) Await(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { _ = a.listener.Close() })()
	for !a.plan.Handed {
		conn, err := a.listener.Accept()
		if err != nil {
			return a.interrupted()
		}
		var request Request
		if json.NewDecoder(conn).Decode(&request) == nil { // else it only looked for this process
			if err = a.HandOver(ctx, request); err != nil {
				fmt.Fprintln(a.Progress, "The replica asked for the data, and will ask again:", err)
				fmt.Fprint(conn, err)
			}
		}
		_ = conn.Close()
		if request.Declined {
			return errors.New("the shard was started from other data, so the replica takes a copy of that; this server was left alone")
		}
	}
	return nil
}

func (a *Adoption) interrupted() error {
	state := "the server is stopped, and its data is still in " + a.PGData
	if _, running := a.pidFile(); running {
		state = "the server was not stopped"
	} else if _, err := a.home.Stat(adoptedData); err == nil {
		state = "the data has been moved"
	}
	return fmt.Errorf("interrupted: %s. Run the same command to go on, or cellmend-postgres release to give up", state)
}

// HandOver stops the server and moves its data, unless the request declines that.
func (a *Adoption) HandOver(ctx context.Context, request Request) error {
	if request.Declined {
		return nil
	}
	if _, running := a.pidFile(); running {
		if err := a.Stop(ctx, request); err != nil {
			return err
		}
	}
	if _, err := a.home.Stat(adoptedData); err != nil {
		if _, err := os.Stat(filepath.Join(a.PGData, "postmaster.pid")); err == nil || !hasShutDown(a.PGData, a.plan.Standby) {
			return errors.New("the server crashed, or was stopped with no checkpoint: start it again")
		}
		if !a.plan.Standby && a.plan.Secret == "" {
			return errors.New("the server was stopped before it had the guard's role: start it again")
		}
		if err := a.checkRulesUnchanged(a.PGData); err != nil {
			return fmt.Errorf("%w: start it again", err)
		}
		if err := os.Rename(a.PGData, a.home.Path(adoptedData)); err != nil {
			return err
		}
	}
	if err := a.checkRulesUnchanged(a.home.Path(adoptedData)); err != nil {
		return fmt.Errorf("%w: undo that until the shard runs, or give up with cellmend-postgres release, and start the server again", err)
	}
	// A standby with a time zone of its own, or the like, would change what the data means at the first failover.
	lacked := a.plan.Meaning.Lacks(request.Meaning)
	// What the primary has from ALTER SYSTEM is taken in the same way, so that a later reset reaches its successor.
	altered := survey.Meaning{}
	for _, name := range request.Altered {
		if value, found := lacked[name]; found {
			altered[name] = value
			delete(lacked, name)
		}
	}
	errs := []error{
		wal.SyncPath(filepath.Dir(a.PGData)), a.home.Sync(Adopted), a.home.Give(adoptedData),
		a.home.Put(filepath.Join(adoptedData, server.RulesFile), []byte(withoutRejection(hba.Unescape(a.plan.Rules)))),
		a.home.Carry(adoptedData, slices.Concat(a.plan.Settings, lacked.List())),
		a.home.DropOverrides(adoptedData, lacked), a.home.Override(adoptedData, altered.List()),
		a.home.Put(outsideRulesFile, sealed.Encode(outsideRules{Path: a.plan.RulesPath, Text: a.plan.Rules})),
	}
	for _, slot := range a.plan.Slots {
		errs = append(errs, a.home.RemoveAll(filepath.Join(adoptedData, "pg_replslot", slot)))
	}
	if err := errors.Join(errs...); err != nil {
		return err
	}
	handed := a.plan
	if handed.Handed = true; handed.Standby {
		handed.Meaning, handed.Altered = request.Meaning, request.Altered
	}
	if err := handed.save(a.home); err != nil {
		return err
	}
	a.plan = handed
	return nil
}

// checkRulesUnchanged refuses if the plan's access rules would take the place of edits that were made after the server was stopped.
func (a *Adoption) checkRulesUnchanged(pgdata string) error {
	path := a.plan.RulesPath
	if a.plan.RulesInside {
		path = filepath.Join(pgdata, server.RulesFile)
	}
	// A file that is gone shows no edit.
	if text, err := os.ReadFile(path); err == nil && withoutRejection(string(text)) != withoutRejection(hba.Unescape(a.plan.Rules)) {
		return fmt.Errorf("%s has been edited since the server was stopped", path)
	}
	return nil
}
