package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const scale = "16"

// target is one way to a database.
type target struct{ name, addr, database, password string }

// costs loads the targets in turn, in random order, so that all meet the same noise, and gives each one's share of the plain server's rate in that round.
func (o options) costs(ctx context.Context, dir string, benches []*bench) (err error) {
	addr, stop, err := startPlain(ctx, dir)
	defer func() { err = errors.Join(err, stop()) }()
	if err != nil {
		return err
	}
	targets := []target{{"plain", addr, "postgres", plainPassword}}
	for _, b := range benches {
		primary, err := b.Processes(ctx, "s0001/primary")
		if err != nil {
			return err
		}
		build := filepath.Base(b.Programs())
		targets = append(targets, target{build + " port", primary[0].Addr, "postgres", b.Password()}, target{build + " gateway", b.addr, "s0001", b.Password()})
	}
	if o.hold {
		for _, t := range targets {
			fmt.Printf("%s: %s password=%s\n", t.name, conninfo(t.addr, t.database, "disable"), t.password)
		}
		<-ctx.Done()
		return nil
	}
	for load := range strings.SplitSeq(o.loads, ",") {
		if err := o.compare(ctx, load, targets); err != nil {
			return err
		}
	}
	return nil
}

func (o options) compare(ctx context.Context, load string, targets []target) error {
	rates, shares, micros := make([][]float64, len(targets)), make([][]float64, len(targets)), make([][]float64, len(targets))
	for round := range o.repeats {
		for _, i := range rand.Perm(len(targets)) {
			rate, cpu, err := o.measure(ctx, load, targets[i])
			if err != nil {
				return err
			}
			rates[i], micros[i] = append(rates[i], rate), append(micros[i], cpu)
		}
		for i := range targets {
			shares[i] = append(shares[i], rates[i][round]/rates[0][round])
		}
	}
	fmt.Printf("%s: a second, CPU µs each, share (range)\n", load)
	for i, t := range targets {
		fmt.Printf(" %s %.0f %.0f %.2f (%.2f-%.2f)\n", t.name, median(rates[i]), median(micros[i]), median(shares[i]), slices.Min(shares[i]), slices.Max(shares[i]))
	}
	return nil
}

// measure returns transactions a second, and the microseconds of processor that each took, the client's included.
func (o options) measure(ctx context.Context, load string, t target) (rate, micros float64, err error) {
	sslmode := "disable"
	flags, tls := strings.CutSuffix(load, " tls")
	if tls {
		sslmode = "require"
	}
	before, unread := busySeconds()
	out, err := pgbench(ctx, t.password, append(strings.Fields(flags), "-n", "-T", strconv.Itoa(o.seconds), conninfo(t.addr, t.database, sslmode))...)
	after, _ := busySeconds()
	match := regexp.MustCompile(`(?s)actually processed: (\d+).*tps = ([0-9.]+)`).FindSubmatch(out)
	if match == nil || err != nil || unread != nil {
		return 0, 0, errors.Join(err, unread, errors.New("pgbench gave no rate"))
	}
	var count float64
	_, err = fmt.Sscan(string(match[1])+" "+string(match[2]), &count, &rate)
	return rate, (after - before) * 1e6 / count, err
}

// busySeconds is the time so far for which the processors that this program may use have been at work.
func busySeconds() (total float64, err error) {
	var own unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err := errors.Join(err, unix.SchedGetaffinity(0, &own)); err != nil {
		return 0, err
	}
	stat, err := proc.Stat()
	for number, c := range stat.CPU {
		if own.IsSet(int(number)) {
			total += c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ
		}
	}
	return total, err
}
