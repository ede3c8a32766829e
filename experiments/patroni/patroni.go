package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"cellmend/internal/postgres/server"
)

// timing is in seconds, but for walRetry. That is PostgreSQL's
// wal_retrieve_retry_interval, which a promotion may have to sit out.
type timing struct {
	ttl, loopWait, retryTimeout int
	walRetry                    string
	// startTimeout is how long a crashed primary may take to restart before another is promoted.
	startTimeout int
	// failsafe keeps a primary that reaches all of its standbys while the store is down.
	failsafe bool
	// mode is synchronous_mode: "true" names one standby, and "quorum" waits for the quicker of both.
	mode string
}

// fastest has the lowest values that Patroni's documentation allows, and cellmend's walRetry.
func fastest(mode string) timing {
	return timing{ttl: 20, loopWait: 1, retryTimeout: 3, startTimeout: 0, failsafe: true, walRetry: "50ms", mode: mode}
}

const nodeConfig = `scope: versus
name: node%[1]d
restapi: {listen: "%[2]s", connect_address: "%[2]s"}
etcd3: {host: "%[3]s"}
watchdog: {mode: "off"}
bootstrap:
  dcs:
    ttl: %[4]d
    loop_wait: %[5]d
    retry_timeout: %[6]d
    primary_start_timeout: %[12]d
    failsafe_mode: %[13]t
    synchronous_mode: %[14]s
    synchronous_mode_strict: true
    postgresql: {use_pg_rewind: true}
  initdb: [data-checksums, {encoding: UTF8}, {locale: C}]
postgresql:
  listen: "%[7]s"
  connect_address: "%[7]s"
  data_dir: %[8]s
  pgpass: %[8]s.pgpass
  bin_dir: %[9]s
  parameters: {unix_socket_directories: "", wal_retrieve_retry_interval: %[11]s}
  pg_hba: [host all all 127.0.0.0/8 scram-sha-256, host replication all 127.0.0.0/8 scram-sha-256]
  authentication:
    superuser: {username: postgres, password: %[10]s}
    replication: {username: replicator, password: %[10]s}
`

// patroni is three nodes in strict synchronous mode, which like cellmend never
// acknowledges a write that only one server has, and one etcd.
type patroni struct {
	dir, secret string
	owner       *syscall.Credential
	etcd        *exec.Cmd
	nodes       [3]*exec.Cmd
	ports, apis []string
}

func startPatroni(dir string, t timing) (system, error) {
	programs, err := server.FindPrograms()
	if err != nil {
		return nil, err
	}
	free := ownAddrs(8)
	p := &patroni{dir: dir, secret: "p" + rand.Text(), ports: free[:3], apis: free[3:6]}
	if err := p.dropRoot(); err != nil {
		return nil, err
	}
	client, peer := "http://"+free[6], "http://"+free[7]
	p.etcd, err = p.spawn("etcd", "etcd", "--data-dir", "etcd", "--listen-client-urls", client, "--advertise-client-urls", client,
		"--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer, "--initial-cluster", "default="+peer)
	for i := 0; i < len(p.nodes) && err == nil; i++ {
		config := fmt.Sprintf(nodeConfig, i, p.apis[i], free[6], t.ttl, t.loopWait, t.retryTimeout,
			p.ports[i], p.dataDir(i), programs, p.secret, t.walRetry, t.startTimeout, t.failsafe, t.mode)
		if err = os.WriteFile(p.dataDir(i)+".yaml", []byte(config), 0o644); err == nil { // in a private directory
			err = p.start(i)
		}
	}
	if err != nil {
		return nil, errors.Join(err, p.stop())
	}
	return p, nil
}

// ownAddrs picks a loopback address that no lab uses, and ports that no outgoing
// connection can take while a node is down.
func ownAddrs(n int) (addrs []string) {
	var host [2]byte
	_, _ = rand.Read(host[:]) // documented never to fail
	for i := range n {
		addrs = append(addrs, fmt.Sprintf("127.0.%d.%d:%d", host[0]|1, host[1], 6100+i))
	}
	return addrs
}

func (p *patroni) dropRoot() error {
	if os.Geteuid() != 0 {
		return nil
	}
	account, err := user.Lookup("postgres")
	if err != nil {
		return err
	}
	uid, _ := strconv.Atoi(account.Uid) // decimal on Unix
	gid, _ := strconv.Atoi(account.Gid)
	p.owner = &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
	return os.Chown(p.dir, uid, gid)
}

func (p *patroni) spawn(name, program string, args ...string) (*exec.Cmd, error) {
	log, err := os.OpenFile(filepath.Join(p.dir, name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd := exec.Command(program, args...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = p.dir, log, log
	cmd.Env = []string{"PATH=" + os.Getenv("PATH"), "HOME=" + p.dir}
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: p.owner, Setsid: true}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	return cmd, nil
}

func (p *patroni) start(node int) (err error) {
	p.nodes[node], err = p.spawn(fmt.Sprint("node", node), "patroni", p.dataDir(node)+".yaml")
	return err
}

func (p *patroni) addrs() []string         { return p.ports }
func (p *patroni) password() string        { return p.secret }
func (p *patroni) dataDir(node int) string { return filepath.Join(p.dir, fmt.Sprint("node", node)) }

func (p *patroni) processes(node int) []int {
	return append(family(p.nodes[node].Process.Pid), serverProcesses(p.dataDir(node))...)
}

func (p *patroni) kill(_ context.Context, node int) (func() error, error) {
	signalAll(p.processes(node), syscall.SIGKILL)
	_ = p.nodes[node].Wait() // it was killed
	p.nodes[node] = nil
	return func() error { return p.start(node) }, nil
}

// freeze is undone by a restart. After a thaw, Patroni 3.0.2's new leader never
// again manages to name a synchronous standby, so there could be no second run.
func (p *patroni) freeze(ctx context.Context, node int) (func() error, error) {
	suspend(p.processes(node))
	return func() error {
		restart, err := p.kill(ctx, node)
		return errors.Join(err, restart())
	}, nil
}

func (p *patroni) silenceStore(context.Context) (func() error, error) {
	return suspend([]int{p.etcd.Process.Pid}), nil
}

func (p *patroni) settled(ctx context.Context) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+p.apis[0]+"/cluster", nil)
	if err != nil {
		return false
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	var cluster struct{ Members []struct{ Role string } }
	roles := map[string]int{}
	_ = json.NewDecoder(response.Body).Decode(&cluster) // then it has no members
	for _, member := range cluster.Members {
		roles[member.Role]++
	}
	return roles["leader"] == 1 && (roles["sync_standby"] == 1 && roles["replica"] == 1 || roles["quorum_standby"] == 2)
}

func (p *patroni) stop() error {
	for i, node := range p.nodes {
		if node != nil {
			_, _ = node.Process.Kill(), node.Wait()
			// A server that is killed leaves its shared memory behind.
			until(context.Background(), pollEvery, func() bool {
				pids := serverProcesses(p.dataDir(i))
				signalAll(pids, syscall.SIGQUIT)
				return len(pids) == 0
			})
		}
	}
	if p.etcd != nil {
		_, _ = p.etcd.Process.Kill(), p.etcd.Wait()
	}
	return nil
}

// serverProcesses returns the postmaster of a data directory, and its children.
func serverProcesses(dataDir string) []int {
	content, _ := os.ReadFile(filepath.Join(dataDir, "postmaster.pid"))
	first, _, _ := strings.Cut(string(content), "\n")
	pid, err := strconv.Atoi(first)
	// The file outlives a killed server, whose number may have been given out again.
	if dir, _ := os.Readlink(fmt.Sprintf("/proc/%d/cwd", pid)); err != nil || dir != dataDir {
		return nil
	}
	return family(pid)
}

func family(pid int) []int {
	pids := []int{pid}
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	for _, list := range lists {
		content, _ := os.ReadFile(list) // the thread may have ended
		for field := range strings.FieldsSeq(string(content)) {
			if child, err := strconv.Atoi(field); err == nil {
				pids = append(pids, family(child)...)
			}
		}
	}
	return pids
}

func signalAll(pids []int, signal syscall.Signal) {
	for _, pid := range pids {
		_ = syscall.Kill(pid, signal) // it may have just ended
	}
}

func suspend(pids []int) (resume func() error) {
	signalAll(pids, syscall.SIGSTOP)
	return func() error {
		signalAll(pids, syscall.SIGCONT)
		return nil
	}
}
