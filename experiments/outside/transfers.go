package main

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// payload is rows that both sides can compute, and that no other transfer has. Most are short, and a few are a megabyte.
type payload struct {
	id   uint64
	rows int
}

func (p payload) row(n int) string {
	repeats := 1 + n*n%61
	if n%1000 == 0 {
		repeats = 32771
	}
	return fmt.Sprint(n, ":", strings.Repeat(fmt.Sprintf("%x", md5.Sum(fmt.Appendf(nil, "%d/%d", p.id, n))), repeats))
}

func (p payload) query() string {
	return fmt.Sprintf(`SELECT n || ':' || repeat(md5('%d/' || n), CASE n %% 1000 WHEN 0 THEN 32771 ELSE 1 + n * n %% 61 END)
		FROM generate_series(1, %d) n`, p.id, p.rows)
}

// receiver compares what arrives with a payload. Each Write is one row.
type receiver struct {
	payload
	got int
	// pause is called once the first row is in.
	pause func()
}

func (r *receiver) Write(row []byte) (int, error) {
	if r.got++; r.got > r.rows || string(bytes.TrimSuffix(row, []byte("\n"))) != r.row(r.got) {
		return 0, fmt.Errorf("row %d of %d is wrong: %d bytes, from %.50q", r.got, r.rows, len(row), row)
	}
	if r.got == 1 {
		r.pause()
	}
	return len(row), nil
}

func (r *receiver) read(result *pgconn.ResultReader) error {
	for result.NextRow() {
		if _, err := r.Write(result.Values()[0]); err != nil {
			return err
		}
	}
	_, err := result.Close()
	return err
}

// transfer moves a payload through the port.
type transfer struct {
	claim claim
	move  func(context.Context, *pgconn.PgConn, *receiver) error
}

// transfers ends with the only one that a standby refuses.
func transfers() []transfer {
	return []transfer{{resultsWhole, largeResult}, {copyOutWhole, copyOut}, {pipelinesWhole, pipeline}, {copyInWhole, copyIn}}
}

func largeResult(ctx context.Context, conn *pgconn.PgConn, r *receiver) error {
	return r.read(conn.ExecParams(ctx, r.query(), nil, nil, nil, nil))
}

func copyOut(ctx context.Context, conn *pgconn.PgConn, r *receiver) error {
	_, err := conn.CopyTo(ctx, r, "COPY ("+r.query()+") TO STDOUT")
	return err
}

func copyIn(ctx context.Context, conn *pgconn.PgConn, r *receiver) error {
	var lines bytes.Buffer
	for n := range r.rows {
		fmt.Fprintln(&lines, r.row(n+1))
	}
	if err := conn.Exec(ctx, "DROP TABLE IF EXISTS copied; CREATE TEMP TABLE copied (n serial, line text)").Close(); err != nil {
		return err
	}
	if _, err := conn.CopyFrom(ctx, &lines, "COPY copied (line) FROM STDIN"); err != nil {
		return err
	}
	return r.read(conn.ExecParams(ctx, "SELECT line FROM copied ORDER BY n", nil, nil, nil, nil))
}

// pipeline has each row echoed by a statement of its own. Each batch ends in an error, and a statement that must be skipped.
func pipeline(ctx context.Context, conn *pgconn.PgConn, r *receiver) error {
	const batch, divisionByZero = 100, "22012"
	p := conn.StartPipeline(ctx)
	for n := 1; n <= r.rows; n++ {
		p.SendQueryParams("SELECT $1::text", [][]byte{[]byte(r.row(n))}, nil, nil, nil)
		if n%batch == 0 {
			p.SendQueryParams("SELECT 1 / 0", nil, nil, nil, nil)
			p.SendQueryParams("SELECT 'skipped'", nil, nil, nil, nil)
			p.SendPipelineSync()
		}
	}
	if err := p.Sync(); err != nil {
		return err
	}
	for errs, syncs := 0, 0; syncs <= r.rows/batch; {
		answer, err := p.GetResults()
		switch a := answer.(type) {
		case *pgconn.ResultReader:
			err = r.read(a)
		case *pgconn.PipelineSync:
			if syncs++; r.got != min(syncs*batch, r.rows) || errs != r.got/batch {
				return fmt.Errorf("sync %d came after %d rows and %d errors", syncs, r.got, errs)
			}
		default:
			if err == nil {
				return fmt.Errorf("the answer after row %d is a %T", r.got, answer)
			}
		}
		if e, ok := errors.AsType[*pgconn.PgError](err); ok && e.Code == divisionByZero {
			errs++
		} else if err != nil {
			return err
		}
	}
	return p.Close()
}

// cutShort says whether a fault explains an error. It does not explain a wrong row, or bytes that make no sense to either side.
func cutShort(err error) bool {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		return e.Code != "08P01" && !strings.HasPrefix(e.Code, "22") && !strings.HasPrefix(e.Code, "42")
	}
	if e, ok := errors.AsType[*net.OpError](err); ok {
		// The other operations are TLS alerts.
		return e.Op == "read" || e.Op == "write" || e.Op == "set"
	}
	// When a write of COPY fails, pgx closes the connection, and reports only that its next write found it closed.
	for _, cause := range []error{io.EOF, io.ErrUnexpectedEOF, net.ErrClosed, pgconn.ErrConnClosed, context.DeadlineExceeded, context.Canceled} {
		if errors.Is(err, cause) {
			return true
		}
	}
	return false
}

// run makes a transfer, and judges it. Under faults it may end early with an error, but what came must be right.
func (t transfer) run(ctx context.Context, v *verdict, conn *pgconn.PgConn, r *receiver, faults bool) error {
	err := t.move(ctx, conn, r)
	if err == nil && r.got != r.rows {
		err = errors.New("it was reported as whole")
	}
	c, held := t.claim, err == nil
	if faults && cutShort(err) {
		c, held = cutClean, true
	}
	v.expect(c, held, "%T to %v, payload %d, after %d of %d rows: %v", conn.Conn(), conn.Conn().RemoteAddr(), r.id, r.got, r.rows, err)
	return err
}

// transferBusily makes transfers of 1 to 6 MB, and at times is slow to read them.
func (f *fleet) transferBusily(ctx context.Context, p process, tls bool, random *rand.Rand, faults bool) {
	for ok := true; ok; ok = sleep(ctx, 10*pace) {
		conn, err := f.session(ctx, p, tls)
		if err != nil {
			continue
		}
		for err == nil && sleep(ctx, 10*pace) {
			all := transfers()
			if conn.ParameterStatus("in_hot_standby") == "on" {
				all = all[:len(all)-1]
			}
			pause := time.Duration(random.IntN(2)*random.IntN(200)) * time.Millisecond
			r := &receiver{payload: payload{random.Uint64(), 900 + random.IntN(2200)}, pause: func() { time.Sleep(pause) }}
			requestCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
			err = all[random.IntN(len(all))].run(requestCtx, f.verdict, conn, r, faults)
			cancel()
		}
		hangUp(conn)
	}
}

// crowded runs a phase beside sessions on every replica that draw values and make transfers, half of them over TLS.
func crowded(faults bool, run func(*fleet, context.Context) error) func(*fleet, context.Context) error {
	const drawers, movers = 6, 2
	return func(f *fleet, ctx context.Context) error {
		replicas, err := f.ps(ctx, "replica")
		if err != nil {
			return err
		}
		var sessions sync.WaitGroup
		defer sessions.Wait()
		loadCtx, stop := context.WithCancel(ctx)
		defer stop()
		for i, p := range replicas {
			for n := range drawers + movers {
				random := rand.New(rand.NewPCG(f.seed, uint64(i*(drawers+movers)+n)))
				if n < drawers {
					sessions.Go(func() { f.drawBusily(loadCtx, p, n%2 == 0, random) })
				} else {
					sessions.Go(func() { f.transferBusily(loadCtx, p, n%2 == 0, random, faults) })
				}
			}
		}
		return run(f, ctx)
	}
}

// stallReaders has eight sessions on a primary stop reading 40 MB each, until 32 others have made a transfer.
func (f *fleet) stallReaders(ctx context.Context) error {
	const stalled, others = 8, 32
	all := transfers()
	for _, shard := range f.shards {
		primary, _, err := f.roles(ctx, shard)
		if err != nil {
			return err
		}
		var stopped, finished sync.WaitGroup
		stopped.Add(stalled)
		finished.Add(others)
		err = each(make([]struct{}, stalled+others), func(i int, _ struct{}) error {
			r := &receiver{payload: payload{uint64(i), 2000}, pause: func() {}}
			if i < stalled {
				stop := sync.OnceFunc(stopped.Done)
				defer stop()
				r.rows, r.pause = 20000, func() { stop(); finished.Wait() }
			} else {
				defer finished.Done()
				stopped.Wait()
			}
			requestCtx, cancel := context.WithTimeout(ctx, limit)
			defer cancel()
			conn, err := f.session(requestCtx, primary, i/len(all)%2 == 0)
			if err == nil {
				defer hangUp(conn)
				err = all[i%len(all)].run(requestCtx, f.verdict, conn, r, false)
			}
			f.verdict.expect(othersGoOn, err == nil, "session %d on %s: %v", i, primary.Name, err)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
