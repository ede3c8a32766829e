// Package layout_test checks the rules that keep the design visible in the code.
package layout_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// layers lists the packages, each with what is under it, from the bottom up.
const layers = `api internal/need internal/loopback internal/hbaline internal/clientcert internal/archivecmd internal/backupplan internal/version internal/password internal/logqueue internal/overload internal/quiesce internal/timing internal/cpu internal/sched internal/inotify internal/child internal/disk internal/transport internal/arrival internal/engine/kind internal/config internal/pki internal/transport/mtls internal/roster internal/command
	internal/shard internal/readgate internal/freshness internal/placement internal/weight internal/fault internal/engine internal/guard internal/trail internal/replica internal/node internal/store internal/repair
	internal/host internal/plan internal/joining internal/agent internal/console client internal/upstream internal/simdb internal/postgres internal/mysql internal/lab cmd deploy experiments record`

// deterministic lists the packages that the simulation must replay exactly, beside the guard and all of its parts.
const deterministic = `internal/shard internal/placement internal/weight internal/fault internal/store internal/repair internal/agent internal/agent/era internal/agent/orders internal/agent/reach internal/agent/ticket internal/host/queue internal/host/bandwidth internal/agent/verdict internal/host/gauge internal/host internal/simdb internal/simdb/table`

func under(dir, top string) bool { return dir == top || strings.HasPrefix(dir, top+"/") }

// eachFile parses every source file that is not a test.
func eachFile(t *testing.T, visit func(name string, file *ast.File)) {
	root := os.DirFS("../..")
	err := fs.WalkDir(root, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(root, name)
		if err != nil {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, source, parser.SkipObjectResolution)
		if err == nil {
			visit(name, file)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestImportsPointOnlyDownward(t *testing.T) {
	order := strings.Fields(layers)
	layer := func(dir string) int {
		for ; dir != "."; dir = path.Dir(dir) {
			if i := slices.Index(order, dir); i >= 0 {
				return i
			}
		}
		return -1
	}
	eachFile(t, func(name string, file *ast.File) {
		dir := path.Dir(name)
		if layer(dir) < 0 {
			t.Errorf("%s is in no layer", name)
		}
		for _, spec := range file.Imports {
			quoted, _ := strconv.Unquote(spec.Path.Value)
			imported, own := strings.CutPrefix(quoted, "cellmend/")
			switch {
			case !own:
			case layer(imported) > layer(dir):
				t.Errorf("%s imports %s, which is above it", name, imported)
			case under(dir, "client") && under(imported, "internal/store"):
				t.Errorf("%s imports the store: a client routes through agents and replicas", name)
			}
		}
	})
}

func TestDecisionsUseNoGoroutineChannelLockOrRealTime(t *testing.T) {
	banned := strings.Fields("time.Now time.Since time.Until time.Sleep time.After time.AfterFunc time.NewTimer time.NewTicker sync.Mutex sync.RWMutex sync.WaitGroup")
	eachFile(t, func(name string, file *ast.File) {
		if dir := path.Dir(name); !slices.Contains(strings.Fields(deterministic), dir) && !under(dir, "internal/guard") {
			return
		}
		ast.Inspect(file, func(node ast.Node) bool {
			switch n := node.(type) {
			case *ast.GoStmt, *ast.SelectStmt, *ast.ChanType:
				t.Errorf("%s has a %T", name, n)
			case *ast.SelectorExpr:
				if pkg, ok := n.X.(*ast.Ident); ok && slices.Contains(banned, pkg.Name+"."+n.Sel.Name) {
					t.Errorf("%s uses %s.%s", name, pkg.Name, n.Sel.Name)
				}
			}
			return true
		})
	})
}

func TestTheControlPlaneNamesNoDatabase(t *testing.T) {
	neutral := strings.Fields("agent config console fault guard host node pki plan repair replica shard store")
	names := regexp.MustCompile(`(?i)postgres|mysql|pg_hba`)
	eachFile(t, func(name string, file *ast.File) {
		if !slices.ContainsFunc(neutral, func(top string) bool { return under(path.Dir(name), "internal/"+top) }) {
			return
		}
		ast.Inspect(file, func(node ast.Node) bool {
			var text string
			switch n := node.(type) {
			case *ast.Ident:
				text = n.Name
			case *ast.BasicLit:
				text = n.Value
			}
			if names.MatchString(text) {
				t.Errorf("%s has %s: what differs between databases belongs in internal/engine/kind, or in the engine", name, text)
			}
			return true
		})
	})
}
