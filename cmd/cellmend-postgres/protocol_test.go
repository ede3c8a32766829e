package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sync/errgroup"

	"cellmend/internal/postgres/pgwire"
)

var sequences = flag.Uint64("sequences", 1500, "how many sequences each half of TestAGatewayAnswersAsAPlainServerDoes sends, at least")

const (
	comparers = 16
	// slowSequences is about how many of each half have a statement or a pause that lasts until the gateway looks at the session.
	slowSequences = 60
	lastRow       = "the end"
)

// TestAGatewayAnswersAsAPlainServerDoes sends the same random messages through a gateway and a port, and to a server's own socket.
// A server's answers depend only on the order of its messages, so the two must agree whatever the timing.
func TestAGatewayAnswersAsAPlainServerDoes(t *testing.T) {
	t.Parallel()
	d := startFleet(t).startGateway(t)
	for _, name := range []string{"s0001", "s0002"} {
		d.psql(t, name, "create table marks (seed int); create index on marks (seed); create view seen as select distinct seed from marks")
	}
	c := comparison{
		plain:   d.conninfo("postgres", d.socketOf(t, "s0002"), "password="+d.Password()),
		gateway: d.conninfo("s0001", "password="+d.Password()),
	}
	must(t, c.run(t, func() bool { return false }))

	var moving atomic.Bool
	moving.Store(true)
	c.moves = true
	ended := make(chan error, 1)
	go func() { ended <- c.run(t, moving.Load) }()
	defer func() { moving.Store(false); must(t, <-ended) }()
	for n := 0; n < 2 || c.seed.Load() < 2**sequences && len(ended) == 0; n++ {
		d.switchOver(t, "--grace", "1m")
	}
}

// socketOf returns the part of a connection string that leads to a primary's server, and not to its port.
func (d door) socketOf(t *testing.T, shard string) string {
	return d.socketOfReplica(t, d.record(t, shard).GetPrimary())
}

func (d door) socketOfReplica(t *testing.T, replica string) string {
	var found string
	must(t, filepath.WalkDir(d.Dir(), func(path string, _ fs.DirEntry, _ error) error {
		if filepath.Base(path) == ".s.PGSQL.5432" && strings.Contains(path, replica) {
			found = filepath.Dir(path)
		}
		return nil
	}))
	dir, err := os.Open(found) // Its path may be too long for an address.
	must(t, err)
	t.Cleanup(func() { _ = dir.Close() })
	return fmt.Sprintf("host=/proc/self/fd/%d port=5432", dir.Fd())
}

type comparison struct {
	plain, gateway string
	moves          bool
	// seed is the last that has been taken.
	seed atomic.Uint64
}

func (c *comparison) run(t *testing.T, goOn func() bool) error {
	running, ctx := errgroup.WithContext(t.Context())
	first := c.seed.Load()
	var cut atomic.Uint64
	for range comparers {
		running.Go(func() error {
			plain, carried := &rawSession{conninfo: c.plain}, &rawSession{conninfo: c.gateway}
			defer plain.close()
			defer carried.close()
			for ctx.Err() == nil && (c.seed.Load() < first+*sequences || goOn()) {
				seed := c.seed.Add(1)
				sent := newSequence(seed)
				want, err := plain.exchange(ctx, sent.messages, nil)
				got, failure := carried.exchange(ctx, sent.messages, sent.pauses)
				if err = errors.Join(err, failure); err != nil || !c.allows(sent, got, want) {
					return errors.Join(err, fmt.Errorf("seed %d\nsent %s\n got %+v\nwant %+v", seed, sent, got, want))
				}
				if got.ended && !want.ended {
					cut.Add(1)
				}
			}
			return nil
		})
	}
	err := running.Wait()
	t.Logf("of %d sequences, %d were ended by the gateway or the port", c.seed.Load()-first, cut.Load())
	if err == nil && cut.Load() > (c.seed.Load()-first)/10 {
		return errors.New("too few sequences were compared to their ends")
	}
	return err
}

// allows reports whether a gateway's client has heard the same, or the start of that and then a good reason for the end.
func (c *comparison) allows(sent *sequence, got, want transcript) bool {
	if !got.ended {
		return slices.Equal(got.said, want.said)
	}
	excused := want.ended || c.moves && got.fatal == pgwire.AdminShutdown || sent.omitsSync && got.fatal != pgwire.AdminShutdown
	return excused && len(got.said) <= len(want.said) && slices.Equal(got.said, want.said[:len(got.said)])
}

// sequence is what a client sends, with the pause that it makes before each message.
type sequence struct {
	*rand.Rand
	seed     uint64
	messages []pgproto3.FrontendMessage
	pauses   map[int]time.Duration
	// omitsSync says that a COPY of the extended protocol may have no Sync after its data. If that fails, nobody can follow the server.
	omitsSync bool
}

func newSequence(seed uint64) *sequence {
	s := &sequence{Rand: rand.New(rand.NewPCG(seed, 0)), seed: seed, pauses: map[int]time.Duration{}}
	s.add(&pgproto3.Query{String: "discard all"})
	for range 1 + s.IntN(8) {
		s.addRequest(s.statement())
	}
	if s.Uint64N(*sequences) < slowSequences {
		if s.IntN(2) == 0 {
			s.pauses[s.IntN(len(s.messages)+1)] = time.Second
		} else {
			s.addRequest("select pg_sleep(1)")
		}
	}
	s.add(&pgproto3.CopyFail{}, &pgproto3.Sync{}, &pgproto3.Query{String: "rollback"}, &pgproto3.Query{String: s.count()})
	s.add(&pgproto3.Query{String: "select '" + lastRow + "'"})
	return s
}

func (s *sequence) String() (text string) {
	for _, message := range s.messages {
		text += strings.TrimPrefix(fmt.Sprintf("%T%v ", message, message), "*pgproto3.")
	}
	return text
}

func (s *sequence) add(messages ...pgproto3.FrontendMessage) {
	for _, message := range messages {
		if s.IntN(12) == 0 {
			s.pauses[len(s.messages)] += time.Millisecond
		}
		s.messages = append(s.messages, message)
	}
}

func pick[T any](s *sequence, choices ...T) T { return choices[s.IntN(len(choices))] }

func (s *sequence) count() string {
	return fmt.Sprint("select count(*) from marks where seed = ", s.seed)
}

// statement may be a COPY into a view, which fails after it has asked for its data and before it reads any.
func (s *sequence) statement() string {
	return pick(s, "", "begin", "commit", "rollback", "nonsense", s.count(), "select 1 / (3 - generate_series(1, 4))",
		"select generate_series(1, 3)", "select 1; select 2", fmt.Sprintf("insert into marks values (%d)", s.seed),
		"set work_mem = 777", "show work_mem", "do $$begin raise notice 'hello'; end$$",
		"select pg_cancel_backend(pg_backend_pid()), pg_sleep(60)", "copy (select 1) to stdout",
		"copy marks from stdin", "copy marks from stdin", "copy seen from stdin")
}

func (s *sequence) addRequest(statement string) {
	name, copies := pick(s, "", "", "named"), strings.HasSuffix(statement, "stdin")
	parse, bind := &pgproto3.Parse{Name: name, Query: statement}, &pgproto3.Bind{PreparedStatement: name}
	switch s.IntN(5) {
	case 0, 1:
		if s.add(&pgproto3.Query{String: statement}); copies {
			s.addData()
		}
	case 2, 3:
		s.add(parse, bind, &pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{MaxRows: pick[uint32](s, 0, 0, 2)})
		if s.addEnd(); copies {
			s.addData()
			s.omitsSync = !s.addEnd() || s.omitsSync
		}
	default:
		const pi = 1610
		// There is no lone Execute, since the server can crash on one that finds the portal of a Query that has failed.
		s.add(pick[pgproto3.FrontendMessage](s, parse, bind, &pgproto3.Sync{}, &pgproto3.Flush{},
			&pgproto3.Describe{ObjectType: 'S', Name: name}, &pgproto3.Close{ObjectType: 'S', Name: name}, &pgproto3.FunctionCall{Function: pi},
			&pgproto3.CopyData{Data: []byte("0\n")}, &pgproto3.CopyDone{}, &pgproto3.CopyFail{}))
	}
}

func (s *sequence) addEnd() (synced bool) {
	if s.IntN(8) == 0 {
		s.add(&pgproto3.Flush{})
		return false
	}
	s.add(&pgproto3.Sync{})
	return true
}

func (s *sequence) addData() {
	good := &pgproto3.CopyData{Data: fmt.Appendln(nil, s.seed)}
	for range s.IntN(4) {
		s.add(pick[pgproto3.FrontendMessage](s, good, good, good, &pgproto3.CopyData{Data: []byte("bad\n")}, &pgproto3.Sync{}))
	}
	s.add(pick[pgproto3.FrontendMessage](s, &pgproto3.CopyDone{}, &pgproto3.CopyDone{}, &pgproto3.CopyFail{}))
}

// transcript is what a client has heard. Fatal is the code of the error that ended its session, if there was one.
type transcript struct {
	said  []string
	ended bool
	fatal string
}

// rawSession logs in again whenever it has been ended.
type rawSession struct {
	conninfo string
	// login is kept after the session has ended, so that a cancel needs no lock.
	login   *pgconn.PgConn
	conn    net.Conn
	answers *pgproto3.Frontend
	// zone is the TimeZone that it was last told of, and process the one in its key.
	zone    string
	process uint32
}

func (r *rawSession) close() {
	if r.conn != nil {
		_, r.conn = r.conn.Close(), nil
	}
}

func (r *rawSession) open(ctx context.Context) error {
	if r.conn != nil {
		return nil
	}
	conn, err := pgconn.Connect(ctx, r.conninfo)
	if err == nil {
		r.login, r.conn, r.answers, r.zone, r.process = conn, conn.Conn(), conn.Frontend(), conn.ParameterStatus("TimeZone"), conn.PID()
	}
	return err
}

func (r *rawSession) exchange(ctx context.Context, sent []pgproto3.FrontendMessage, pauses map[int]time.Duration) (transcript, error) {
	if err := r.open(ctx); err != nil {
		return transcript{}, err
	}
	_ = r.conn.SetDeadline(time.Now().Add(patience))
	var sending sync.WaitGroup
	defer sending.Wait()
	requests := pgproto3.NewFrontend(nil, r.conn)
	sending.Go(func() {
		for i, message := range sent {
			if pauses[i] > 0 {
				_ = requests.Flush() // A failure shows in the answers.
				time.Sleep(pauses[i])
			}
			requests.Send(message)
		}
		_ = requests.Flush()
	})
	heard, err := r.listen()
	if heard.ended = err != nil; heard.ended {
		r.close()
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return heard, err
	}
	return heard, nil
}

func (r *rawSession) listen() (heard transcript, _ error) {
	for last := false; ; {
		message, err := r.answers.Receive()
		if err != nil {
			return heard, err
		}
		whole, _ := message.Encode(nil)
		said := string(whole[:1])
		switch message := message.(type) {
		case *pgproto3.ParameterStatus:
			if message.Name == "TimeZone" {
				r.zone = message.Value
			}
			continue // A move may bring news of the server.
		case *pgproto3.ErrorResponse:
			if said += message.Code; message.Severity == "FATAL" {
				heard.fatal = message.Code
				return heard, errors.New(message.Message)
			}
		case *pgproto3.DataRow:
			said, last = said+string(message.Values[0]), string(message.Values[0]) == lastRow
		case *pgproto3.CommandComplete:
			said += string(message.CommandTag)
		case *pgproto3.ReadyForQuery:
			said += string(message.TxStatus) + r.zone
		}
		if heard.said = append(heard.said, said); last && whole[0] == 'Z' {
			return heard, nil
		}
	}
}
