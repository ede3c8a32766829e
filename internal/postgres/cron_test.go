package postgres

import (
	"strings"
	"testing"
)

// pg_cron's shortest schedule is a minute, so a shell with its launcher's title stands in for it.
func TestCronReachesItsOwnReplicasPortAtLocalhost(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	// It asks for TLS, which the port offers and the server itself does not. The socket does not block, as libpq's would not.
	const ask = `exec 7<>/dev/tcp/127.0.0.1/5432 && printf "\0\0\0\10\4\322\26\57" >&7 &&
		until head -c 1 <&7 2>/dev/null; do sleep 0.01; done; echo`
	conn := a.connect()
	query(t, conn, "copy t from program $$bash -c '"+ask+"' 'postgres: pg_cron launcher'$$")
	if answer := query(t, conn, listRows); !strings.HasPrefix(answer, "S") {
		t.Errorf("it was answered %q", answer)
	}
}
