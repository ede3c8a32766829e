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
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sync/errgroup"

	"cellmend/api"
	"cellmend/internal/lab"
	"cellmend/internal/postgres/pgwire"
)

var pooledSeed = flag.Uint64("pooled-seed", 0, "the first seed of the tests that compare a pool with a plain server")

// leastPooledProcess is the lowest number that a pooled session is told for its process. No real process has one so high.
const leastPooledProcess = 1 << 30

const (
	pooledRoles  = "create role other; create role app login password 'secret' in role other"
	pooledLogin  = "user=app password=secret"
	pooledSchema = pooledRoles + ";" + pooledObjects
)

// pooledObjects has code that leaves state behind with no sign of that in a request.
const pooledObjects = `create table marks (seed int); create index on marks (seed); create view seen as select distinct seed from marks;
	create sequence draws; create table watched (v int);
	create function choose(v text) returns text language sql as $$ select set_config('app.tenant', v, false) $$;
	create function lock() returns void language plpgsql as $$ begin perform pg_advisory_lock_shared(1); end $$;
	create function watch() returns trigger language plpgsql as $$ begin perform set_config('lock_timeout', new.v::text, false); return null; end $$;
	create trigger watch before insert on watched for each row execute function watch();
	grant all on marks, seen, watched, draws to app, other`

// TestAPoolAnswersAsAPlainServerDoes has many clients share three backends. Each also sends its messages to a session of its own on a
// server's socket. They keep their sessions for several sequences, so that any state which is lost, or is another's, shows.
//
// A seed decides all that one session sends, and the flags alone decide each part's seeds. -pooled-seed replays a failure in the first part.
func TestAPoolAnswersAsAPlainServerDoes(t *testing.T) {
	t.Parallel()
	topology, err := lab.Uniform(3, 2, 6)
	must(t, err)
	// No store fails here, and more members would take a sixth of two cores.
	topology.Engine, topology.Global = lab.Postgres, []string{"a"}
	for i := range topology.Cells {
		topology.Cells[i].StoreMembers = 1
	}
	topology.Declare(map[string]string{"cellmend.pool_size": "3", "cellmend.pool_roles": "app"})
	d := startFleetOf(t, topology).startGateway(t)
	for _, name := range []string{"s0001", "s0002"} {
		d.psql(t, name, pooledSchema)
	}
	const login = pooledLogin
	var hosts, ports []string
	for _, m := range d.record(t, "s0001").GetCohort() {
		host, port, _ := net.SplitHostPort(m.GetDbAddr())
		hosts, ports = append(hosts, host), append(ports, port)
	}
	c := &pooledComparison{first: *pooledSeed}
	direct := d.conninfo("postgres", login, "target_session_attrs=primary", "host="+strings.Join(hosts, ","), "port="+strings.Join(ports, ","))
	never := func() bool { return false }
	// Only a standby's port gives its pool all of a pipeline at once.
	other := d.record(t, "s0002")
	standby := other.GetCohort()[slices.IndexFunc(other.GetCohort(), func(m *api.Member) bool { return m.GetId() != other.GetPrimary() })]
	c.plain = d.conninfo("postgres", d.socketOfReplica(t, standby.GetId()), login)
	for _, conninfo := range []string{c.plain, d.conninfo("s0001_standby", login)} {
		eventually(t, func() error {
			conn, err := pgconn.Connect(t.Context(), conninfo)
			if err == nil {
				err = conn.Close(t.Context())
			}
			return err
		})
	}
	must(t, c.run(t, d.conninfo("s0001_standby", login), never))
	c.plain = d.conninfo("postgres", d.socketOf(t, "s0002"), login)
	must(t, c.run(t, direct, never))
	must(t, c.run(t, d.conninfo("s0001", login), never))

	var moving atomic.Bool
	moving.Store(true)
	c.faults = true
	ended := make(chan error, 1)
	go func() { ended <- c.run(t, d.conninfo("s0001", login), moving.Load) }()
	defer func() { moving.Store(false); must(t, <-ended) }()
	awaitMore := func() {
		for goal := c.sent.Load() + 300; c.sent.Load() < goal && len(ended) == 0; {
			time.Sleep(10 * time.Millisecond)
		}
	}
	for n := 0; n < 1 || c.sent.Load() < 2**sequences && len(ended) == 0; n++ {
		d.switchOver(t, "--grace", "1m")
		awaitMore()
		c.kills.Add(1)
		primary := d.record(t, "s0001").GetPrimary()
		undo := d.inject(t, lab.Kill, primary)
		awaitText(t, func() string { return d.psql(t, "s0001", "select 'served'") }, "served")
		undo()
		d.awaitHealth(t)
		c.kills.Add(1)
		awaitMore()
	}
}

type pooledComparison struct {
	plain  string
	faults bool
	// first is the next part's first seed, and sent counts the sequences.
	first uint64
	sent  atomic.Uint64
	// kills is odd from before a primary is killed until the shard is healthy.
	kills atomic.Uint64
}

const sequencesEach = 8

// run gives each client its own share of the next seeds. For as long as goOn says so, it goes through those again.
func (c *pooledComparison) run(t *testing.T, pooled string, goOn func() bool) error {
	running, ctx := errgroup.WithContext(t.Context())
	each := max(1, (*sequences/2+comparers*sequencesEach-1)/(comparers*sequencesEach))
	first, before := c.first, c.sent.Load()
	c.first += each * comparers
	var cut atomic.Uint64
	var cancelling sync.WaitGroup
	cancelling.Go(func() { cancelAtRandom(ctx, pooled) })
	for n := range uint64(comparers) {
		running.Go(func() error {
			for i := uint64(0); ctx.Err() == nil && (i < each || goOn()); i++ {
				seed := first + i%each*comparers + n
				if err := c.compareSession(ctx, seed, pooled, &cut); err != nil {
					return fmt.Errorf("with the seed %d:\n%w", seed, err)
				}
			}
			return nil
		})
	}
	err := running.Wait()
	cancelling.Wait()
	sent := c.sent.Load() - before
	t.Logf("of %d sequences, %d were ended by the gateway or the port", sent, cut.Load())
	if err == nil && cut.Load() > sent/10 {
		return errors.New("too few sequences were compared to their ends")
	}
	return err
}

func (c *pooledComparison) compareSession(ctx context.Context, seed uint64, conninfo string, cut *atomic.Uint64) error {
	name := fmt.Sprint(" application_name=client", seed%comparers)
	plain, pooled := &rawSession{conninfo: c.plain + name}, &rawSession{conninfo: conninfo + name}
	defer plain.close()
	defer pooled.close()
	var history string
	for n := range uint64(sequencesEach) {
		sent := newPooledSequence(seed*sequencesEach+n, c.sent.Add(1))
		history += fmt.Sprintln(sent)
		kills := c.kills.Load()
		want, err := plain.exchange(ctx, sent.messages, nil)
		got, failure := pooled.exchange(ctx, sent.messages, sent.pauses)
		if _, refused := errors.AsType[*pgconn.ConnectError](failure); refused && c.faults {
			return nil
		}
		killed := kills%2 == 1 || kills != c.kills.Load()
		over, difference := judgePooled(sent, got, want, killed || c.faults && got.fatal == pgwire.AdminShutdown)
		switch err = errors.Join(err, failure, difference); {
		case err != nil:
			return fmt.Errorf("%s%w", history, err)
		case pooled.process < leastPooledProcess:
			return errors.New("a session was not pooled")
		case over && !want.ended:
			cut.Add(1)
			return nil
		}
	}
	return nil
}

// judgePooled fails unless a pooled session has heard the same, or the start of that if it had cause to end. It reports whether the comparison is over.
func judgePooled(sent *sequence, got, want transcript, mayEnd bool) (over bool, _ error) {
	if slices.Contains(want.said, "EXX000") {
		return true, nil // the plain server has met a bug of its own, as 18 does after a Query amid a pipeline
	}
	agree := 0
	for agree < min(len(got.said), len(want.said)) && got.said[agree] == want.said[agree] {
		agree++
	}
	excused := want.ended || mayEnd || sent.omitsSync && slices.Contains(want.said, "G")
	if got.ended && (!excused || agree < len(got.said)) || !got.ended && !slices.Equal(got.said, want.said) {
		return true, fmt.Errorf("they differ at %d\n got %+v\nwant %+v", agree, got, want)
	}
	return got.ended, nil
}

// cancelAtRandom is a pooled client whose cancels come just about when its statements end. No other client may get one.
func cancelAtRandom(ctx context.Context, conninfo string) {
	for ctx.Err() == nil {
		conn, err := pgconn.Connect(ctx, conninfo)
		for err == nil && ctx.Err() == nil && !conn.IsClosed() {
			answer := conn.Exec(ctx, fmt.Sprintf("select pg_sleep(%f)", rand.Float64()/50))
			_, _ = conn.CancelRequest(ctx), answer.Close() // either may fail
			time.Sleep(10 * time.Millisecond)
		}
		if err == nil {
			_ = conn.Close(ctx)
		}
	}
}

// newPooledSequence returns one whose rows have the value mark.
func newPooledSequence(seed, mark uint64) *sequence {
	s := &sequence{Rand: rand.New(rand.NewPCG(seed, 1)), seed: mark, pauses: map[int]time.Duration{}}
	for range 1 + s.IntN(10) {
		switch n := s.IntN(100); {
		case n < 2:
			s.addRequest(s.pinning())
		case n < 5:
			name, local := pick(s, "app.tenant", "app.hidden", "lock_timeout"), pick(s, "true", "false")
			s.add(&pgproto3.Parse{Query: "select set_config($1, $2, $3)"})
			s.add(&pgproto3.Bind{Parameters: [][]byte{[]byte(name), fmt.Append(nil, 100_000+s.IntN(3)), []byte(local)}}, &pgproto3.Execute{})
			s.addEnd()
		case n < 17:
			s.addRequest(s.setting())
		case n < 20:
			// After a RESET, the login's name comes back only once that request has ended.
			s.add(&pgproto3.CopyFail{}, &pgproto3.Sync{}, &pgproto3.Query{String: "show application_name"})
		case n < 45:
			s.addRequest(s.probe())
		case n < 70:
			s.addStatementUse()
		default:
			if statement := s.statement(); !strings.Contains(statement, "pg_backend_pid") { // that would pin every session
				s.addRequest(statement)
			}
		}
	}
	s.add(&pgproto3.CopyFail{}, &pgproto3.Sync{}, &pgproto3.Query{String: "rollback"})
	s.add(lastRequest()...)
	return s
}

// lastRequest ends a sequence, and leaves the unnamed statement as it is.
func lastRequest() []pgproto3.FrontendMessage {
	return []pgproto3.FrontendMessage{
		&pgproto3.Parse{Name: "last", Query: "select '" + lastRow + "'"}, &pgproto3.Bind{PreparedStatement: "last"}, &pgproto3.Execute{},
		&pgproto3.Close{ObjectType: 'S', Name: "last"}, &pgproto3.Sync{},
	}
}

func (s *sequence) setting() string {
	v := 100_000 + s.IntN(3)
	return pick(s, fmt.Sprint("set work_mem = ", v), fmt.Sprint("set local app.tenant = ", v), fmt.Sprintf("select choose('%d')", v),
		fmt.Sprintf("insert into watched values (%d)", v), fmt.Sprintf("do $$ begin set work_mem = %d; end $$", v), "set role other", "reset role",
		fmt.Sprint("set time zone ", v%10), "set local time zone 7", fmt.Sprintf("set application_name = a%d", v), "reset work_mem",
		"reset all", "discard all", "deallocate all", "deallocate named", "select nextval('draws') > 0", "savepoint p", "rollback to p")
}

func (s *sequence) pinning() string {
	return pick(s, "select lock()", "create temp table mine as select 1", "listen news", "declare held cursor with hold for select 1",
		"prepare named as select 9", "select set_config('app.' || 'hidden', 'x', false)", "select setseed(0)")
}

func (s *sequence) probe() string {
	return pick(s, "select concat_ws(' ', current_user, current_setting('work_mem'), current_setting('lock_timeout'), current_setting('timezone'))",
		"select concat_ws(' ', quote_nullable(current_setting('app.tenant', true)), quote_nullable(current_setting('app.hidden', true)))",
		"select pg_advisory_unlock_shared(1)", "select count(*) from pg_listening_channels()",
		"select to_regclass('mine') is null", "select count(*) from pg_cursors where is_holdable",
		"select count(*) || coalesce(string_agg(name || statement, '' order by name), '') from pg_prepared_statements")
}

// addStatementUse adds a request about a prepared statement, which an earlier transaction may have made.
func (s *sequence) addStatementUse() {
	name := pick(s, "", "named", "second")
	switch s.IntN(10) {
	case 8:
		s.add(&pgproto3.Describe{ObjectType: 'S', Name: name})
	case 9: // the transaction fails with no Query, which would drop the unnamed statement
		s.add(&pgproto3.Parse{Name: "begin", Query: "begin"}, &pgproto3.Bind{PreparedStatement: "begin"}, &pgproto3.Execute{})
		s.add(&pgproto3.Close{ObjectType: 'S', Name: "begin"}, &pgproto3.Bind{PreparedStatement: "none"})
	case 0, 1, 2:
		s.add(&pgproto3.Parse{Name: name, Query: pick(s, "select 1", "select 2", "select choose('prepared')", "select 'a', 2", "begin",
			"select $1::int", "rollback", "reset all", "select date '2001-02-03'")})
	case 3:
		s.add(&pgproto3.Close{ObjectType: 'S', Name: name})
	case 4:
		s.add(&pgproto3.Query{String: "execute second"})
		return
	default:
		s.add(&pgproto3.Bind{PreparedStatement: name}, &pgproto3.Execute{})
		s.omitsSync = true // the statement may be a COPY
	}
	s.addEnd()
}

func TestWarmBackendsOutlastAPromotionAndAChangedPasswordEndsIdleSessions(t *testing.T) {
	t.Parallel()
	d := startFleetWith(t, map[string]string{"cellmend.pool_size": "2", "cellmend.pool_roles": "app"}).startGateway(t)
	d.psql(t, "s0001", pooledSchema)
	const login, processes = "user=app password=secret", "select pid from pg_stat_activity where usename = 'app'"
	conn, stale := execute(t, d.connect(t, "s0001", login), "select choose('mine')"), d.connect(t, "s0001", login)
	const date = "select extract(epoch from timestamptz '1970-01-01')::int::text" // the driver prepares it once
	expectValue(t, execute(t, conn, "set time zone 0"), date, "0")
	execute(t, conn, "set time zone 5")
	var drawn int64
	must(t, conn.QueryRow(t.Context(), "select max(nextval('draws')) from generate_series(1, 100)").Scan(&drawn))
	var warm []string
	record := d.record(t, "s0001")
	for _, m := range record.GetCohort() {
		host, port, _ := net.SplitHostPort(m.GetDbAddr())
		eventually(t, func() error {
			found := strings.Fields(d.psql(t, "postgres", processes, "host="+host, "port="+port))
			if len(found) < 2 {
				return fmt.Errorf("%s has the backends %v", m.GetId(), found)
			}
			warm = append(warm, found...)
			return nil
		})
	}
	d.inject(t, lab.Kill, record.GetPrimary())
	awaitText(t, func() string { return d.psql(t, "s0001", "select 'served'") }, "served")
	expectValue(t, conn, fmt.Sprintf("select concat_ws(' ', current_setting('app.tenant'), nextval('draws') > %d)", drawn), "mine t")
	expectValue(t, conn, date, "0")
	// One may have been replaced meanwhile, if the server has analysed a catalog.
	if now := strings.Fields(d.psql(t, "s0001", processes)); !slices.ContainsFunc(now, func(pid string) bool { return slices.Contains(warm, pid) }) {
		t.Errorf("the new primary has the backends %v, and the warm ones were %v", now, warm)
	}
	d.psql(t, "s0001", "alter role app password 'new'")
	_, err := stale.Exec(t.Context(), "select 1")
	expectCode(t, err, "28000")
}

func TestAnIdlePooledSessionComesBackToNoOtherDatabaseOrRole(t *testing.T) {
	t.Parallel()
	d := startFleetWith(t, map[string]string{"cellmend.pool_size": "2", "cellmend.pool_roles": "app"}).startGateway(t)
	d.psql(t, "s0001", "create role other; create role app login password 'secret' in role other; alter role app set role = other")
	d.psql(t, "s0001", "create database shop")
	const login = "user=app password=secret"
	replaced, revoked := d.connect(t, "s0001.shop", login), d.connect(t, "s0001", login)
	d.psql(t, "s0001", "drop database shop (force)")
	d.psql(t, "s0001", "create database shop")
	expectEnd := func(conn *pgx.Conn) {
		t.Helper()
		// For its first idle second a session may still be at its port, and then goes on as any open session does.
		time.Sleep(2 * time.Second)
		_, err := conn.Exec(t.Context(), "select 1")
		expectCode(t, err, "28000")
	}
	expectEnd(replaced)
	d.psql(t, "s0001", "revoke other from app")
	expectEnd(revoked)
}
