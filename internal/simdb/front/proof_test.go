package front

import (
	"strings"
	"testing"

	"cellmend/internal/command"
	"cellmend/internal/password"
	"cellmend/internal/pki/pkitest"
	"cellmend/internal/transport"
)

func TestAProofLogsInOnlyOnItsOwnConnection(t *testing.T) {
	fleet := pkitest.New(t, "fleet")
	addr, _ := serve(t, Options{TLS: fleet.Issue("host", transport.RoleHost, "a").PublicTLS()})
	secure := fleet.Issue("client", transport.RoleClient, "").HostTLS("host")
	own := dial(t, addr, secure)
	login, err := command.Login(own.Conn, command.NewReader(own.Conn), &password.Prover{Password: "secret"}, true)
	if err != nil || strings.Contains(strings.Join(login, " "), "secret") {
		t.Fatalf("the login is %q, %v", login, err)
	}
	request := string(command.AppendWords(nil, login...)) + "SET k v\r\n"
	dial(t, addr, secure).exchange(request, "-WRONGPASS", "-NOAUTH")
	dial(t, addr, nil).exchange(request+command.AuthProof+"\r\n", "-WRONGPASS", "-NOAUTH", "-WRONGPASS")
	own.exchange(request, "+OK", "+OK")
}
