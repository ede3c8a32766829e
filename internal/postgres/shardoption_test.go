package postgres

import (
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
)

func TestAPortRefusesAClientThatNamesAnotherShard(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	host, port, _ := net.SplitHostPort(a.addr)
	for named, own := range map[string]bool{"shard": true, "SHARD_standby": true, "other": false, "other_standby": false} {
		conninfo := fmt.Sprintf("host=%s port=%s user=postgres password='%s' options='-c cellmend.shard=%s'", host, port, password, named)
		var admitted bool
		a.onceOpen("the port has judged a client that names "+named, func() bool {
			conn, err := pgconn.Connect(t.Context(), conninfo)
			if admitted = err == nil; admitted {
				_ = conn.Close(t.Context())
			}
			return admitted || strings.Contains(err.Error(), "this is a replica of shard")
		})
		if admitted != own {
			t.Errorf("a client that names %s is admitted: %t", named, admitted)
		}
	}
}
