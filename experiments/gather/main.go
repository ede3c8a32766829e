// Command gather compares two ways for agents to learn replicas' status: a long
// poll at each replica, as in the product, and a long poll at each host, whose
// gatherer polls its own replicas and answers in batches.
//
//	make build && experiments/run gather -programs bin
//
// It starts a lab and kills its agents, so that nothing repairs the settings that
// it changes. Watchers, which only listen, take their places. Each watcher and
// gatherer is a process, on the product's scheduler and transport.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/redis/go-redis/v9"

	"cellmend/internal/lab"
)

// The designs. With no watcher at all, what is left is the replicas' own cost.
const unwatched, direct, byHost = "unwatched", "direct", "gathered"

const (
	cells, watchersOfEach = 3, 2
	patience              = 30 * time.Second
)

func main() {
	programs := flag.String("programs", "bin", "the directory of cellmend and simdb")
	shards := flag.Int("shards", 50, "shards of three replicas; a host gets 50 replicas")
	runs := flag.Int("runs", 3, "runs of each design, taken in turn")
	isPart := flag.Bool("part", false, "be a watcher or gatherer, as standard input says; the experiment starts these")
	flag.Parse()
	var err error
	if *isPart {
		err = runPart()
	} else {
		err = run(*programs, *shards, *runs)
	}
	if err != nil {
		log.Fatal(err)
	}
}

// bench is a lab with no agents.
type bench struct {
	lab                     *lab.Lab
	agents, hosts, replicas []lab.Process
	followers               []*follower
}

// follower is a replica whose setting is changed, over a connection that stays open.
type follower struct {
	lab.Process
	client   *redis.Client
	readOnly bool
	setAt    time.Time
}

func (f *follower) flip(ctx context.Context) error {
	f.readOnly, f.setAt = !f.readOnly, time.Now()
	return f.client.ConfigSet(ctx, "read-only", map[bool]string{true: "yes", false: "no"}[f.readOnly]).Err()
}

func run(programs string, shards, runs int) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	topology, err := lab.Uniform(cells, shards, cells*shards)
	if err != nil {
		return err
	}
	for i := range topology.Cells {
		topology.Cells[i].Agents, topology.Cells[i].StoreMembers, topology.Cells[i].Hosts = watchersOfEach, 1, (shards+49)/50
	}
	dir, err := os.MkdirTemp("", "gather")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	b := new(bench)
	if b.lab, err = lab.Up(ctx, lab.Options{Dir: dir, Topology: topology, Programs: programs}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, b.lab.Down()) }()
	if err := b.prepare(ctx); err != nil {
		return err
	}
	fmt.Printf("%d replicas, %d hosts, %d watchers\n", len(b.replicas), len(b.hosts), len(b.agents))
	for range runs {
		for _, design := range []string{unwatched, direct, byHost} {
			if err := b.measure(ctx, design); err != nil {
				return err
			}
		}
	}
	return nil
}

func (b *bench) prepare(ctx context.Context) error {
	var errs []error
	list := func(selector string) []lab.Process {
		processes, err := b.lab.Processes(ctx, selector)
		errs = append(errs, err)
		return processes
	}
	b.agents, b.hosts, b.replicas = list("agent"), list("host"), list("replica")
	_, err := b.lab.Inject(ctx, lab.Fault{Action: lab.Kill, Targets: []string{"agent"}})
	for _, p := range list("fleet/follower") {
		client := redis.NewClient(&redis.Options{Addr: p.Addr, Password: b.lab.Password(), ReadTimeout: patience})
		b.followers, errs = append(b.followers, &follower{Process: p, client: client, readOnly: true}), append(errs, client.Ping(ctx).Err())
	}
	return errors.Join(append(errs, err)...)
}
