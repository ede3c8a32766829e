package port

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"cellmend/internal/mysql/mysqltest"
	"cellmend/internal/mysql/screen"
	"cellmend/internal/mysql/server"
	"cellmend/internal/mysql/wire"
	"cellmend/internal/password"
	"cellmend/internal/pki/pkitest"
	"cellmend/internal/transport"
)

// farListener's clients seem to be on another machine.
type farListener struct{ *net.TCPListener }

func (l farListener) Accept() (net.Conn, error) {
	conn, err := l.AcceptTCP()
	return fromAfar{conn}, err
}

type fromAfar struct{ *net.TCPConn }

func (fromAfar) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 7)} }

// lone is a real server that needs no write quorum.
type lone struct {
	standIn
	process *server.Process
	screen  *screen.Screen
}

func (l lone) Screen() *screen.Screen { return l.screen }

func (lone) Settled() bool { return true }

func (l lone) Dial(ctx context.Context) (net.Conn, error) { return l.process.Dial(ctx) }

func (l lone) HasLocalAccount(ctx context.Context, user string) (bool, error) {
	return l.process.HasLocalAccount(ctx, user)
}

func (l lone) Sessions(ctx context.Context) ([]uint32, error) { return l.process.Sessions(ctx) }

// startLinked runs a server by way of a link to its program.
func startLinked(t *testing.T) *server.Process {
	must, dir := mysqltest.Must, t.TempDir()
	must(t, os.Symlink(mysqltest.Program(t).Path, filepath.Join(dir, "mysqld")))
	program, err := server.Find(dir)
	must(t, err)
	opts := server.StartOptions{Data: dir + "/data", Run: dir + "/run", Settings: []string{"innodb_redo_log_capacity=8M", "innodb_use_native_aio=0"}}
	must(t, program.Initialize(t.Context(), opts.Data, password.SHA2For("secret", "host"), opts.Settings))
	process, err := program.Start(t.Context(), opts, mysqltest.Patience, func() {})
	must(t, err)
	t.Cleanup(func() { process.Kill(); process.Close() })
	return process
}

// become logs in as the first user, and changes to each of the others. None has a password.
func become(t *testing.T, addr string, mark byte, users ...string) error {
	const secureConnection, pluginAuth, takesExpiry, plugin = 1 << 15, 1 << 19, 1 << 22, "caching_sha2_password\x00"
	must := mysqltest.Must
	conn, err := net.Dial("tcp", addr)
	must(t, err)
	defer conn.Close()
	must(t, conn.SetDeadline(time.Now().Add(mysqltest.Patience)))
	port := wire.Conn{R: conn, W: conn, Limit: maxLoginMessage}
	_, err = port.Read()
	must(t, err)
	head := [32]byte{8: 45}
	binary.LittleEndian.PutUint32(head[:], uint32(wire.Protocol41|wire.TLS|secureConnection|pluginAuth|takesExpiry))
	request := head
	request[wire.RemoteMarkAt] = mark
	must(t, port.Write(request[:]))
	secure := tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
	port.R, port.W = secure, secure
	must(t, port.Write(head[:], []byte(users[0]+"\x00\x00"+plugin)))
	for {
		said, err := port.Read()
		must(t, err)
		switch {
		case said[0] == wire.EOF:
			must(t, port.Write())
		case said[0] != wire.OK || len(users) == 1:
			return wire.ErrorIn(said)
		default:
			users = users[1:]
			must(t, port.Begin([]byte{wire.ComChangeUser}, []byte(users[0]+"\x00\x00\x00\x2d\x00"+plugin)))
		}
	}
}

func TestARemoteClientCannotUseALocalAccount(t *testing.T) {
	ctx, process := t.Context(), startLinked(t)
	mysqltest.Must(t, process.Exec(ctx, "set global read_only = 0", "create user near@localhost, far, other, other@'10.%'",
		"create user oldnear@localhost, oldfar password expire", "create user sparing with max_queries_per_hour 1",
		"create user secretnear@localhost identified by 'secret'"))
	t.Run("directly", func(t *testing.T) { tryLocalAccounts(t, process, farListener{listen(t).(*net.TCPListener)}, 0) })
	t.Run("by a gateway on this machine", func(t *testing.T) { tryLocalAccounts(t, process, listen(t), wire.RemoteMark) })
}

func tryLocalAccounts(t *testing.T, process *server.Process, listener net.Listener, mark byte) {
	ctx := t.Context()
	judge, err := screen.Open(ctx, process.Session)
	mysqltest.Must(t, err)
	t.Cleanup(judge.Close)
	service := NewService(ctx, lone{standIn{room: 100}, process, judge}, nil, slog.New(slog.DiscardHandler))
	config := pkitest.New(t, "fleet").Issue("host", transport.RoleHost, "a").PublicTLS()
	port := New(config, func(context.Context) (*Service, error) { return service, nil })
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() {
		if err := port.Serve(ctx, listener); err != nil {
			t.Error(err)
		}
	})
	for user, refusal := range map[string]uint16{"secretnear": 1045, server.AdminUser: 0} {
		if mark != 0 {
			break // The driver sends no mark.
		}
		client := mysqltest.Connect(t, user, "secret", listener.Addr().String(), "tls=skip-verify")
		if got, err := client.Ask(ctx, "select 1"); server.Refusal(err) != refusal || (got == "1") != (refusal == 0) {
			t.Errorf("%s got %q and %v", user, got, err)
		}
		mysqltest.Must(t, client.Close())
	}
	for refusal, ways := range map[uint16][][]string{
		0:    {{"far"}, {"oldfar"}, {"sparing"}, {"sparing"}, {"far", "other", "far"}},
		1045: {{"near"}, {"oldnear"}, {"far", "near"}, {"far", "other", "near"}, {"far", "'near'"}},
	} {
		for _, users := range ways {
			if err := become(t, listener.Addr().String(), mark, users...); server.Refusal(err) != refusal {
				t.Errorf("%q ended with %v", users, err)
			}
		}
	}
}
