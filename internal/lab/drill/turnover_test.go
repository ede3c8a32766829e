package drill

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"cellmend/internal/lab"
	"cellmend/internal/lab/labtest"
	"cellmend/internal/need"
	"cellmend/internal/postgres/server"
)

// smallTurnover is drills/turnover.yaml with one host in each cell, and the cells taken together.
const smallTurnover = `
length: 15s
fleet:
  cells: [{name: a}, {name: b}, {name: c}]
  hosts: 1
  new-hosts: 1
  store-members: 1
  agents: 1
  shards: 2
load: {rate: 50, reads: 20%}
timeline:
  - {at: 1s, do: replace-host, target: {name: a-host1}, label: turnover}
  - {at: 3s, do: replace-host, target: {name: b-host1}, label: turnover}
  - {at: 5s, do: replace-host, target: {name: c-host1}, label: turnover}
expect:
  - {figure: labels.turnover.faults, at-least: 3}
`

func TestEveryHostIsReplaced(t *testing.T) {
	for _, engine := range []string{lab.Simdb, lab.Postgres} {
		t.Run(engine, func(t *testing.T) {
			programs := labtest.Programs(t)
			if engine == lab.Postgres {
				_, err := server.FindPrograms()
				need.Postgres.Require(t, err)
				if output, err := exec.CommandContext(t.Context(), "go", "build", "-ldflags=-w", "-o", programs, "cellmend/cmd/cellmend-postgres").CombinedOutput(); err != nil {
					t.Fatalf("go build: %v\n%s", err, output)
				}
			}
			o := options(t, programs)
			// Under root, a server runs as another user, who must reach its directory.
			if err := errors.Join(os.Chmod(filepath.Dir(o.Work), 0o755), os.Chmod(o.Work, 0o755)); err != nil {
				t.Fatal(err)
			}
			if err := parsed(t, smallTurnover, Overrides{Engine: engine}).Run(t.Context(), o); err != nil {
				t.Fatal(err)
			}
			if s := judge(t, o.Out); !s.Passed || s.Promises["P5"].Checked == 0 {
				t.Errorf("%+v", s)
			}
		})
	}
}
