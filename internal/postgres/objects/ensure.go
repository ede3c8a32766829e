package objects

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/api"
	"cellmend/internal/engine/kind"
	"cellmend/internal/postgres/server"
)

const (
	// The digest is the comment on template0, which no dump has.
	digestQuery  = "select shobj_description(oid, 'pg_database') from pg_database where datname = 'template0'"
	setDigest    = "comment on database template0 is "
	clearDigest  = setDigest + "null"
	digestPrefix = "cellmend objects 1:"
	// onlyRoles follows the digest while the rest has yet to be made, so that no later try gives back a login that has been revoked.
	onlyRoles = " roles"
	// asOwner keeps the guard's own role, which a release drops, from owning anything.
	asOwner = "set lock_timeout = '1s'; set default_transaction_read_only = off; set time zone 'UTC';" +
		"select set_config('role', rolname, false) from pg_authid where oid = 10; set search_path = public"
)

func identifier(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }

// literal relies on standard_conforming_strings, which a guard's sessions have on.
func literal(text string) string { return `'` + strings.ReplaceAll(text, `'`, `''`) + `'` }

func digestOf(wanted *api.Objects) string {
	encoded, _ := wanted.MarshalVT() // it came in a message
	return fmt.Sprintf("%s%x", digestPrefix, sha256.Sum256(encoded))
}

// ensure makes what is wanted, unless that was done before. Each of its steps can be repeated.
func (k *Keeper) ensure(ctx context.Context, wanted *api.Objects) error {
	if wanted == nil {
		return k.forget(ctx)
	}
	digest := digestOf(wanted)
	made, err := k.opts.Session.Row(ctx, server.Briefly+digestQuery)
	if err != nil || slices.Contains(made, digest) {
		return err
	}
	conn, err := k.enter(ctx, server.UsualDatabase)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if !slices.Contains(made, digest+onlyRoles) {
		if err := k.makeRoles(ctx, conn, wanted.GetRoles(), digest); err != nil {
			return err
		}
	}
	if err := giveMemberships(ctx, conn, wanted.GetRoles()); err != nil {
		return err
	}
	for _, d := range wanted.GetDatabases() {
		if err := k.makeDatabase(ctx, conn, d); err != nil {
			return fmt.Errorf("the database %s can't be made as declared: %w", d.GetName(), server.OwnWords(err))
		}
	}
	if _, err := server.Row(ctx, conn, setDigest+literal(digest)); err != nil {
		return err
	}
	return k.opts.AwaitQuorum(ctx)
}

// forget notes that nothing is declared, so that what was is made again if it returns. A replica that has yet to be told knows no such thing.
func (k *Keeper) forget(ctx context.Context) error {
	if !k.opts.NoneWanted() {
		return nil
	}
	if row, err := k.opts.Session.Row(ctx, server.Briefly+digestQuery); err != nil || row == nil || !strings.HasPrefix(row[0], digestPrefix) {
		return err
	}
	conn, err := k.enter(ctx, server.UsualDatabase)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	_, err = server.Row(ctx, conn, clearDigest)
	return err
}

func (k *Keeper) enter(ctx context.Context, database string) (*pgconn.PgConn, error) {
	conn, err := k.opts.Home.Connect(ctx, server.Local+" connect_timeout=5 application_name=cellmend"+server.InDatabase(database))
	if err != nil {
		return nil, server.OwnWords(err)
	}
	if _, err := server.Row(ctx, conn, asOwner); err != nil {
		return nil, cmp.Or(err, conn.Close(ctx))
	}
	return conn, nil
}

// createIfMissing runs a command unless a query gives a row.
func createIfMissing(ctx context.Context, conn *pgconn.PgConn, query, command string) error {
	row, err := server.Row(ctx, conn, query)
	if err == nil && row == nil {
		_, err = server.Row(ctx, conn, command)
	}
	return err
}

// makeRoles goes on after a failure, which must leave no other role's withdrawn password in force.
func (k *Keeper) makeRoles(ctx context.Context, conn *pgconn.PgConn, roles []*api.DeclaredRole, digest string) error {
	overruled, err := k.overruled(ctx, digest)
	if err != nil {
		return err
	}
	// If this fails half way, the last declaration is no longer in force either.
	if _, err := server.Row(ctx, conn, clearDigest); err != nil {
		return err
	}
	for _, r := range roles {
		exists := "select 1 from pg_catalog.pg_authid where rolname = " + literal(r.GetName())
		unmade := createIfMissing(ctx, conn, exists, "create role "+identifier(r.GetName()))
		_, unendowed := server.Row(ctx, conn, endowment(r, overruled))
		err = cmp.Or(err, roleError(r, cmp.Or(unmade, unendowed)))
	}
	if err == nil {
		_, err = server.Row(ctx, conn, setDigest+literal(digest+onlyRoles))
	}
	return err
}

func giveMemberships(ctx context.Context, conn *pgconn.PgConn, roles []*api.DeclaredRole) (failure error) {
	for _, r := range roles {
		for _, group := range r.GetMemberOf() {
			_, err := server.Row(ctx, conn, "grant "+identifier(group)+" to "+identifier(r.GetName()))
			failure = cmp.Or(failure, roleError(r, err))
		}
	}
	return failure
}

func roleError(r *api.DeclaredRole, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the role %s can't be made as declared: %w", r.GetName(), server.OwnWords(err))
}

// endowment is the SQL that gives a role its attributes and password.
func endowment(r *api.DeclaredRole, overruled server.Logins) string {
	words := []string{"alter role", identifier(r.GetName())}
	for _, attribute := range kind.RoleAttributes() {
		if slices.Contains(r.GetAttributes(), attribute) {
			words = append(words, attribute)
		}
	}
	switch login, byHand := overruled[server.KeyOfRole(r.GetName())]; {
	case login.Allowed(): // an empty password is stored as none
		words = append(words, "login password", literal(string(login.Hash)), "valid until", literal(login.Until))
	case byHand:
		words = append(words, "nologin password null")
	case r.GetVerifier() != "":
		words = append(words, "login password", literal(r.GetVerifier()))
	}
	return strings.Join(words, " ")
}

func (k *Keeper) makeDatabase(ctx context.Context, conn *pgconn.PgConn, d *api.DeclaredDatabase) error {
	name, exists := identifier(d.GetName()), "select 1 from pg_catalog.pg_database where datname = "+literal(d.GetName())
	err := createIfMissing(ctx, conn, exists, "create database "+name+" template template0")
	if err == nil && d.GetOwner() != "" {
		_, err = server.Row(ctx, conn, "alter database "+name+" owner to "+identifier(d.GetOwner()))
	}
	if err != nil || len(d.GetExtensions()) == 0 {
		return err
	}
	inside, err := k.enter(ctx, d.GetName())
	if err != nil {
		return err
	}
	defer inside.Close(ctx)
	for _, extension := range d.GetExtensions() {
		if _, err := server.Row(ctx, inside, "create extension if not exists "+identifier(extension)+" cascade"); err != nil {
			return err
		}
	}
	return nil
}
