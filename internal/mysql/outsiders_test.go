package mysql

import (
	"database/sql"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"cellmend/internal/mysql/mysqltest"
)

func TestACopyHasTheKeptLog(t *testing.T) {
	p := newPair(t)
	p.primary.write(allowReading + "; insert into d.t values (2002, 0)")
	p.settle()
	must(t, p.primary.currentRun().trim())
	p.unlink()
	p.follower.copyFrom(p.primary)
	p.link()
	p.settle()
	if said := p.follower.readBinlog(); !strings.Contains(said, "@1=2002") {
		t.Fatalf("it printed:\n%.2000s", said)
	}
}

func TestASemiSynchronousReplicaWithTheDefaultIDFollowsAShard(t *testing.T) {
	p := newPair(t)
	p.primary.write(allowReading + "; create user r identified by 'r'; grant binlog_reader to r")
	data := filepath.Join(t.TempDir(), "plain")
	must(t, mover(t).Backup(t.Context(), p.primary.home, data))
	cmd := plainCommand(t, data, "--socket=socket", "--server-id=1", "--gtid-mode=ON", "--enforce-gtid-consistency",
		"--plugin-load=semisync_replica.so", "--rpl-semi-sync-replica-enabled", "--replica-parallel-workers=4")
	must(t, cmd.Start())
	defer func() { _, _ = cmd.Process.Kill(), cmd.Wait() }()
	dir, err := os.Open(data)
	must(t, err)
	defer dir.Close()
	var root mysqltest.Client
	root.DB, err = sql.Open("mysql", fmt.Sprintf("root:%s@unix(/proc/self/fd/%d/socket)/?multiStatements=true", adminPassword, dir.Fd()))
	must(t, err)
	defer root.Close()
	await(t, "the plain server answers", func() bool { return root.PingContext(t.Context()) == nil })
	host, port, _ := net.SplitHostPort(p.primary.addr)
	must(t, root.Do(t.Context(), fmt.Sprintf(`change replication source to source_host = '%s', source_port = %s,
		source_user = 'r', source_password = 'r', source_ssl = 1, source_auto_position = 1; start replica`, host, port)))
	// These make the feed begin a new file, whose first events the replica must not take for its own.
	p.primary.write("create table d.big (id int auto_increment primary key, pad longblob);" +
		strings.Repeat("insert into d.big values (null, repeat('x', 1 << 20));", 20))
	p.primary.write(strings.Repeat("update d.t set v = v + 1;", 99))
	await(t, "it has every write", func() bool { v, _ := root.Ask(t.Context(), "select v from d.t"); return v == "100" })
}
