package lab_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"cellmend/api"
)

const apiServer = "kube-apiserver --etcd-servers"

func TestThePagesThreeCommandsMakeAFirstWrite(t *testing.T) {
	c := newCluster(t)
	page := must(os.ReadFile(filepath.Join(c.root, "docs/kubernetes.md")))
	commands := strings.Split(string(regexp.MustCompile("(?s)```sh\n(.*?)\n```").FindSubmatch(page)[1]), "\n")
	if len(commands) != 3 {
		t.Fatalf("the page begins with %d commands", len(commands))
	}
	for _, command := range commands {
		began := time.Now()
		c.run("%s", command)
		t.Logf("%v for %s", time.Since(began).Round(time.Second), command)
	}
	const read = "kubectl exec deploy/shop-courier -- psql -At s0001 -c 'select id from orders'"
	if rows := c.run(read); rows != "1" {
		t.Errorf("the table has %q", rows)
	}

	t.Log("Only the step that makes the folders runs as root, and the witnesses are in memory.")
	unprivileged := regexp.MustCompile(`(?s)Uid:(\s300999){4}\n.*CapEff:\s0+\n`)
	for _, text := range []string{"cellmend", "postgres"} {
		for _, pid := range c.processes(text) {
			if status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)); err == nil && !unprivileged.Match(status) {
				t.Errorf("process %d has %s", pid, status)
			}
		}
	}
	if found := c.run("find %s/lib/kubelet/pods -path '*/volumes/*/witnesses/*'", c.disk(1)); found != "" {
		t.Errorf("the node's disk has witnesses: %s", found)
	}
	if c.run("kubectl exec daemonset/shop-node -- ls /run/witnesses") == "" {
		t.Error("a host keeps its witnesses elsewhere")
	}

	t.Log("The page's addresses are in the certificate, and a client whose node has no gateway goes on to the second.")
	c.run(`kubectl patch daemonset shop-local-gateway -p '{"spec": {"template": {"spec": {"nodeSelector": {"no": "node"}}}}}'`)
	c.run("kubectl wait --for delete pod -l app.kubernetes.io/component=local-gateway --timeout 2m")
	addresses := regexp.MustCompile(`host=shop-local,shop [^\n]*`).Find(page)
	numbers := c.run("kubectl get service shop-local shop -o 'jsonpath={.items[0].spec.clusterIP},{.items[1].spec.clusterIP}'")
	for _, given := range []string{string(addresses) + " hostaddr=" + numbers, "host=shop-local sslmode=verify-full hostaddr=" + strings.Split(numbers, ",")[1]} {
		if rows := c.run("kubectl exec deploy/shop-courier -- psql -At '%s dbname=s0001' -c 'select id from orders'", given); rows != "1" {
			t.Errorf("with %s, the table has %q", given, rows)
		}
	}

	t.Log("The fleet outlasts its release.")
	c.run("helm uninstall shop --wait && kubectl wait --for delete pod --all --timeout 3m")
	c.run("%s", commands[1])
	if rows := c.run(read); rows != "1" {
		t.Errorf("after a new install, the table has %q", rows)
	}
}

func TestRepairsNeedNeitherTheAPINorTheGlobalStore(t *testing.T) {
	f := newCluster(t).install("postgres")
	l := f.startLoad(f.service())
	thawAPI, thawStore := f.freeze(apiServer), f.freeze("cellmend store", "--name global-")
	f.await("agents to miss the global store", func() bool {
		return slices.ContainsFunc(f.overview().GetStores(), func(s *api.StoreLine) bool { return s.GetName() == "global" && s.GetReach() == api.Reach_REACH_DOWN })
	})
	repaired := func(replica *api.Member, fault func()) (took time.Duration) {
		began := time.Now()
		fault()
		f.await("the repair of "+replica.GetId(), func() bool {
			return slices.ContainsFunc(f.repairs(), func(r *api.Repair) bool {
				took = time.Unix(0, r.GetStartedUnixNs()).Add(time.Duration(r.GetMicros()) * time.Microsecond).Sub(began).Round(time.Millisecond)
				return r.GetReplica() == replica.GetId() && r.GetStartedUnixNs() > began.UnixNano()
			})
		})
		f.await("health", f.healthy)
		return took
	}
	var settings, kills []time.Duration
	for _, shard := range shards {
		_, followers := f.members(shard)
		for _, follower := range followers {
			standby := f.open(follower.GetDbAddr(), "postgres")
			f.check(standby.PingContext(t.Context()))
			settings = append(settings, repaired(follower, func() { must(standby.ExecContext(t.Context(), "select pg_wal_replay_pause()")) }))
			guard := f.processes("cellmend-postgres replica", follower.GetId())
			kills = append(kills, repaired(follower, func() { f.check(syscall.Kill(guard[0], syscall.SIGKILL)) }))
		}
	}
	t.Logf("from the fault to its repair's end: paused replay %v, killed standbys %v", settings, kills)

	replicas := f.processes("cellmend-postgres replica")
	for range 4 {
		hosts := f.processes("cellmend host --config")
		f.signal(syscall.SIGKILL, "cellmend host --config")
		t.Log("the killed hosts are back after", f.await("the hosts", func() bool {
			now := f.processes("cellmend host --config")
			return len(now) == len(hosts) && !slices.ContainsFunc(now, func(pid int) bool { return slices.Contains(hosts, pid) })
		}))
		l.awaitWrites()
	}
	if now := f.processes("cellmend-postgres replica"); !slices.Equal(now, replicas) {
		t.Errorf("the replicas were %v, and since their hosts crashed they are %v", replicas, now)
	}
	thawAPI()
	thawStore()
	l.finish()
}

// loseNode cuts the power of the node that leads the first shard, and returns once each client on the other nodes writes again.
func (l *load) loseNode() int {
	primary, _ := l.members(shards[0])
	others := slices.DeleteFunc(slices.Clone(firstNodes), func(node int) bool { return node == nodeOf(primary) })
	began := time.Now()
	l.cut(nodeOf(primary))
	// Clients renew their connections meanwhile, and a new one must not go to the lost node either.
	time.Sleep(2 * connectionLife)
	l.t.Logf("losing node %d paused a client on another node for at most %v", nodeOf(primary), l.pauseOnNodes(began, others))
	return nodeOf(primary)
}

func TestStaticPodsOutlastALostNodeAndItsRebootWithNoAPI(t *testing.T) {
	f := newCluster(t).install("postgres", "nodes.staticPodDir=/var/lib/static-pods")
	l := f.startLoad(f.service())
	l.addClientsOnNodes()
	thaw := f.freeze(apiServer)
	node := l.loseNode()
	f.await("agents to miss the node", func() bool { return f.overview().GetCounts().GetDegraded() == uint32(len(shards)) })
	f.boot(node)
	t.Log("its replicas are back after", f.await("health", f.healthy))
	thaw()
	l.finish()
}

func TestOrdinaryPodsOutlastALostNodeWithNoAPI(t *testing.T) {
	f := newCluster(t).install("postgres")
	l := f.startLoad(f.service())
	l.addClientsOnNodes()
	thaw := f.freeze(apiServer)
	node := l.loseNode()
	thaw()
	f.boot(node)
	f.await("health", f.whole)
	l.finish()
}

func TestMySQLOutlastsALostNodeAndADrain(t *testing.T) {
	f := newCluster(t).install("mysql")
	if out := f.run("kubectl exec deploy/shop-courier -- mysql -Ne 'select 6 * 7'"); out != "42" {
		t.Errorf("the courier's client says %q", out)
	}
	l := f.startLoad(f.service())
	l.addClientsOnNodes()
	f.boot(l.loseNode())
	f.await("health", f.whole)
	f.run("kubectl drain node2 --ignore-daemonsets --delete-emptydir-data --timeout 3m")
	f.cut(2)
	l.finish()
}

// One node is away, so the newest writes rest on the other two. Both lose power, and one comes back on an older disk, stores included.
// If it voted, it and the node that was away would elect a primary that lacks those writes, or give a term twice.
func TestANodeOnAnOlderDiskDoesNotVote(t *testing.T) {
	t.Run("a follower was away", func(t *testing.T) { bootOlderDisk(t, wholeDisk, false) })
	t.Run("the primary was away", func(t *testing.T) { bootOlderDisk(t, wholeDisk, true) })
	t.Run("only the host's folder is older", func(t *testing.T) { bootOlderDisk(t, hostOnly, false) })
}

// These are the folders that are put back. Each copy has the pods' volumes too.
const wholeDisk, hostOnly = "lib/kubelet lib/cellmend", "lib/kubelet/pods lib/cellmend/default/shop/host"

func bootOlderDisk(t *testing.T, older string, primaryAway bool) {
	f := newCluster(t).install("postgres")
	l := f.startLoad(f.pods("gateway", "status.podIP"))
	shard := shards[0]
	primary, followers := f.members(shard)
	reverted, away, off := followers[0], followers[1], primary
	if primaryAway {
		away, off = off, away
	}

	f.cut(nodeOf(reverted))
	f.run("tar -C %s --numeric-owner -Scf %s/older.tar %s", f.disk(nodeOf(reverted)), f.own, older)
	f.boot(nodeOf(reverted))
	f.await("health", f.whole)
	if now, _ := f.members(shard); now.GetId() != primary.GetId() {
		t.Fatal("the primary has moved")
	}

	f.run("cluster run ip link set node%d down", nodeOf(away))
	l.awaitWrites(shard)
	l.awaitWrites(shard)
	f.cut(nodeOf(reverted))
	restore := func() { f.boot(nodeOf(off)) }
	if older == hostOnly {
		// A reopened store would prevent any failover by itself, so here the store keeps a majority that has not rebooted.
		restore = f.pauseHostContainer(off)
	} else {
		f.cut(nodeOf(off))
	}
	f.run("cd %s && rm -rf %s && tar --numeric-owner -xf %s/older.tar", f.disk(nodeOf(reverted)), older, f.own)
	f.run("cluster run ip link set node%d up", nodeOf(away))
	dark := time.Now()
	f.boot(nodeOf(reverted))
	f.await("the reverted replica, and the global store", func() bool {
		return f.status(shard, reverted) != nil && f.status(shard, away).GetProven() && f.shard(shard).GetGlobalStore().GetUp()
	})
	for began := time.Now(); time.Since(began) < 15*time.Second; time.Sleep(time.Second) {
		if f.status(shard, reverted).GetProven() {
			t.Fatal("the reverted replica counts")
		}
	}
	if now, _ := f.members(shard); now.GetId() != primary.GetId() || len(l.acksSince(shard, dark)) > 0 {
		t.Errorf("the shard has gone on under %s", now.GetId())
	}
	if older == hostOnly && f.shard(shard).GetExposed() {
		t.Error("the store was reopened, so the replica's vote was never tried")
	}
	restore()
	f.await("health", f.healthy)
	l.finish()
}

// pauseHostContainer stops every process in a replica's container. The node's stores and agent go on.
func (f *fleet) pauseHostContainer(replica *api.Member) (thaw func()) {
	containerOf := func(pid int) string {
		namespace, _ := os.Readlink(fmt.Sprintf("/proc/%d/ns/pid", pid)) // one that has ended has none
		return namespace
	}
	container := containerOf(f.processes("cellmend-postgres replica", replica.GetId())[0])
	signal := func(signal syscall.Signal) {
		for _, pid := range f.processes() {
			if containerOf(pid) == container {
				_ = syscall.Kill(pid, signal) // likewise
			}
		}
	}
	signal(syscall.SIGSTOP)
	return func() { signal(syscall.SIGCONT) }
}
