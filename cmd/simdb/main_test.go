package main

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/command"
	"cellmend/internal/disk"
	"cellmend/internal/engine"
	"cellmend/internal/sched"
	"cellmend/internal/simdb"
)

func execute(args ...string) (string, error) {
	var out strings.Builder
	root := newRoot()
	root.SetArgs(args)
	root.SetOut(&out)
	err := root.Execute()
	return out.String(), err
}

func TestABadCommandLineNamesItsCause(t *testing.T) {
	t.Setenv("CELLMEND_CONFIG", "")
	for line, cause := range map[string]string{
		"replica":                              "--launch is required",
		"replica --launch main.go":             "not a launch file",
		"replica --launch f --max-memory 12":   "--max-memory",
		"replica --launch f --max-memory lots": "--max-memory",
		"gateway":                              "--config",
		"gateway --config missing.yaml":        "missing.yaml",
		"gateway --config f --timeout 0s":      "--timeout",
		"gateway --max-connections 0":          "--max-connections",
		"gateway --config f --tls-cert pem":    "tls-key",
		"dump main.go":                         "main.go as a side file",
	} {
		if _, err := execute(strings.Fields(line)...); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: %v", line, err)
		}
	}
}

// noQuorum is a guard that commits nothing by itself.
type noQuorum struct{ engine.Gate }

func (noQuorum) Changed() {}

func TestDumpPrintsTheWritesThatWereCut(t *testing.T) {
	dir, turns := t.TempDir(), sched.NewReal()
	defer turns.Stop()
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	check(turns.Enter(func() {
		db, err := simdb.Open(turns, disk.NewOS(turns), dir, noQuorum{}, simdb.Options{Timeout: time.Millisecond})
		check(err)
		check(db.Configure(&api.Settings{Apply: true}))
		check(db.Lead(3))
		db.Commit(1)
		db.AwaitServing(time.Minute)
		db.Do(command.Request{Op: command.Set, Key: []byte("k"), Value: []byte("two\nlines")})
		db.Do(command.Request{Op: command.IncrBy, Key: []byte("n"), Delta: -2})
		check(db.Yield())
		check(db.Cut(1))
	}))
	file := filepath.Join(dir, "cut-00000001")
	if out, err := execute("dump", file); err != nil || out != "3/2 SET \"k\" \"two\\nlines\"\n3/3 INCRBY \"n\" -2\n" {
		t.Errorf("%q, %v", out, err)
	}
	if out, err := execute("dump", "--json", file); err != nil || !strings.HasSuffix(out, `{"term":3,"index":3,"command":"INCRBY","key":"bg==","delta":-2}]`+"\n") {
		t.Errorf("%q, %v", out, err)
	}
}
