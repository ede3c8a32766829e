package server

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/password"
	"cellmend/internal/postgres/envelope"
)

// GuardRole is the superuser that a guard logs in as, so that nothing an
// administrator does to another role can lock it out.
const GuardRole = "cellmend_guard"

// loginTrial is how long a trial login waits for an answer.
const loginTrial = 10 * time.Second

// asGuard is the part of a connection string that all of a guard's sessions share.
// Its options outrank those of ALTER SYSTEM, ALTER ROLE and ALTER DATABASE. With SQL_ASCII the server converts no text.
const asGuard = "dbname=" + UsualDatabase + " user=" + GuardRole + ` options='-c role=none -c search_path=pg_catalog` +
	` -c statement_timeout=0 -c lock_timeout=0 -c idle_session_timeout=0 -c idle_in_transaction_session_timeout=0 -c exit_on_error=off -c jit=off` +
	` -c wal_sender_timeout=0` +
	` -c client_encoding=SQL_ASCII -c standard_conforming_strings=on -c bytea_output=hex -c datestyle=ISO` +
	` -c default_transaction_isolation=read\\ committed` +
	noLibraries + ` -c synchronous_commit=local` + unrecorded + `'`

// unrecorded keeps a session out of the server's log, and out of what the usual extensions record. ownlogins.go does so for its login.
const unrecorded = ` -c log_statement=none -c log_duration=off -c log_min_duration_statement=-1 -c log_min_error_statement=panic` +
	` -c log_min_duration_sample=-1 -c log_transaction_sample_rate=0 -c log_disconnections=off -c log_replication_commands=off` +
	` -c log_lock_waits=off -c log_temp_files=-1 -c debug_print_parse=off -c debug_print_rewritten=off -c debug_print_plan=off` +
	` -c log_statement_stats=off -c log_parser_stats=off -c log_planner_stats=off -c log_executor_stats=off` +
	` -c pg_stat_statements.track=none -c auto_explain.log_min_duration=-1 -c pgaudit.log=none -c pgaudit.role=`

const noLibraries = ` -c session_preload_libraries= -c local_preload_libraries=`

// TryWithLibraries logs in with the libraries that a client's session loads. It returns the server's refusal, if one of them can't be loaded.
func (c *Connector) TryWithLibraries(ctx context.Context, database string) error {
	refusal := c.tryLogin(ctx, strings.Replace(Local, noLibraries, "", 1)+InDatabase(database))
	// These classes are of a file that is missing, and of one that is no library or is not allowed.
	if refusal != nil && slices.ContainsFunc([]string{"58", "XX", "42"}, func(class string) bool { return strings.HasPrefix(refusal.Code, class) }) {
		return refusal
	}
	return nil
}

// TryAsClient logs in with those of the settings that a guard's sessions override and a client's do not,
// such as the libraries that each session loads. It returns the server's refusal, if they cause one.
func (c *Connector) TryAsClient(ctx context.Context, settings []string) *pgconn.PgError {
	conninfo := Local
	for _, setting := range settings {
		if name, value, _ := strings.Cut(setting, "="); strings.Contains(asGuard, "-c "+name+"=") {
			conninfo += parameter(name, value)
		}
	}
	if conninfo == Local {
		return nil
	}
	return c.tryLogin(ctx, conninfo)
}

func (c *Connector) tryLogin(ctx context.Context, conninfo string) *pgconn.PgError {
	ctx, cancel := context.WithTimeout(ctx, loginTrial)
	defer cancel()
	conn, err := c.Connect(ctx, conninfo)
	if err == nil {
		_ = conn.Close(ctx) // it did nothing
	}
	// These classes are of a server that is full or is stopping, which no setting is to blame for.
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && !strings.HasPrefix(refusal.Code, "53") && !strings.HasPrefix(refusal.Code, "57") {
		return refusal
	}
	return nil
}

// Secret is the password of one cluster's GuardRole.
type Secret string

// NewSecret returns a random one.
func NewSecret() Secret { return Secret(rand.Text()) }

// Verifier is the secret as the server stores it, by RFC 5802. A random secret
// needs no stretching, so it has one round and a fixed salt.
func (s Secret) Verifier() string {
	return string(password.Derive(string(s), []byte(GuardRole), 1))
}

// RoleStatements returns one line of SQL that makes GuardRole as it should be. It waits
// for no standby, and not long for a lock. The role's one privilege makes DROP ROLE fail.
func (s Secret) RoleStatements(exists bool) string {
	verb := "create"
	if exists {
		verb = "alter"
	}
	return fmt.Sprintf("set transaction read write; set local synchronous_commit = local; set local lock_timeout = 200; "+
		"%s role %s superuser login valid until 'infinity' password '%s'; grant set on parameter log_statement to %[2]s", verb, GuardRole, s.Verifier())
}

// RestoreRole makes GuardRole as it should be in the data of a primary that has been shut down.
// In single-user mode it needs no login, and no role's or database's defaults apply.
func (p *Process) RestoreRole(ctx context.Context, secret Secret) error {
	// The first line fails if the role is there.
	return p.home.runAlone(ctx, p.data, secret.RoleStatements(false)+"\nset exit_on_error = on\n"+secret.disarmStatements()+"\n"+secret.RoleStatements(true)+"\n")
}

// disarmStatements takes the powers of the guard's role, under any name that it has been given.
func (s Secret) disarmStatements() string {
	return fmt.Sprintf("set transaction read write; set local synchronous_commit = local; "+
		"update pg_catalog.pg_authid set rolsuper = false, rolcanlogin = false where rolpassword = '%s' or rolname = '%s'", s.Verifier(), GuardRole)
}

// DisarmRole leaves the guard's role with no powers and no login, in the data of a primary that has stopped or crashed.
func (l *Launcher) DisarmRole(ctx context.Context, data string, secret Secret) error {
	return l.runAlone(ctx, data, "set exit_on_error = on\n"+secret.disarmStatements()+"\n")
}

// runAlone runs statements, one to a line, in single-user mode, with any more settings.
func (l *Launcher) runAlone(ctx context.Context, data, statements string, more ...string) error {
	settings, restore, err := l.readyAlone(ctx, data)
	if err != nil {
		return err
	}
	defer restore()
	var failures error
	for _, database := range []string{UsualDatabase, spareDatabase} {
		alone := l.command(ctx, "postgres", slices.Concat([]string{"--single"}, l.arguments(data, slices.Concat(settings, more)), []string{database})...)
		alone.Stdin = strings.NewReader(statements)
		if err = run(l.enclose(alone, true)); err == nil {
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

// UseSecret sets the password of the sessions and programs that start from now on.
func (c *Connector) UseSecret(secret Secret) {
	c.secret.Store(&secret)
	c.home.succession.inherited.Store(envelope.HasInheritedKeys(string(secret)))
}

func (c *Connector) password() string {
	if secret := c.secret.Load(); secret != nil {
		return string(*secret)
	}
	return ""
}
