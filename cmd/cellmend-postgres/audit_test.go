package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"cellmend/internal/config"
	"cellmend/internal/lab"
)

func (d door) rollWithAuditLog(t *testing.T) {
	cfg, err := config.Load(d.ConfigPath())
	must(t, err)
	cfg.Engines["postgres"] = config.Engine{Command: append(cfg.Engines["postgres"].Command, "--audit-log-mib", "2")}
	must(t, cfg.Save(d.ConfigPath()))
	_, err = d.Inject(t.Context(), lab.Fault{Action: lab.Upgrade, Targets: []string{"host"}})
	must(t, err)
	eventually(t, func() error {
		if status := output(t, d.Command(t.Context(), "status")); strings.Contains(status, "hosts down") {
			return errors.New(status)
		}
		return nil
	})
	output(t, d.Command(t.Context(), "roll"))
}

func (d door) testAuditLog(t *testing.T) {
	d.psql(t, "s0001", "set password_encryption = md5; create role elder login password 'secret'")
	if _, err := d.dial(t.Context(), "127.0.0.7", "s0001", "user=elder password=secret"); err == nil || !strings.Contains(err.Error(), "stored as MD5") {
		t.Errorf("got %v", err)
	}
	_, err := d.dial(t.Context(), "127.0.0.8", "s0001", "password=wrong")
	expectCode(t, err, "28P01")
	conn, err := d.dial(t.Context(), "127.0.0.6", "s0001")
	must(t, err)
	defer conn.Close(t.Context())
	exec := func(sql string) { _, err := conn.Exec(t.Context(), sql); must(t, err) }
	exec("set log_statement = 'all'")
	exec("select 1,\n'second line'")

	primary, err := d.Processes(t.Context(), "s0001/primary")
	must(t, err)
	dir := filepath.Join(primary[0].DataDir, "../audit-log")
	for _, pattern := range []string{
		`"msg":"refused","client":"127.0.0.7:\d+".*"user":"elder".*MD5`,
		`"msg":"refused","client":"127.0.0.8:\d+".*password authentication failed`,
		fmt.Sprintf(`"msg":"session","client":"127.0.0.6:\d+","tls":true,"user":"postgres".*"pid":%d`, conn.PgConn().PID()),
		`statement: select 1,","client":"127.0.0.6:\d+"`, `'second line'","client":"127.0.0.6:\d+"`,
	} {
		eventually(t, func() error {
			if text, err := os.ReadFile(filepath.Join(dir, "server.log")); !regexp.MustCompile(pattern).Match(text) {
				return fmt.Errorf("no line matches %s (%w):\n%s", pattern, err, text)
			}
			return nil
		})
	}

	// Of 5 MiB, the newest two files stay.
	for range 10 {
		exec("select 1 -- " + strings.Repeat("x", 512<<10))
	}
	exec("select 'the last'")
	eventually(t, func() error {
		files, err := os.ReadDir(dir)
		if text, _ := os.ReadFile(filepath.Join(dir, "server.log")); len(files) != 2 || !strings.Contains(string(text), "the last") {
			return fmt.Errorf("the log has %v (%w)", files, err)
		}
		return nil
	})
}
