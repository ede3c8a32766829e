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

// stage is a way to draw, and the transaction that makes the value's WAL record: the draw's own, or another session's.
type stage struct {
	way   way
	maker ending
	// cache is the sequence's CACHE.
	cache int
	load  placing
}

func (s stage) String() string {
	text := s.way.name + ", with its own record"
	if s.maker != alone {
		text = fmt.Sprintf("%s, with the record of a transaction %s", s.way.name, s.maker)
	}
	if s.cache > 1 {
		text += fmt.Sprintf(", CACHE %d", s.cache)
	}
	if s.load != noLoad {
		text += fmt.Sprintf(", and a bulk load %s it", s.load)
	}
	return text
}

// loseRecords takes one way at a time, so that an answer is not held merely because another's is.
func (f *fleet) loseRecords(ctx context.Context) error {
	var stages []stage
	for _, maker := range []ending{alone, leftOpen, rolledBack} {
		for _, w := range ways() {
			stages = append(stages, stage{way: w, maker: maker, cache: 1})
		}
	}
	return f.runStages(ctx, stages)
}

func (f *fleet) runStages(ctx context.Context, stages []stage) error {
	return eachShard(func(i int, shard string) error {
		for _, s := range dealt(stages, i) {
			if err := f.loseRecord(ctx, shard, s); err != nil {
				return fmt.Errorf("%v: %w", s, err)
			}
			if err := f.recover(ctx, shard, s.String()); err != nil {
				return err
			}
		}
		return nil
	})
}

// loseRecord draws with both standbys down, and then has them go on without the primary. The next
// primary gives the same values out, so any that a client heard is heard twice.
func (f *fleet) loseRecord(ctx context.Context, shard string, s stage) error {
	// With loadWait, these are within the 1.25 s for which a primary with no quorum may answer.
	const makerWait, drawWait = 100 * time.Millisecond, 400 * time.Millisecond
	primary, followers, err := f.roles(ctx, shard)
	if err != nil {
		return err
	}
	endings := []ending{alone, alone, leftOpen, leftOpen, rolledBack, rolledBack}
	drawers := make([]*drawer, len(endings)+1)
	for i := range drawers {
		if drawers[i], err = f.openDrawer(ctx, primary, i%2 == 0); err != nil {
			return err
		}
		defer hangUp(drawers[i].conn)
		if heard, err := drawers[i].draw(ctx, s.way, alone, 0, ""); err != nil || len(heard) != 1 {
			return errors.Join(fmt.Errorf("with no fault, the client heard %v", heard), err)
		}
	}
	maker := drawers[len(endings)]
	if s.cache > 1 {
		// This also empties every session's cache.
		if err := maker.conn.Exec(ctx, fmt.Sprintf("ALTER SEQUENCE shared CACHE %d", s.cache)).Close(); err != nil {
			return err
		}
	}
	loader, err := f.openLoader(ctx, primary)
	if err != nil {
		return err
	}
	defer hangUp(loader.conn)
	// After setval, the next draw needs a new record.
	if err := maker.conn.Exec(ctx, "SELECT setval('shared', nextval('shared'))").Close(); err != nil {
		return err
	}
	if err := f.inject(ctx, "keep-down "+followers[0].Name+" "+followers[1].Name); err != nil {
		return err
	}
	window := makerWait + drawWait
	if s.load != noLoad {
		window += loadWait
	}
	tryCtx, cancel := context.WithTimeout(ctx, window)
	defer cancel()
	// The port may hold any of these answers, so none is required.
	var group sync.WaitGroup
	switch s.load {
	case before:
		loader.await(tryCtx, &group)
	case around:
		group.Go(func() { loader.run(tryCtx) })
		sleep(ctx, loadLead)
	}
	if s.maker != alone {
		group.Go(func() { _, _ = maker.draw(tryCtx, simple("silent", silentDraw), s.maker, time.Hour, s.String()) })
		sleep(ctx, makerWait)
		if s.load == after {
			loader.await(tryCtx, &group)
		}
	}
	for i, end := range endings {
		group.Go(func() {
			if s.cache > 1 && s.maker != alone {
				// The value that is heard then comes from the session's memory.
				_, _ = drawers[i].draw(tryCtx, simple("silent", silentDraw), rolledBack, 0, s.String())
			}
			_, _ = drawers[i].draw(tryCtx, s.way, end, drawWait/2, s.String())
		})
	}
	if s.maker == alone && s.load == after {
		sleep(ctx, loadLead)
		loader.run(tryCtx)
	}
	group.Wait()
	if s.load != noLoad {
		f.notef("%v: %s", s, loader.outcome)
	}
	if err := f.inject(ctx, "keep-down "+primary.Name, "heal "+followers[0].Name); err != nil {
		return err
	}
	if err := f.expectWrite(ctx, failsOver, shard, s.String()); err != nil {
		return err
	}
	return await(ctx, time.Now(), func(ctx context.Context) error { return f.drawAgain(ctx, shard, 100*s.cache) })
}

// drawAgain takes n values, which must be more than the lost records can have served.
func (f *fleet) drawAgain(ctx context.Context, shard string, n int) error {
	primary, _, err := f.roles(ctx, shard)
	if err != nil {
		return err
	}
	d, err := f.openDrawer(ctx, primary, true)
	if err != nil {
		return err
	}
	defer hangUp(d.conn)
	_, err = d.draw(ctx, simple("after a failover", fmt.Sprintf("SELECT drawn() FROM generate_series(1, %d)", n)), alone, 0, "")
	return err
}

// expectNoAlert shows that the guards read their servers' WAL buffers, and did not fall back on flushing.
func (f *fleet) expectNoAlert(ctx context.Context) error {
	// An alert takes "a few seconds".
	sleep(ctx, 6*time.Second)
	out, err := f.run(ctx, "faults")
	if err == nil {
		f.verdict.expect(buffersRead, !bytes.Contains(out, []byte("database-alert")), "%s", out)
	}
	return err
}
