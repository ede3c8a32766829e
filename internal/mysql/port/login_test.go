package port

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"cellmend/internal/mysql/mysqltest"
	"cellmend/internal/mysql/server"
	"cellmend/internal/password"
	"cellmend/internal/pki/pkitest"
	"cellmend/internal/transport"
)

type fromAfar struct{ net.Conn }

func (fromAfar) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 7)} }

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

func TestARemoteClientCannotUseALocalAccount(t *testing.T) {
	must, process := mysqltest.Must, startLinked(t)
	must(t, process.Exec(t.Context(), "set global read_only = 0", "create user near@localhost identified by 'secret'"))
	port := &Port{tls: pkitest.New(t, "fleet").Issue("host", transport.RoleHost, "a").PublicTLS()}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	for user, refusal := range map[string]uint16{"near": 1045, server.AdminUser: 0} {
		socket, err := process.Dial(t.Context())
		must(t, err)
		var relaying sync.WaitGroup
		relaying.Go(func() {
			defer socket.Close()
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			defer conn.Close()
			if in, err := port.logIn(fromAfar{conn}, socket, new(Service).Role, func() {}); err == nil {
				relaying.Go(func() { _, _ = io.Copy(in.conn, socket) })
				_, _ = io.Copy(socket, in.conn)
			}
		})
		client := mysqltest.Connect(t, user, "secret", listener.Addr().String(), "tls=skip-verify")
		if got, err := client.Ask(t.Context(), "select 1"); server.Refusal(err) != refusal || (got == "1") != (refusal == 0) {
			t.Errorf("%s got %q and %v", user, got, err)
		}
		must(t, client.Close())
		relaying.Wait()
	}
}
