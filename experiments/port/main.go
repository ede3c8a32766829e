// Command port puts two designs of the PostgreSQL port in front of any server, with
// no answer held, so that pgbench can time them: the product's lanes, and
// a thread for each direction of each session.
//
//	experiments/run port -server /var/run/postgresql/.s.PGSQL.5432
//	PGSSLMODE=disable pgbench -h 127.0.0.1 -p 6001 -S -c 32    # threads are on 6002
package main

import (
	"context"
	"errors"
	"flag"
	"io"
	"log"
	"net"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/postgres/port"
	"cellmend/internal/readgate"
)

// server is a Unix socket's path.
type server string

func (open) Term() *readgate.Gate { return readgate.New(readgate.Options{}) }

func (server) BeginReading(time.Duration) port.Reading { return nil }

func (server) Defaults(context.Context, port.Client) (port.Defaults, error) {
	return port.Defaults{}, nil
}

func (server) Admit(context.Context, port.Client) (port.Gate, error) { return open{}, nil }

// open is a gate that holds nothing.
type open struct{}

func (open) TryRelease(port.Answer) bool                     { return true }
func (open) AwaitRelease(context.Context, port.Answer) error { return nil }
func (open) Explain(*pgproto3.ErrorResponse) bool            { return false }
func (open) DropsSlot() func()                               { return func() {} }

func (s server) Dial(ctx context.Context) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "unix", string(s))
}

func main() {
	path := flag.String("server", "/var/run/postgresql/.s.PGSQL.5432", "the server's socket")
	lanesAddr := flag.String("lanes", "127.0.0.1:6001", "where the lanes listen")
	threadsAddr := flag.String("threads", "127.0.0.1:6002", "where the threads listen")
	flag.Parse()
	lanes, taken := net.Listen("tcp", *lanesAddr)
	threads, err := net.Listen("tcp", *threadsAddr)
	if err := errors.Join(taken, err); err != nil {
		log.Fatal(err)
	}
	go func() { log.Fatal(port.New(server(*path), nil).Serve(context.Background(), lanes)) }()
	for {
		client, err := threads.Accept()
		if err != nil {
			log.Fatal(err)
		}
		if err := carry(client, server(*path)); err != nil {
			log.Print(errors.Join(err, client.Close()))
		}
	}
}

func carry(client net.Conn, to server) error {
	backend, err := to.Dial(context.Background())
	if err != nil {
		return err
	}
	client, unthreaded := giveThread(client)
	backend, err = giveThread(backend)
	if err := errors.Join(unthreaded, err); err != nil {
		return errors.Join(err, backend.Close())
	}
	for _, ends := range [][2]net.Conn{{client, backend}, {backend, client}} {
		go func() {
			_, _ = io.Copy(ends[0], ends[1]) // either side has left
			_, _ = client.Close(), backend.Close()
		}()
	}
	return nil
}
