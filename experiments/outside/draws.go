package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"strconv"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

// drawSchema gives each shard one sequence, and many ways to draw from it.
const drawSchema = `CREATE SEQUENCE shared;
	CREATE FUNCTION drawn() RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN 'drawn:' || nextval('shared'); END$$;
	CREATE VIEW fresh AS SELECT 'drawn:' || nextval('shared') AS id;
	CREATE TABLE defaulted (id bigint DEFAULT nextval('shared'));
	CREATE UNLOGGED TABLE scratch (id bigint DEFAULT nextval('shared'));
	CREATE TABLE triggered (id text);
	CREATE TABLE bulk (pad text);
	ALTER TABLE bulk ALTER pad SET STORAGE PLAIN;
	CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.id := drawn(); RETURN NEW; END$$;
	CREATE TRIGGER fill BEFORE INSERT ON triggered FOR EACH ROW EXECUTE FUNCTION fill();
	CREATE PROCEDURE fetch_id(INOUT id text) LANGUAGE plpgsql AS $$BEGIN id := drawn(); END$$`

// silentDraw takes a value, and tells the client nothing of it.
const silentDraw = "DO $$BEGIN PERFORM drawn(); END$$"

var drawnValue = regexp.MustCompile(`drawn:(\d+)`)

// way is a request that draws a value and tells it to the client.
type way struct {
	name    string
	request func(*drawer) []pgproto3.FrontendMessage
}

func simple(name, sql string) way {
	return way{name, func(*drawer) []pgproto3.FrontendMessage {
		return []pgproto3.FrontendMessage{&pgproto3.Query{String: sql}}
	}}
}

func ways() []way {
	return []way{
		simple("name", "SELECT 'drawn:' || nextval('shared')"),
		simple("function", "SELECT drawn()"),
		simple("view", "TABLE fresh"),
		simple("trigger", "INSERT INTO triggered DEFAULT VALUES RETURNING id"),
		simple("default", "INSERT INTO defaulted DEFAULT VALUES RETURNING 'drawn:' || id"),
		simple("unlogged table's default", "INSERT INTO scratch DEFAULT VALUES RETURNING 'drawn:' || id"),
		simple("procedure", "CALL fetch_id(NULL)"),
		simple("cursor", "DECLARE c CURSOR FOR TABLE fresh; FETCH c; CLOSE c"),
		simple("lastval", silentDraw+"; SELECT 'drawn:' || lastval()"),
		simple("COPY", "COPY (TABLE fresh) TO STDOUT"),
		// The server sends the first row long before the statement ends.
		simple("long result", "SELECT CASE n WHEN 1 THEN drawn() ELSE repeat('x', 1000) END FROM generate_series(1, 300) n"),
		simple("notice", "DO $$BEGIN RAISE NOTICE '%', drawn(); END$$"),
		simple("error", "DO $$BEGIN RAISE EXCEPTION '%', drawn(); END$$"),
		simple("notification", "DO $$BEGIN PERFORM pg_notify('c' || pg_backend_pid(), drawn()); END$$"),
		simple("reported setting", "DO $$BEGIN PERFORM set_config('application_name', drawn(), false); END$$"),
		{"extended protocol", func(*drawer) []pgproto3.FrontendMessage {
			return []pgproto3.FrontendMessage{&pgproto3.Parse{Query: "SELECT drawn()"}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Flush{}, &pgproto3.Sync{}}
		}},
		{"fast path", func(d *drawer) []pgproto3.FrontendMessage {
			return []pgproto3.FrontendMessage{&pgproto3.FunctionCall{Function: d.function}}
		}},
	}
}

// ending is what becomes of a draw's transaction.
type ending string

const (
	alone      ending = "on its own"
	leftOpen   ending = "left open"
	rolledBack ending = "rolled back"
)

// draw is one request for values, with those that the client heard, whatever came after them.
type draw struct {
	Shard, Via, Way string
	Ending          ending
	TLS             bool
	// Stage names the case in which the draw was sent with no write quorum.
	Stage      string `json:",omitempty"`
	Heard      []int64
	Start, End time.Time
	Error      string `json:",omitempty"`
}

func (d draw) String() string {
	return fmt.Sprintf("[%s, %s, via %s, TLS %t, at %s %s]", d.Way, d.Ending, d.Via, d.TLS, d.Start.Format("15:04:05.000"), d.Stage)
}

type drawLog struct {
	mu    sync.Mutex
	draws []draw
}

func (l *drawLog) add(d draw) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.draws = append(l.draws, d)
}

func (l *drawLog) save(path string) error {
	if len(l.draws) == 0 {
		return nil
	}
	var lines bytes.Buffer
	for _, d := range l.draws {
		if err := json.NewEncoder(&lines).Encode(d); err != nil {
			return err
		}
	}
	return os.WriteFile(path, lines.Bytes(), 0o600)
}

// judgeDraws expects each value to be heard once. It returns how many were repeated, by the way in which they were first heard.
func judgeDraws(v *verdict, draws []draw) map[string]int {
	type value struct {
		shard string
		n     int64
	}
	first, repeated := map[value]draw{}, map[string]int{}
	for _, d := range draws {
		for _, n := range d.Heard {
			earlier, again := first[value{d.Shard, n}]
			v.expect(heardOnce, !again, "%d was heard by %v and by %v", n, earlier, d)
			if again {
				repeated[earlier.Way]++
			} else {
				first[value{d.Shard, n}] = d
			}
		}
	}
	return repeated
}

// drawer is a session on a primary that reads the protocol's messages itself, so that none goes unrecorded.
type drawer struct {
	conn     *pgconn.PgConn
	log      *drawLog
	server   process
	tls      bool
	function uint32
	// names has the values of application_name so far, since a rollback reports an old one again.
	names map[string]bool
}

func (f *fleet) session(ctx context.Context, p process, tls bool) (*pgconn.PgConn, error) {
	mode := "disable"
	if tls {
		mode = "require"
	}
	return pgconn.Connect(ctx, f.openPostgres(p.Addr).url+"&sslmode="+mode)
}

func hangUp(conn *pgconn.PgConn) { _ = conn.Conn().Close() }

func (f *fleet) openDrawer(ctx context.Context, p process, tls bool) (*drawer, error) {
	conn, err := f.session(ctx, p, tls)
	if err != nil {
		return nil, err
	}
	// A standby refuses to listen.
	results, err := conn.Exec(ctx, "DO $$BEGIN EXECUTE 'LISTEN c' || pg_backend_pid(); END$$; SELECT 'drawn'::regproc::oid").ReadAll()
	var oid uint64
	if err == nil {
		oid, err = strconv.ParseUint(string(results[1].Rows[0][0]), 10, 32)
	}
	if err != nil {
		hangUp(conn)
		return nil, err
	}
	return &drawer{conn: conn, log: &f.draws, server: p, tls: tls, function: uint32(oid), names: map[string]bool{}}, nil
}

// draw records one draw. A transaction that is left open is committed after a while.
func (d *drawer) draw(ctx context.Context, w way, end ending, while time.Duration, stage string) ([]int64, error) {
	record := draw{Shard: d.server.Shard, Via: d.server.Name, Way: w.name, Ending: end, TLS: d.tls, Stage: stage, Start: time.Now()}
	steps := []way{w}
	switch end {
	case leftOpen:
		steps = []way{simple("", "BEGIN"), w, simple("", "COMMIT")}
	case rolledBack:
		steps = []way{simple("", "BEGIN"), w, simple("", "ROLLBACK")}
	}
	var err error
	for i, step := range steps {
		if end == leftOpen && i == len(steps)-1 {
			sleep(ctx, while)
		}
		if err = d.exchange(ctx, step, &record); err != nil {
			record.Error = err.Error()
			break
		}
	}
	record.End = time.Now()
	d.log.add(record)
	return record.Heard, err
}

func (d *drawer) exchange(ctx context.Context, w way, record *draw) (failed error) {
	for _, m := range w.request(d) {
		d.conn.Frontend().Send(m)
	}
	if err := d.conn.Frontend().Flush(); err != nil {
		return err
	}
	for {
		message, err := d.conn.ReceiveMessage(ctx)
		if err != nil {
			return errors.Join(failed, err)
		}
		var text []byte
		switch m := message.(type) {
		case *pgproto3.ReadyForQuery:
			return failed
		case *pgproto3.DataRow:
			text = m.Values[0]
		case *pgproto3.CopyData:
			text = m.Data
		case *pgproto3.FunctionCallResponse:
			text = m.Result
		case *pgproto3.NoticeResponse:
			text = []byte(m.Message)
		case *pgproto3.NotificationResponse:
			text = []byte(m.Payload)
		case *pgproto3.ParameterStatus:
			if !d.names[m.Value] {
				text, d.names[m.Value] = []byte(m.Value), true
			}
		case *pgproto3.ErrorResponse:
			if text = []byte(m.Message); !drawnValue.Match(text) {
				failed = pgconn.ErrorResponseToPgError(m)
			}
		}
		if match := drawnValue.FindSubmatch(text); match != nil {
			n, err := strconv.ParseInt(string(match[1]), 10, 64)
			if err != nil {
				return err
			}
			record.Heard = append(record.Heard, n)
		}
	}
}

// drawBusily draws in every way whenever a replica lets it.
func (f *fleet) drawBusily(ctx context.Context, p process, tls bool, random *rand.Rand) {
	all := append(ways(), simple("silent", silentDraw))
	endings := []ending{alone, alone, rolledBack, rolledBack, leftOpen}
	for ok := true; ok; ok = sleep(ctx, 10*pace) {
		d, err := f.openDrawer(ctx, p, tls)
		if err != nil {
			continue
		}
		for err == nil && sleep(ctx, time.Millisecond) {
			requestCtx, cancel := context.WithTimeout(ctx, requestTimeout)
			_, err = d.draw(requestCtx, all[random.IntN(len(all))], endings[random.IntN(len(endings))], time.Duration(random.IntN(50))*time.Millisecond, "")
			cancel()
		}
		hangUp(d.conn)
	}
}
