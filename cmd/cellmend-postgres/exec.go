package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"cellmend/api"
	"cellmend/cmd/internal/program"
	"cellmend/internal/config"
	"cellmend/internal/console/operator"
	"cellmend/internal/console/text"
	"cellmend/internal/pki"
	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/postgres/script"
	"cellmend/internal/postgres/server"
	"cellmend/internal/shard"
)

// maxScriptBytes is far above any migration's.
const maxScriptBytes = 64 << 20

type execFlags struct {
	script.Script
	script.Fleet
	file, database string
	asJSON         bool
}

func execCommand() *cobra.Command {
	var f execFlags
	cmd := &cobra.Command{
		Use:   "exec GROUP|SHARD... (--command SQL | --file FILE)",
		Short: "Run SQL on the primary of every shard of a group",
		Long: `Run SQL on each shard's primary, as the superuser, and report each result. It follows a primary that moves or fails.
The password is $PGPASSWORD, or else the fleet's.

Without --name the SQL may only read. With it, the SQL runs once on each shard, in a transaction that also records
the name in the table cellmend.scripts. It is tried on one shard first, and stops at the first failure.
To finish a run that failed or was cut short, run the same command again.`,
		Example: `  cellmend-postgres exec pay --database shop --command 'select count(*) from orders'
  cellmend-postgres exec pay --database shop --role app --name 042-refunds --file 042-refunds.sql`,
		Args: cobra.MinimumNArgs(1),
	}
	load, as := program.FleetFlags(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.SQL, "command", "", "the `SQL`")
	flags.StringVar(&f.file, "file", "", "a `file` of SQL, or - for standard input. psql's own commands are not understood")
	flags.StringVar(&f.database, "database", server.UsualDatabase, "the database of each shard")
	flags.StringVar(&f.Name, "name", "", "let the SQL write, and run it only on shards that have no record of this `name`")
	flags.StringVar(&f.Role, "role", "", "run it as this `role`, which then owns what it makes")
	flags.BoolVar(&f.NoTransaction, "no-transaction", false,
		"for one statement that can't run in a transaction, such as CREATE INDEX CONCURRENTLY")
	flags.BoolVar(&f.Again, "again", false, "also run it where it was cut short outside a transaction")
	flags.BoolVar(&f.KeepGoing, "keep-going", false, "go on to the other shards after a failure")
	flags.IntVar(&f.AtOnce, "at-once", 8, "the most shards at a time")
	flags.DurationVar(&f.Patience, "timeout", 30*time.Second, "how long a shard may take no session")
	flags.DurationVar(&f.LockTimeout, "lock-timeout", time.Second, "how long it waits for a lock, before it lets the statements behind it pass; 0 is no limit")
	flags.DurationVar(&f.LockPatience, "lock-retry", 10*time.Minute, "how long it then keeps trying on that shard")
	flags.BoolVar(&f.asJSON, "json", false, "print JSON")
	cmd.MarkFlagsOneRequired("command", "file")
	cmd.MarkFlagsMutuallyExclusive("command", "file")
	cmd.RunE = func(cmd *cobra.Command, names []string) error {
		if err := f.prepare(cmd.InOrStdin()); err != nil {
			return err
		}
		cfg, err := load()
		if err != nil {
			return err
		}
		agents, err := operator.DialAs(cfg, as())
		if err != nil {
			return err
		}
		defer agents.Close()
		// A viewer can read the history, and SQL may hold a secret.
		detail := fmt.Sprintf("%s, SHA-256 %x, in database %s of %s",
			cmp.Or(f.Name, "read-only SQL"), sha256.Sum256([]byte(f.SQL)), f.database, strings.Join(names, ", "))
		return agents.Noted(cmd.Context(), cmd.ErrOrStderr(), "exec", detail, func() error { return f.run(cmd, agents, cfg, names) })
	}
	return cmd
}

func (f *execFlags) prepare(input io.Reader) error {
	switch {
	case f.AtOnce < 1 || f.Patience <= 0:
		return errors.New("--at-once and --timeout must be above zero")
	case f.LockTimeout < 0 || f.LockTimeout > 24*time.Hour || f.LockPatience < 0:
		return errors.New("--lock-timeout must be from 0 to 24h, and --lock-retry can't be below zero")
	case f.Name == "" && (f.NoTransaction || f.Again):
		return errors.New("--no-transaction and --again need --name")
	case f.file == "":
		input = strings.NewReader(f.SQL)
	case f.file != "-":
		file, err := os.Open(f.file)
		if err != nil {
			return err
		}
		defer file.Close()
		input = file
	}
	content, err := io.ReadAll(io.LimitReader(transform.NewReader(input, unicode.BOMOverride(transform.Nop)), maxScriptBytes+1))
	switch f.SQL = string(content); {
	case err != nil:
		return err
	case len(content) > maxScriptBytes:
		return fmt.Errorf("the SQL is over the limit of %d MiB", maxScriptBytes>>20)
	case strings.TrimSpace(f.SQL) == "" || strings.ContainsRune(f.SQL, 0):
		return errors.New("the SQL is empty, or is not text")
	}
	return nil
}

func (f *execFlags) run(cmd *cobra.Command, agents *operator.Client, cfg *config.Config, names []string) error {
	password, err := cfg.Password()
	if given := os.Getenv("PGPASSWORD"); given != "" {
		password = given
	} else if err != nil {
		return err
	}
	if f.Shards, err = chooseShards(cmd.Context(), agents, cfg, names); err != nil {
		return err
	}
	f.Record = func(ctx context.Context, name string) (*api.Record, error) {
		report, err := agents.Shard(ctx, name)
		return report.GetInspection().GetRecord(), err
	}
	f.Connect = func(ctx context.Context, record *api.Record) (*pgconn.PgConn, error) {
		return f.logIn(ctx, cfg, record, password)
	}
	lines := cmd.OutOrStdout()
	if f.asJSON {
		lines = cmd.ErrOrStderr()
	}
	f.Progress = func(r script.Result) { f.print(lines, r) }
	f.Waiting = func(shard string) {
		fmt.Fprintf(cmd.ErrOrStderr(), "%s: another transaction has a lock that this needs, so it is tried again for up to %v.\n", shard, f.LockPatience)
	}
	results := f.Run(cmd.Context(), &f.Script)
	if f.asJSON {
		err = program.PrintJSON(cmd.OutOrStdout(), results)
	}
	count := map[script.Outcome]int{}
	for _, r := range results {
		count[r.Outcome]++
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "Done on %d of %d shards.\n", count[script.Done]+count[script.DoneBefore], len(results))
	if i := slices.IndexFunc(results, func(r script.Result) bool { return r.Outcome == script.Failed }); i >= 0 {
		return fmt.Errorf("it failed on %d shards, and %d were not tried. See to the cause, and run it again. %s: %s",
			count[script.Failed], count[script.NotTried], results[i].Shard, text.Clean(results[i].Error))
	}
	if count[script.NotTried] > 0 {
		return errors.New("interrupted: run it again to finish")
	}
	return err
}

// chooseShards returns those that have any of the names, or whose groups do.
func chooseShards(ctx context.Context, agents *operator.Client, cfg *config.Config, names []string) (chosen []string, _ error) {
	fleet, err := agents.Placement(ctx)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		before := len(chosen)
		for _, s := range fleet.GetShards() {
			if !s.GetRemoved() && (strings.EqualFold(s.GetName(), name) || strings.EqualFold(s.GetGroup(), name)) {
				chosen = append(chosen, s.GetName())
			}
		}
		if len(chosen) == before {
			return nil, fmt.Errorf("no group or shard is named %q: see `cellmend status`", name)
		}
		report, err := agents.Shard(ctx, chosen[before])
		switch {
		case err != nil:
			return nil, err
		case cfg.Kind(report.GetInspection().GetSpec().GetEngine()).Name != "postgres":
			return nil, fmt.Errorf("%s does not run PostgreSQL", name)
		case !report.GetGlobalStore().GetUp() && !strings.EqualFold(chosen[before], name):
			return nil, fmt.Errorf("the global store is down, so %s may have shards that no agent knows of: wait, or name the shards", name)
		}
	}
	slices.Sort(chosen)
	return slices.Compact(chosen), nil
}

func (f *execFlags) logIn(ctx context.Context, cfg *config.Config, record *api.Record, password string) (*pgconn.PgConn, error) {
	if shard.Primary(record) == nil {
		return nil, errors.New("it has no primary yet")
	}
	options := url.Values{
		"sslmode": {"verify-full"}, "sslrootcert": {pki.Paths(cfg.Certs, "").CA}, "connect_timeout": {"10"},
		"target_session_attrs": {"primary"}, "application_name": {"cellmend_exec"}, "client_encoding": {"UTF8"},
		"options": {"-c " + pgwire.ShardOption + "=" + record.GetShard()},
		// A host that has been broken into must not get the password itself by asking for it.
		"require_auth": {"!password,!md5"},
	}
	login, err := pgconn.ParseConfig("postgres://" + shard.Primary(record).GetDbAddr() + "?" + strings.ReplaceAll(options.Encode(), "+", "%20"))
	if err != nil {
		return nil, err
	}
	login.User, login.Password, login.Database = server.Superuser, password, f.database
	return pgconn.ConnectConfig(ctx, login)
}

// print writes a line for each row, or else one for the outcome.
func (f *execFlags) print(w io.Writer, r script.Result) {
	if len(r.Rows) == 0 || f.asJSON {
		fmt.Fprintf(w, "%s\t%s\t%s\n", r.Shard, r.Outcome, text.Clean(cmp.Or(r.Error, r.Tag)))
		return
	}
	for _, row := range r.Rows {
		fields := []string{r.Shard}
		for _, value := range row {
			fields = append(fields, text.Clean(*cmp.Or(value, new(`\N`))))
		}
		fmt.Fprintln(w, strings.Join(fields, "\t"))
	}
	if r.RowsLeftOut > 0 {
		fmt.Fprintf(w, "%s\t(at most %d rows are shown: %s)\n", r.Shard, script.MaxRows, r.Tag)
	}
}
