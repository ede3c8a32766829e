// Package courier carries news between the Kubernetes API and a fleet. It founds the fleet, gives each node what it needs, turns
// cordons and evictions into drains, and takes an upgrade through the nodes.
//
// It does only what an operator would do with the cellmend command. Agents decide every repair and failover, and go on without it.
package courier

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/tools/leaderelection"
	"k8s.io/client-go/tools/leaderelection/resourcelock"
	"sigs.k8s.io/yaml"

	"cellmend/deploy/kubernetes/complaint"
	"cellmend/internal/sched"
)

const lookEvery = time.Second

// Settings are what the chart tells the courier.
type Settings struct {
	// Name begins the names of the release's objects, and is the fleet's.
	Name      string `json:"name"`
	Namespace string `json:"namespace"`
	// Engine is postgres or mysql, and Aliases are the gateways' names.
	Engine  string   `json:"engine"`
	Aliases []string `json:"aliases"`
	// Image has the programs, and Revision is that of the template of the nodes' pods.
	Image    string `json:"image"`
	Revision string `json:"revision"`
	// Nodes have every label of NodeSelector, and ZoneLabel names their cell.
	NodeSelector map[string]string `json:"nodeSelector"`
	ZoneLabel    string            `json:"zoneLabel"`
	// ForgetAfter is how long a Node's object must have been gone, and ReturnAfter how long an eviction is remembered.
	ForgetAfter metav1.Duration `json:"forgetAfter"`
	ReturnAfter metav1.Duration `json:"returnAfter"`
	// FleetFile is the text that `cellmend apply` gets.
	FleetFile string `json:"fleetFile"`
	// Anchor is the template of the anchors.
	Anchor corev1.PodTemplateSpec `json:"anchor"`
}

// LoadSettings reads the chart's file.
func LoadSettings(path string) (s Settings, err error) {
	text, err := os.ReadFile(path)
	if err == nil {
		err = yaml.UnmarshalStrict(text, &s)
	}
	return s, err
}

// Courier serves one release of the chart.
type Courier struct {
	Settings
	API kubernetes.Interface
	// Home is a folder in memory, for the fleet's secrets.
	Home string

	evictions evictions
	// ready is set once the fleet is as the chart has it.
	ready atomic.Bool
}

func (c *Courier) dir() string        { return filepath.Join(c.Home, "fleet") }
func (c *Courier) configPath() string { return filepath.Join(c.dir(), "cellmend.yaml") }
func (c *Courier) bundles() string    { return filepath.Join(c.Home, "bundles") }

// Ready reports whether the fleet file has been applied and every node upgraded.
func (c *Courier) Ready() bool { return c.ready.Load() }

// Run works whenever it holds the release's lease, until ctx ends. The lease keeps out a courier on a node that is cut off.
func (c *Courier) Run(ctx context.Context, identity string) {
	var said complaint.Last
	for ok := true; ok; ok = sched.Rest(ctx, lookEvery) {
		said.Log("the courier starts again", c.lead(ctx, identity))
	}
}

func (c *Courier) lead(ctx context.Context, identity string) error {
	elected := make(chan context.Context, 1)
	elector, err := leaderelection.NewLeaderElector(leaderelection.LeaderElectionConfig{
		Lock: &resourcelock.LeaseLock{
			LeaseMeta: metav1.ObjectMeta{Name: c.Name + "-courier", Namespace: c.Namespace},
			Client:    c.API.CoordinationV1(), LockConfig: resourcelock.ResourceLockConfig{Identity: identity},
		},
		LeaseDuration: 15 * time.Second, RenewDeadline: 10 * time.Second, RetryPeriod: 2 * time.Second, ReleaseOnCancel: true,
		Callbacks: leaderelection.LeaderCallbacks{OnStartedLeading: func(term context.Context) { elected <- term }, OnStoppedLeading: func() {}},
	})
	if err != nil {
		return err
	}
	// The lease is given up only after the work has ended.
	electing, resign := context.WithCancel(context.WithoutCancel(ctx))
	var election sync.WaitGroup
	defer election.Wait()
	defer resign()
	election.Go(func() { elector.Run(electing) })
	select {
	case <-ctx.Done():
		return nil
	case term := <-elected:
		work, end := context.WithCancel(term)
		defer end()
		defer context.AfterFunc(ctx, end)()
		return c.work(work)
	}
}

// shift is the courier's work under one lease. All that a later shift needs is in the API or in the fleet.
type shift struct {
	*Courier
	cluster *cluster
	vault   *vault
	orders  orders
	said    complaint.Last

	// missing has the time since which each enrolled node's object has been gone.
	missing map[string]time.Time
	// hostless has the time since which each node that is up has had no running host.
	hostless map[string]time.Time
	// provisioned is when `cellmend init` last ran, stirred when the courier last changed anything, and restarted when it told a part to restart.
	provisioned, stirred, restarted time.Time
	// written has the digest of each Secret as this shift wrote it.
	written map[string]string

	// The long jobs have a goroutine of their own, which shares only these.
	latest atomic.Pointer[view]
	done   atomic.Pointer[jobsDone]
}

func (c *Courier) work(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	ctx, end := context.WithCancel(ctx)
	s := &shift{Courier: c, missing: map[string]time.Time{}, written: map[string]string{}}
	s.cluster = newCluster(c.API, c.Settings)
	defer s.cluster.shutDown()
	defer end()
	err := s.cluster.start(ctx)
	if err == nil {
		s.vault, err = openVault(ctx, c.API.CoreV1().Secrets(c.Namespace), c.Name+"-fleet", c.dir())
	}
	if err != nil {
		return err
	}
	s.done.Store(new(s.vault.Done))
	group.Go(func() error { s.runJobs(ctx); return nil })
	group.Go(func() error {
		for ok := true; ok; ok = sched.Rest(ctx, lookEvery) {
			err := s.pass(ctx)
			if errors.Is(err, errVaultChanged) {
				return err
			}
			s.said.Log("the courier is held up", err)
		}
		return nil
	})
	return group.Wait()
}

// pass takes the steps that are due. A step that fails is tried again in the next pass.
func (s *shift) pass(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	heard := askNodes(ctx, s.cluster.list())
	if err := errors.Join(s.vault.refresh(ctx), s.vault.check(heard)); err != nil {
		return err
	}
	if s.vault.Fleet == "" {
		if err := s.found(ctx, heard); err != nil {
			return fmt.Errorf("the fleet is not founded yet: %w", err)
		}
	}
	if err := s.arrange(ctx); err != nil {
		return err
	}
	// Nothing leaves the courier before it is in the vault, so that a crash can't leave a node with keys that the fleet has forgotten.
	s.vault.Done = *s.done.Load()
	if err := s.vault.save(ctx); err != nil {
		return err
	}
	v, closeOrders, err := s.look(ctx, heard)
	if err != nil {
		return err
	}
	defer closeOrders()
	s.latest.Store(v)
	s.noteBroken(v)
	s.said.Log("a node has no token yet", s.makeTokens(ctx, v))
	s.restartMember(v)
	if err := s.vault.save(ctx); err != nil {
		return err
	}
	s.said.Log("a Secret was not written", s.deliver(ctx, v))
	s.said.Log("the configuration is not published yet", s.publish(ctx))
	s.said.Log("the programs are not upgraded yet", s.upgradePrograms(ctx, v))
	s.steer(ctx, v)
	return nil
}
