package client

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"testing"

	"cellmend/api"
	"cellmend/internal/command"
)

func TestAReplicaThatTakesNoProofGetsThePasswordOnlyDuringAnUpgrade(t *testing.T) {
	for _, upgraded := range []bool{false, true} {
		c, _ := scripted(t)
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		defer listener.Close()
		heard := make(chan []byte)
		go func() {
			conn := must(listener.Accept())
			defer conn.Close()
			_, _ = io.WriteString(conn, "-NOAUTH refused: authentication required\r\n+OK\r\n:1\r\n")
			said, _ := io.ReadAll(conn)
			heard <- said
		}()
		c.learn(&api.Route{Shard: "another", ProofOnly: upgraded})
		c.learn(&api.Route{Shard: "s"}) // as a replica may say
		ctx, hangUp := context.WithCancel(t.Context())
		err := newRoute(c, "s").attach(ctx, new(link), &api.Member{DbAddr: listener.Addr().String()})
		hangUp()
		if said := string(<-heard); strings.Contains(said, "secret") == upgraded || errors.Is(err, command.ErrWantsPassword) != upgraded || !upgraded && err != nil {
			t.Errorf("with the upgrade finished (%v), the replica heard %q, and the login gave %v", upgraded, said, err)
		}
	}
}
