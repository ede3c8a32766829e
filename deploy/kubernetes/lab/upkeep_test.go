package lab_test

import (
	"slices"
	"strings"
	"testing"
	"time"
)

const drain = "kubectl drain node%d --ignore-daemonsets --delete-emptydir-data --timeout %v"

func (f *fleet) hosts() (names []string) {
	for _, cell := range f.overview().GetCells() {
		names = append(names, slices.Concat(cell.GetHosts(), cell.GetHostsDown())...)
	}
	return names
}

// replace does what a node pool does. It does not look at the fleet, so only the budget keeps it from going too fast.
func (f *fleet) replace(old, next int) {
	began := time.Now()
	f.boot(next)
	f.awaitNodes(next)
	f.run(drain, old, 5*time.Minute)
	f.cut(old)
	f.run("kubectl delete node node%d && rm -rf $LAB/node%[1]d", old)
	f.t.Logf("node %d took the place of node %d in %v", next, old, time.Since(began).Round(time.Second))
}

func TestEveryNodeIsReplacedByDrains(t *testing.T) {
	f := newCluster(t).install("postgres")
	l, began, first := f.startLoad(f.service()), time.Now(), f.hosts()
	for node := 1; node <= 3; node++ {
		f.replace(node, node+3)
	}
	f.awaitHosts(first, 0)
	t.Log("the longest pause was", l.longestPause(began))
	l.finishWithNoError()
}

// Here the cell's store has three members, and the hosts that stay were signed for by the agents whose keys are revoked.
func TestTheNodesOfALargeZoneAreReplacedByDrains(t *testing.T) {
	f := newCluster(t, 4, 7).install("postgres")
	l, began, first := f.startLoad(f.service()), time.Now(), f.hosts()
	f.replace(4, 8)
	f.replace(7, 9)
	f.awaitHosts(first, 3)
	t.Log("the longest pause was", l.longestPause(began))
	l.finishWithNoError()
}

// awaitHosts waits until the fleet is whole, with as many hosts as at first, of which only some are the same.
func (f *fleet) awaitHosts(first []string, same int) {
	f.await("the new hosts, and the old ones' retirement", func() bool {
		f.copyFiles() // the agents move too
		now := f.hosts()
		return len(now) == len(first) && len(slices.DeleteFunc(now, func(host string) bool { return !slices.Contains(first, host) })) == same && f.whole()
	})
}

func TestANodeThatIsLostForGoodOrWipedIsReplaced(t *testing.T) {
	f := newCluster(t).install("postgres")
	l, first := f.startLoad(f.service()), f.hosts()
	f.cut(1)
	f.run("kubectl delete node node1")
	f.boot(4)
	f.awaitHosts(first, 2)
	f.cut(2)
	f.run("rm -rf %s/lib/cellmend", f.disk(2))
	f.boot(2)
	f.awaitHosts(first, 1)
	l.finish()
}

// Each of the two nodes has a member of the global store, and still runs as its Node is deleted.
func TestAFleetOutlastsTwoDeletedNodesAndTheLossOfItsSecret(t *testing.T) {
	f := newCluster(t, 4, 5).install("postgres")
	l := f.startLoad(f.service())
	backUp := func(name string) {
		f.run("kubectl get secret shop-fleet -o 'jsonpath={.data.fleet}' | base64 -d > %s/%s", f.own, name)
	}
	restore := func(name string) {
		f.run("kubectl create secret generic shop-fleet --from-file fleet=%s/%s --dry-run=client -o yaml | kubectl apply -f -", f.own, name)
	}
	awaitLog := func(text string) {
		f.await("the courier to say "+text, func() bool {
			log, _ := f.try("kubectl logs deploy/shop-courier") // it may not have started
			return strings.Contains(log, text)
		})
	}
	backUp("early")
	f.run("kubectl delete node node1 node2")
	f.await("the store's new start", func() bool {
		_, err := f.try("ls -d $LAB/node[345]/var/lib/cellmend/default/shop/control/stores/global-3.1")
		return err == nil
	})
	f.cut(1)
	f.cut(2)
	f.boot(1, 2)
	f.awaitNodes(1, 2)
	f.await("health", func() bool { f.copyFiles(); return f.whole() && len(f.hosts()) == 5 })

	t.Log("A courier with no Secret, or with an outdated one, changes nothing.")
	backUp("late")
	f.run("kubectl scale deploy/shop-courier --replicas 0 && kubectl wait --for delete pod -l app.kubernetes.io/component=courier --timeout 2m")
	stores := f.processes("cellmend store")
	f.run("kubectl delete secret shop-fleet && kubectl scale deploy/shop-courier --replicas 1")
	awaitLog("shop-fleet is missing")
	restore("early")
	awaitLog("restore a later copy")
	l.awaitWrites()
	if now := f.processes("cellmend store"); !slices.Equal(now, stores) || f.secret("shop-client", "password") != f.password {
		t.Errorf("the password has changed, or the stores' members, from %v to %v", stores, now)
	}
	restore("late")
	f.run("kubectl rollout status deploy/shop-courier --timeout 3m")
	l.finish()
}

func TestTheBudgetHoldsANodeThatIsNeeded(t *testing.T) {
	f := newCluster(t).install("postgres", "nodes.returnAfter=15s")
	l := f.startLoad(f.service())
	drained := func() (cells string) {
		for _, hold := range f.overview().GetHolds() {
			cells += hold.GetScope()[:1]
		}
		return cells
	}
	evict := func(node int) error {
		_, err := f.try(`echo '{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "shop-anchor-node%d"}}' |
			kubectl create --raw /api/v1/namespaces/default/pods/shop-anchor-node%[1]d/eviction -f -`, node)
		return err
	}

	t.Log("An eviction with no cordon is refused, becomes a drain, and then succeeds. The node is taken back later.")
	if evict(1) == nil {
		t.Fatal("a node that was not drained was let go")
	}
	f.await("the eviction", func() bool { return evict(1) == nil })
	for _, shard := range shards {
		if primary, _ := f.members(shard); nodeOf(primary) == 1 || drained() != "a" {
			t.Fatalf("the node was let go with the primary %s, and drains in %q", primary.GetId(), drained())
		}
	}
	f.await("the drain's end", func() bool { return f.whole() && len(f.pods("anchor", "metadata.name")) == 3 })

	t.Log("A cordon becomes a drain, which gives way to a node that is being emptied.")
	f.run("kubectl cordon node1")
	f.await("the drain", func() bool { return drained() == "a" })
	f.run(drain, 2, patience)
	if cells := drained(); cells != "b" {
		t.Fatalf("the drains are in %q", cells)
	}

	t.Log("No other node may go until that one is back.")
	f.run("kubectl uncordon node1")
	f.cut(2)
	if out, err := f.try(drain, 3, 20*time.Second); err == nil || !strings.Contains(out, "disruption budget") {
		t.Fatalf("the budget did not hold a second node: %s", out)
	}
	f.boot(2)
	f.run("kubectl uncordon node2")
	f.run(drain, 3, patience)
	f.cut(3)
	l.finishWithNoError()
}

func testUpgrades(t *testing.T, values ...string) {
	f := newCluster(t).install("postgres", values...)
	l, began := f.startLoad(f.service()), time.Now()
	l.addClientsOnNodes()
	first, next := f.pods("courier", "spec.containers[0].image")[0], "localhost/cellmend:next"
	f.run("make image IMAGE=%s", next)
	const replica, host, supervisor = "cellmend-postgres replica", "cellmend host --config", "tini -- cellmend-kube supervise host"
	kept := func(before []int, text string) int {
		now := f.processes(text)
		return len(slices.DeleteFunc(slices.Clone(before), func(pid int) bool { return !slices.Contains(now, pid) }))
	}

	t.Log("New programs restart the hosts under their replicas, and then roll those, all in the same pods.")
	replicas, hosts, pods := f.processes(replica), f.processes(host), f.processes(supervisor)
	values = append(values, "image="+next)
	f.run("helm upgrade shop deploy/kubernetes/chart --reuse-values --set %s,databaseImage=%s", strings.Join(values, ","), first)
	// The roll follows the last host's restart at once, so the replicas are counted before that.
	f.await("two hosts' restarts", func() bool { return kept(hosts, host) <= 1 })
	if n := kept(replicas, replica); n != 3*len(shards) {
		t.Errorf("only %d replicas outlived their hosts", n)
	}
	f.run("kubectl rollout status deploy/shop-courier --timeout 5m")
	if old, same := kept(replicas, replica)+kept(hosts, host), kept(pods, supervisor); old != 0 || same != 3 {
		t.Errorf("%d replicas and hosts are old, and %d pods have stayed", old, same)
	}

	t.Log("A new database server replaces each pod, and a new fleet file is applied.")
	f.helm("upgrade", len(shards)+1, values...)
	if same, total := kept(pods, supervisor), f.overview().GetCounts().GetTotal(); same != 0 || int(total) != len(shards)+1 {
		t.Errorf("%d pods have stayed, and there are %d shards", same, total)
	}
	if f.secret("shop-client", "password") != f.password {
		t.Error("the password has changed")
	}
	if out, err := f.try("helm upgrade shop deploy/kubernetes/chart --reuse-values --set nodes.dataDir=/elsewhere"); err == nil || !strings.Contains(out, "can't be changed") {
		t.Errorf("the data's folder was changed: %s", out)
	}
	f.await("health", f.whole)
	t.Log("the longest pause was", l.longestPause(began))
	l.finishWithNoError()
}

func TestAChartUpgradeOfOrdinaryPods(t *testing.T) { testUpgrades(t) }

func TestAChartUpgradeOfStaticPods(t *testing.T) {
	testUpgrades(t, "nodes.staticPodDir=/var/lib/static-pods")
}

func TestAFailedUpgradeStopsAtOneNodeAndIsRolledBack(t *testing.T) {
	f := newCluster(t).install("postgres", "imagePullPolicy=Never")
	l := f.startLoad(f.service())
	f.run("helm upgrade shop deploy/kubernetes/chart --reuse-values --set databaseImage=localhost/missing:1")
	running := func() int { return len(f.processes("tini -- cellmend-kube supervise host")) }
	f.await("the first pod's end", func() bool { return running() == 2 })
	// This outlasts the time after which the courier takes a node for broken.
	for began := time.Now(); time.Since(began) < 45*time.Second; time.Sleep(time.Second) {
		if running() != 2 {
			t.Fatal("the upgrade went on")
		}
	}
	f.run("helm rollback shop --wait --timeout 5m")
	f.await("health", f.whole)
	l.finishWithNoError()
}
