// Package lab_test runs the chart on real kubelets. The script `cluster` makes them, in a user namespace.
package lab_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// patience bounds each wait. It is long, since a lab may share a few processors among six kubelets.
const patience = 3 * time.Minute

// cluster is a lab. Its nodes 1 to 3 are in the zones a to c, as are 4 to 6, and any others are in a.
type cluster struct {
	t *testing.T
	// dir is the lab's folder, and own has the test's files.
	dir, own, root string
	env            []string
	// first is the lab's first process.
	first int
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func zoneOf(node int) string { return string("abcabcaaa"[node-1]) }

func addressOf(node int) string { return fmt.Sprint("10.177.0.1", node) }

// newCluster boots the nodes 1 to 3, and any more.
func newCluster(t *testing.T, more ...int) *cluster {
	if os.Getenv("CELLMEND_KUBERNETES") == "" {
		t.Skip("set CELLMEND_KUBERNETES=1 to run kubelets, as root: see docs/kubernetes.md")
	}
	c := &cluster{t: t, dir: must(os.MkdirTemp("", "kube")), own: t.TempDir(), root: must(filepath.Abs("../../.."))}
	script := filepath.Join(c.root, "deploy/kubernetes/lab/cluster")
	// Commands are run as a user would write them, and these put the clients on the cluster's network.
	for name, path := range map[string]string{"kubectl": must(exec.LookPath("kubectl")), "helm": must(exec.LookPath("helm")), "cellmend": filepath.Join(c.own, "built")} {
		c.check(os.WriteFile(filepath.Join(c.own, name), fmt.Appendf(nil, "#!/bin/sh\nexec %s run %s \"$@\"\n", script, path), 0o755))
	}
	c.env = append(os.Environ(), "LAB="+c.dir, "LOAD=cluster load", "ARCHIVE="+filepath.Join(c.own, "image.tar"), "CELLMEND_CONFIG="+filepath.Join(c.own, "fleet/cellmend.yaml"))
	t.Cleanup(func() {
		if t.Failed() && c.first != 0 {
			c.describe()
		}
		if out, err := c.try("%s down && rm -rf $LAB", script); err != nil {
			t.Error(err, out)
		}
	})
	c.run("go build -o %s/built ./cmd/cellmend && %s up", c.own, script)
	c.first = must(strconv.Atoi(c.run("pgrep -P $(head -1 $LAB/enter.log)")))
	c.env = append(c.env, "PATH="+c.own+":"+filepath.Dir(script)+":"+os.Getenv("PATH"))
	nodes := append([]int{1, 2, 3}, more...)
	c.boot(nodes...)
	c.awaitNodes(nodes...)
	return c
}

func (c *cluster) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// try runs a shell's command in the repository's root. It returns the output, and on a failure the complaints too.
func (c *cluster) try(format string, args ...any) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, "bash", "-c", fmt.Sprintf(format, args...))
	var said bytes.Buffer
	command.Dir, command.Env, command.Stderr, command.WaitDelay = c.root, c.env, &said, time.Second
	out, err := command.Output()
	if err != nil {
		out = append(out, said.Bytes()...)
	}
	return string(bytes.TrimSpace(out)), err
}

func (c *cluster) run(format string, args ...any) string {
	c.t.Helper()
	out, err := c.try(format, args...)
	if err != nil {
		c.t.Fatalf("%s: %v\n%s", fmt.Sprintf(format, args...), err, out)
	}
	return out
}

// await returns how long it took for a test to pass.
func (c *cluster) await(what string, test func() bool) time.Duration {
	c.t.Helper()
	began := time.Now()
	for !test() {
		if time.Since(began) > patience {
			c.t.Fatalf("gave up waiting for %s", what)
		}
		time.Sleep(200 * time.Millisecond)
	}
	return time.Since(began).Round(time.Millisecond)
}

func (c *cluster) boot(nodes ...int) {
	for _, node := range nodes {
		c.run("cluster boot %d %s", node, zoneOf(node))
	}
}

func (c *cluster) awaitNodes(nodes ...int) {
	for _, node := range nodes {
		c.run("kubectl wait --for create node/node%d --timeout 2m && kubectl wait --for condition=Ready node/node%[1]d --timeout 2m", node)
	}
}

// cut cuts a node's power, and waits until its processes are gone.
func (c *cluster) cut(node int) {
	c.run("cluster cut %d", node)
	c.await("the node's processes to end", func() bool { return len(c.processes(fmt.Sprint("--node-ip ", addressOf(node)))) == 0 })
}

// disk is the folder that a node sees as /var.
func (c *cluster) disk(node int) string { return fmt.Sprintf("%s/node%d/var", c.dir, node) }

// processes lists the lab's own processes whose command has every one of some texts.
func (c *cluster) processes(texts ...string) (pids []int) {
	ours := must(os.Readlink(fmt.Sprintf("/proc/%d/ns/user", c.first)))
	for _, dir := range must(filepath.Glob("/proc/[0-9]*")) {
		// A process that has just ended has neither.
		users, _ := os.Readlink(dir + "/ns/user")
		if users != ours {
			continue
		}
		line, _ := os.ReadFile(dir + "/cmdline")
		command := strings.ReplaceAll(string(line), "\x00", " ")
		if !slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(command, text) }) {
			pids = append(pids, must(strconv.Atoi(filepath.Base(dir))))
		}
	}
	return pids
}

func (c *cluster) signal(signal syscall.Signal, texts ...string) {
	c.t.Helper()
	pids := c.processes(texts...)
	if len(pids) == 0 {
		c.t.Fatalf("the lab has no process with %q", texts)
	}
	for _, pid := range pids {
		c.check(syscall.Kill(pid, signal))
	}
}

// freeze stops processes until thaw is called, or the test ends.
func (c *cluster) freeze(texts ...string) (thaw func()) {
	c.signal(syscall.SIGSTOP, texts...)
	thaw = func() { c.signal(syscall.SIGCONT, texts...) }
	c.t.Cleanup(thaw)
	return thaw
}

// dial connects from the cluster's network.
func (c *cluster) dial(ctx context.Context, network, address string) (conn net.Conn, err error) {
	namespace, err := os.Open(fmt.Sprintf("/proc/%d/ns/net", c.first))
	if err != nil {
		return nil, err
	}
	defer namespace.Close()
	done := make(chan struct{})
	go func() {
		defer close(done)
		// The thread stays locked, so it ends with this goroutine.
		runtime.LockOSThread()
		if err = unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET); err == nil {
			conn, err = new(net.Dialer).DialContext(ctx, network, address)
		}
	}()
	<-done
	return conn, err
}

// describe logs what tells most about a failure, and keeps the pods' and replicas' logs.
func (c *cluster) describe() {
	for _, command := range []string{
		"timeout 10 kubectl get pods -o wide", "cellmend status", "cellmend faults", "cellmend history | tail -40",
		"cat $LAB/node?/var/log/pods/*/courier/*.log | sort | cut -d' ' -f4- | cut -c1-500 | tail -60",
		"cd $LAB && find node?/var/log/pods node?/var/lib/cellmend node?/*.log log \\( -name log -o -name '*.log' \\) -type f -exec cp --parents -t " + c.t.ArtifactDir() + " {} +",
	} {
		out, _ := c.try("%s", command) // its complaint is in the output
		c.t.Logf("%s\n%s", command, out)
	}
}
