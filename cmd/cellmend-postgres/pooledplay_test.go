package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sync/errgroup"

	"cellmend/internal/lab"
	"cellmend/internal/postgres/pgwire"
)

var plays = flag.Uint64("plays", 12, "how many seeds TestAPoolAnswersAsAPlainServerDoesStepByStep plays")

const (
	// stages is how many plays run at once. Each has a pooled database and a plain one to itself.
	stages = 3
	// Each play has so many clients and steps.
	actors, stepsEach = 4, 60
)

// tenantSchema has two tenants whose tables have the same name, and functions whose variables take their types from tables.
const tenantSchema = `create schema whole; create schema cents; grant usage on schema whole, cents to public;
	create table whole.paid (v numeric(9)); create table cents.paid (v numeric(9, 2)); create table fees (v numeric);
	create table lines as select 1 as price, 2 as quantity; grant select on lines to public;
	set check_function_bodies = off;
	create function paid(n numeric) returns text language plpgsql as $$ declare r paid%rowtype; begin r.v := n; return r.v; end $$;
	create function fee(n numeric) returns text language plpgsql as $$ declare v public.fees.v%type := n; begin return v; end $$`

// TestAPoolAnswersAsAPlainServerDoesStepByStep has a few clients take turns at one backend, and send the same to sessions of their own.
// A seed decides who does what and in which order, and each step ends before the next begins. So -pooled-seed with -plays 1 replays a failure.
func TestAPoolAnswersAsAPlainServerDoesStepByStep(t *testing.T) {
	t.Parallel()
	d := startFleetAs(t, func(topology lab.Topology) {
		topology.Declare(map[string]string{"cellmend.pool_size": "1", "cellmend.pool_queue": "1", "cellmend.pool_roles": "app"})
	}).startGateway(t)
	d.psql(t, "s0001", pooledRoles)
	record, socket := d.record(t, "s0001"), d.socketOf(t, "s0001")
	var port string
	for _, m := range record.GetCohort() {
		if host, number, _ := net.SplitHostPort(m.GetDbAddr()); m.GetId() == record.GetPrimary() {
			port = "host=" + host + " port=" + number
		}
	}
	running, ctx := errgroup.WithContext(t.Context())
	for stage := range min(stages, *plays) {
		pooled, plain := fmt.Sprint("pooled", stage), fmt.Sprint("plain", stage)
		var admins [2]*pgconn.PgConn
		for side, name := range []string{pooled, plain} {
			d.psql(t, "s0001", "create database "+name)
			d.psql(t, "s0001."+name, pooledObjects+";"+tenantSchema)
			admins[side] = d.connect(t, name, port).PgConn()
		}
		routes := [2]string{d.conninfo("s0001."+pooled, pooledLogin), d.conninfo(pooled, port, pooledLogin)}
		running.Go(func() error {
			for seed := *pooledSeed + stage; seed < *pooledSeed+*plays; seed += stages {
				p := &play{Rand: rand.New(rand.NewPCG(seed, 2)), seed: seed, admins: admins, pooled: routes[seed%2], plain: d.conninfo(plain, socket, pooledLogin)}
				if err := p.run(ctx); err != nil {
					return fmt.Errorf("%s%w\nreplay it with -pooled-seed %d -plays 1", p.history, err, seed)
				}
			}
			return nil
		})
	}
	must(t, running.Wait())
}

// play is the run of one seed.
type play struct {
	*rand.Rand
	seed          uint64
	pooled, plain string
	// admins has a superuser's session in the pooled database, and one in the plain one.
	admins  [2]*pgconn.PgConn
	actors  [actors]actor
	history string
	// feeScale is that of the table fees. renames counts the roles that have had the play's role's name.
	feeScale, renames int
}

// actor is one client, which has a pooled session and a plain one.
type actor struct {
	pooled, plain rawSession
	tenant        string
	// fees has what the function fee may give. A backend of its own keeps the type that the column had at its first call there.
	fees []string
}

func (p *play) role() string { return fmt.Sprint("tenant", p.seed) }

func (p *play) run(ctx context.Context) error {
	for n := range p.actors {
		a, name := &p.actors[n], fmt.Sprint(" application_name=client", n)
		a.pooled.conninfo, a.plain.conninfo, a.tenant = p.pooled+name, p.plain+name, []string{"whole", "cents"}[n%2]
		defer a.close()
	}
	err := p.inBoth(ctx, `select pg_terminate_backend(pid) from pg_stat_activity where usename = 'app' and datname = current_database(); delete from marks;
		alter table lines drop price, drop quantity, add price int default 1, add quantity int default 2; alter table fees alter v type numeric(9)`)
	if err == nil {
		_, err = p.administer(ctx, "create role "+p.role()+" role app")
	}
	for step := 0; step < stepsEach && err == nil; step++ {
		err = p.step(ctx)
	}
	if err == nil {
		_, err = p.administer(ctx, fmt.Sprintf(`do $$ declare r name; begin
			for r in select rolname from pg_roles where rolname ~ '^%s(_|$)' loop execute 'drop role ' || r; end loop; end $$`, p.role()))
	}
	return err
}

func (a *actor) close() {
	a.pooled.close()
	a.plain.close()
	a.fees = nil
}

func (p *play) step(ctx context.Context) error {
	n := p.IntN(actors)
	a, other := &p.actors[n], &p.actors[(n+1)%actors]
	switch kind := p.IntN(100); {
	case kind < 50:
		return p.compare(ctx, a, newPooledSequence(p.Uint64(), p.Uint64N(1<<30)))
	case kind < 55:
		return p.say(ctx, a, "begin", "set local search_path = "+a.tenant+", public", "select paid(1.23456)", "commit")
	case kind < 62:
		return errors.Join(p.say(ctx, a, "set search_path = "+a.tenant+", public"), p.say(ctx, other, "select 1"), p.say(ctx, a, "select paid(1.23456)"))
	case kind < 65:
		return p.migrate(ctx, a, other)
	case kind < 69:
		p.feeScale = p.IntN(5)
		return p.inBoth(ctx, fmt.Sprintf("alter table fees alter v type numeric(9, %d)", p.feeScale))
	case kind < 79:
		return p.chargeFee(ctx, a)
	case kind < 84:
		return p.renameRole(ctx, a, other)
	case kind < 87:
		return p.cancelRunning(ctx, a)
	case kind < 90:
		return p.turnAway(ctx)
	case kind < 96:
		a.close() // a pinned session would otherwise stay so
		return nil
	}
	return p.say(ctx, a, "create table pg_temp.passing (v int)", "insert into passing values (1)", "table passing", "drop table passing")
}

// queries returns a sequence that sends some Queries with no wait between them.
func queries(texts ...string) *sequence {
	s := &sequence{}
	for _, text := range slices.Concat(texts, []string{"rollback", "select '" + lastRow + "'"}) {
		s.messages = append(s.messages, &pgproto3.Query{String: text})
	}
	return s
}

func (p *play) say(ctx context.Context, a *actor, texts ...string) error {
	return p.compare(ctx, a, queries(texts...))
}

func (p *play) note(a *actor, sent *sequence) {
	p.history += fmt.Sprintf("%s: %s\n", a.pooled.conninfo[strings.LastIndex(a.pooled.conninfo, "=")+1:], sent)
}

func (p *play) compare(ctx context.Context, a *actor, sent *sequence) error {
	p.note(a, sent)
	want, err := a.plain.exchange(ctx, sent.messages, nil)
	got, failure := a.pooled.exchange(ctx, sent.messages, nil)
	if err = errors.Join(err, failure); err != nil {
		return err
	}
	over, err := judgePooled(sent, got, want, false)
	if over {
		a.close()
	}
	return err
}

// administer returns the first value of some SQL's first row.
func (p *play) administer(ctx context.Context, sql string) (string, error) {
	results, err := p.admins[0].Exec(ctx, sql).ReadAll()
	if err != nil || len(results[0].Rows) == 0 {
		return "", err
	}
	return string(results[0].Rows[0][0]), nil
}

func (p *play) inBoth(ctx context.Context, sql string) error {
	p.history += "the operator: " + sql + "\n"
	return errors.Join(p.admins[0].Exec(ctx, sql).Close(), p.admins[1].Exec(ctx, sql).Close())
}

func (p *play) chargeFee(ctx context.Context, a *actor) error {
	sent := queries("select public.fee(1.11111)")
	p.note(a, sent)
	a.fees = append(a.fees, "D"+strings.TrimSuffix("1."+strings.Repeat("1", p.feeScale), "."))
	got, err := a.pooled.exchange(ctx, sent.messages, nil)
	if err == nil && (len(got.said) < 2 || !slices.Contains(a.fees, got.said[1])) {
		return fmt.Errorf("it got %+v, and may have any of %v", got, a.fees)
	}
	// The plain session must have had the same, since a Query drops the unnamed statement.
	_, failure := a.plain.exchange(ctx, sent.messages, nil)
	return errors.Join(err, failure)
}

// migrate changes a table between a statement's Describe and its Bind. That may reorder the columns which the statement returns.
func (p *play) migrate(ctx context.Context, a, other *actor) error {
	name, column := []string{"", "migrated"}[p.IntN(2)], []string{"price", "quantity"}[p.IntN(2)]
	describe := &sequence{messages: []pgproto3.FrontendMessage{
		&pgproto3.Parse{Name: name, Query: "table public.lines"}, &pgproto3.Describe{ObjectType: 'S', Name: name}, &pgproto3.Sync{},
	}}
	bind := &sequence{messages: []pgproto3.FrontendMessage{
		&pgproto3.Bind{PreparedStatement: name}, &pgproto3.Execute{}, &pgproto3.Sync{}, &pgproto3.Close{ObjectType: 'S', Name: name},
	}}
	describe.messages, bind.messages = append(describe.messages, lastRequest()...), append(bind.messages, lastRequest()...)
	return errors.Join(p.compare(ctx, a, describe), p.inBoth(ctx, fmt.Sprintf("alter table lines drop %[1]s, add %[1]s int default 3", column)),
		p.say(ctx, other, "select 1"), p.compare(ctx, a, bind))
}

// renameRole gives the name of an idle session's role to a new one.
func (p *play) renameRole(ctx context.Context, a, other *actor) error {
	if err := p.say(ctx, a, "set role "+p.role()); err != nil {
		return err
	}
	p.renames++
	sql := fmt.Sprintf("alter role %[1]s rename to %[1]s_%d; create role %[1]s role app", p.role(), p.renames)
	p.history += "the operator: " + sql + "\n"
	if _, err := p.administer(ctx, sql); err != nil {
		return err
	}
	return errors.Join(p.say(ctx, other, "select current_user"), p.say(ctx, a, "select current_user", "reset role"))
}

// cancelRunning cancels a statement amid a transaction. Nothing is sent behind it, since a server signals twice, and may so hit the next too.
func (p *play) cancelRunning(ctx context.Context, a *actor) error {
	const (
		blocked = "begin; insert into marks values (-1); select pg_advisory_xact_lock(2)"
		waiting = "select 1 from pg_locks where not granted and objid = 2 and database = (select oid from pg_database where datname = current_database())"
	)
	p.note(a, queries(blocked, "(a cancel)"))
	err := p.inBoth(ctx, "select pg_advisory_lock(2)")
	for side, r := range []*rawSession{&a.pooled, &a.plain} {
		if err = errors.Join(err, r.open(ctx)); err != nil {
			return err
		}
		answer := r.login.Exec(ctx, blocked)
		for until := time.Now().Add(patience); ctx.Err() == nil && time.Now().Before(until); time.Sleep(time.Millisecond) {
			if result := p.admins[side].ExecParams(ctx, waiting, nil, nil, nil, nil).Read(); len(result.Rows) > 0 {
				break
			}
		}
		failure := errors.Join(r.login.CancelRequest(ctx), answer.Close())
		if said, ok := errors.AsType[*pgconn.PgError](failure); !ok || said.Code != "57014" || said.Severity != "ERROR" {
			return errors.Join(errors.New("the statement was not just cancelled"), failure)
		}
	}
	return errors.Join(p.inBoth(ctx, "select pg_advisory_unlock(2)"), p.say(ctx, a, "commit", "select count(*) from marks where seed = -1"))
}

// turnAway has two new clients send a pipeline to a pool that is busy, and has room for one to wait. The other is refused, and that one is cancelled.
// A plain server would make neither wait, so the only right answer is an error that ends the session before anything has run.
func (p *play) turnAway(ctx context.Context) error {
	first := []string{"begin", "discard all", "set role other", "select 1"}[p.IntN(4)]
	sent := queries(first, "insert into marks values (-2)")
	p.history += fmt.Sprintf("two that find the pool busy: %s\n", sent)
	sessions := [3]rawSession{{conninfo: p.pooled}, {conninfo: p.pooled}, {conninfo: p.pooled}}
	for n := range sessions {
		if err := sessions[n].open(ctx); err != nil {
			return err
		}
		defer sessions[n].close()
	}
	holder, waiters := sessions[0].login, sessions[1:]
	if err := holder.Exec(ctx, "begin").Close(); err != nil {
		return err
	}
	ends := make(chan string, len(waiters))
	for n := range waiters {
		go func() {
			heard, err := waiters[n].exchange(ctx, sent.messages, nil)
			ends <- fmt.Sprint(heard.fatal, heard.said, err)
		}()
	}
	got := <-ends
	// The refusal shows that the other waits. The one that has ended can't be cancelled.
	_, _ = waiters[0].login.CancelRequest(ctx), waiters[1].login.CancelRequest(ctx)
	got += " " + <-ends
	err := holder.Exec(ctx, "commit").Close()
	stored, failure := p.administer(ctx, "select count(*) from marks where seed = -2")
	if want := pgwire.TooManyConnections + "[] <nil> 57014[] <nil>"; got != want || stored != "0" {
		return fmt.Errorf("they got %s and not %s, and have stored %s rows", got, want, stored)
	}
	return errors.Join(err, failure)
}
