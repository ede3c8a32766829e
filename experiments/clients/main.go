// Command clients times the Go client and the gateway on a lab of real processes.
//
//	make build && experiments/run clients -dir /dev/shm/clients
//
// It prints a Markdown table. Every answer to the Go client and to go-redis is
// checked; redis-benchmark, which must be installed, fails on an error.
package main

import (
	"context"
	"encoding/csv"
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/redis/go-redis/v9"

	"cellmend/client"
	"cellmend/internal/lab"
)

// shape is how many callers each send how many commands at a time, with values of what size.
type shape struct{ callers, depth, bytes int }

func shapes() []shape {
	return []shape{{1, 1, 16}, {50, 1, 16}, {1, 1000, 16}, {8, 100, 16}, {8, 100, 3000}, {8, 10, 70_000}, {1, 1, 1 << 20}, {4, 10, 1 << 20}}
}

func main() {
	dir := flag.String("dir", "", "the lab's `directory`")
	programs := flag.String("programs", "bin", "the `directory` of cellmend and simdb")
	length := flag.Duration("for", time.Second, "how long each run lasts")
	runs := flag.Int("runs", 3, "the runs of each case")
	flag.Parse()
	if log.SetFlags(0); *length <= 0 || *runs < 1 {
		log.Fatal("-for and -runs must be above zero")
	}
	if err := run(lab.Options{Dir: *dir, Programs: *programs}, *length, *runs); err != nil {
		log.Fatal(err)
	}
}

func run(options lab.Options, length time.Duration, runs int) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if options.Topology, err = lab.Uniform(4, 12, 40); err != nil {
		return err
	}
	l, err := lab.Up(ctx, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, l.Down()) }()
	gateways, gatewaysErr := l.Processes(ctx, "a/gateway")
	clientOptions, optionsErr := client.LoadOptions(l.ConfigPath(), "a")
	if err := errors.Join(gatewaysErr, optionsErr); err != nil {
		return err
	}
	direct, err := client.New(ctx, clientOptions)
	if err != nil {
		return err
	}
	defer direct.Close()
	gateway := redis.NewClient(&redis.Options{Addr: gateways[0].Addr, Password: l.Password(), MaxRetries: -1, ReadTimeout: 15 * time.Second, PoolSize: 64})
	defer gateway.Close()

	fmt.Println("| Callers | Pipeline | Value | Go client | go-redis | `redis-benchmark` |\n| --- | --- | --- | --- | --- | --- |")
	for _, s := range shapes() {
		fmt.Printf("| %d | %s | %s |", s.callers, humanize.Comma(int64(s.depth)), humanize.IBytes(uint64(s.bytes)))
		var usual float64
		for _, measure := range []func() (float64, error){
			func() (float64, error) { return s.drive(ctx, viaClient(direct), length) },
			func() (float64, error) { return s.drive(ctx, viaGateway(gateway), length) },
			func() (float64, error) { return s.benchmark(ctx, gateway.Options(), int(usual*length.Seconds())) },
		} {
			rates := make([]float64, runs)
			for i := range rates {
				if rates[i], err = measure(); err != nil {
					return err
				}
			}
			slices.Sort(rates)
			usual = rates[runs/2]
			fmt.Printf(" %s (%s to %s) |", rounded(usual), rounded(rates[0]), rounded(rates[runs-1]))
		}
		fmt.Println()
	}
	return nil
}

func rounded(rate float64) string {
	rate, _ = strconv.ParseFloat(strconv.FormatFloat(rate, 'g', 2, 64), 64) // it was just formatted
	return humanize.Commaf(rate)
}

// benchmark returns redis-benchmark's rate over some SETs and then as many GETs, of keys that it draws evenly.
func (s shape) benchmark(ctx context.Context, gateway *redis.Options, commands int) (float64, error) {
	host, port, err := net.SplitHostPort(gateway.Addr)
	if err != nil {
		return 0, err
	}
	cmd := exec.CommandContext(ctx, "redis-benchmark", strings.Fields(fmt.Sprintf("-h %s -p %s -a %s --csv -t set,get -c %d -P %d -d %d -r %d -n %d",
		host, port, gateway.Password, s.callers, s.depth, s.bytes, s.callers*s.keys(), max(commands/2, s.callers*s.depth)))...)
	out, err := cmd.Output()
	if err != nil {
		return 0, fmt.Errorf("redis-benchmark: %w", err)
	}
	rows, err := csv.NewReader(strings.NewReader(string(out))).ReadAll()
	if err != nil || len(rows) != 3 {
		return 0, fmt.Errorf("redis-benchmark printed %q", out)
	}
	sets, setsErr := strconv.ParseFloat(rows[1][1], 64)
	gets, getsErr := strconv.ParseFloat(rows[2][1], 64)
	return 2 / (1/sets + 1/gets), errors.Join(setsErr, getsErr)
}
