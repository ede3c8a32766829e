package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

const (
	loadRuns    = 3
	warmSeconds = "1"
	loadSeconds = "2"
	scale       = "20"
)

// compareLoad starts the systems, and then loads each in turn, so that
// both see the same changes in the machine. Patroni is not on the write path, so
// its figure is that of plain synchronous replication, whatever its settings.
func compareLoad(ctx context.Context, o options) (table [][]string, err error) {
	names := o.loaded
	table = [][]string{append([]string{"tps in each run (median ms, cores)"}, names...)}
	err = with(ctx, names, o, func(clusters []cluster) error {
		for _, c := range clusters {
			if _, err := c.pgbench(ctx, "", "--initialize", "--scale", scale); err != nil {
				return err
			}
			if _, err := c.pgbench(ctx, "create table orders (id bigserial primary key, amount int);", "--no-vacuum", "--transactions", "1", "--file", "-"); err != nil {
				return err
			}
		}
		for _, l := range loads() {
			row, err := l.compare(ctx, clusters)
			if err != nil {
				return err
			}
			table = append(table, row)
		}
		return nil
	})
	return table, err
}

// load is a script, or none for pgbench's own.
type load struct {
	name, script string
	clients      int
}

func loads() []load {
	const (
		insert = "insert into orders (amount) values (1) returning id;"
		read   = "\\set a random_zipfian(1, 100000 * " + scale + ", 1.1)\nselect abalance from pgbench_accounts where aid = :a;"
	)
	return []load{
		{"insert returning a serial", insert, 1},
		{"tpcb-like", "", 16},
		{"one read", read, 16},
	}
}

func (l load) compare(ctx context.Context, clusters []cluster) (row []string, err error) {
	rates, cores := make([][]float64, len(clusters)), make([][]float64, len(clusters))
	for _, seconds := range append([]string{warmSeconds}, slices.Repeat([]string{loadSeconds}, loadRuns)...) {
		for i, c := range clusters {
			syscall.Sync() // or one system would pay for the other's writes
			began := time.Now()
			before, unread := busySeconds()
			tps, failed := l.rate(ctx, c, seconds)
			after, err := busySeconds()
			if err := errors.Join(unread, failed, err); err != nil {
				return nil, err
			}
			rates[i], cores[i] = append(rates[i], tps), append(cores[i], (after-before)/time.Since(began).Seconds())
		}
	}
	middle := func(runs []float64) float64 { return median(slices.Sorted(slices.Values(runs[1:])), loadRuns) }
	row = []string{fmt.Sprintf("%s, clients: %d", l.name, l.clients)}
	for i, tps := range rates {
		row = append(row, fmt.Sprintf("%.0f (%.2f, %.1f)", tps[1:], 1000*float64(l.clients)/middle(tps), middle(cores[i])))
	}
	return row, nil
}

// busySeconds is the whole machine's CPU time so far.
func busySeconds() (float64, error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	stat, err := fs.Stat()
	cpu := stat.CPUTotal
	return cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ, err
}

func (l load) rate(ctx context.Context, c cluster, seconds string) (float64, error) {
	args := []string{"--client", fmt.Sprint(l.clients), "--jobs", "4", "--no-vacuum", "--protocol", "prepared", "--time", seconds}
	if l.script != "" {
		args = append(args, "--file", "-")
	}
	output, err := c.pgbench(ctx, l.script, args...)
	if err != nil {
		return 0, err
	}
	found := regexp.MustCompile(`tps = (\d+)`).FindStringSubmatch(output)
	if found == nil {
		return 0, fmt.Errorf("pgbench gave no rate: %s", output)
	}
	return strconv.ParseFloat(found[1], 64)
}

func (c cluster) pgbench(ctx context.Context, script string, args ...string) (string, error) {
	host, port, err := net.SplitHostPort(c.addrs()[c.primary])
	if err != nil {
		return "", err
	}
	cmd := exec.CommandContext(ctx, "pgbench", append(args, "--host", host, "--port", port, "--username", "postgres", "postgres")...)
	cmd.Env, cmd.Stdin = append(os.Environ(), "PGPASSWORD="+c.password(), "PGSSLMODE=disable"), strings.NewReader(script)
	output, err := cmd.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("pgbench on %s: %w: %s", c.name, err, output)
	}
	return string(output), nil
}
