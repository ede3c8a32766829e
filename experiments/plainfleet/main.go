// Plainfleet runs one machine's share of a fleet of plain PostgreSQL servers, with quorum commit, TLS and no controller, under the
// drills' kind of load. It also breaks standbys' sources and mends them at once, which is the floor of a repair on that fleet.
// It reads no write back, so it measures speed and proves nothing.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"strings"
	"time"

	"cellmend/internal/cpu"
)

const help = `Run these as root, with the same flags on every machine but for -machine:

  plainfleet -dir DIR up                                  start this machine's servers
  setsid -w plainfleet -dir DIR -start-at T load >steps   offer the load, and print a line of JSON for each step
  plainfleet -dir DIR down                                stop the servers

and then, on any machine:

  cat */steps | plainfleet sum                            print the whole fleet's table

`

func main() {
	var f fleet
	var l load
	names := flag.String("machines", "127.0.0.1", "the machines' addresses, in order")
	flag.IntVar(&f.me, "machine", 0, "this machine's index")
	flag.IntVar(&f.shards, "shards", 4, "shards in the fleet")
	flag.StringVar(&f.dir, "dir", "/var/tmp/plainfleet", "where the servers' data goes")
	flag.StringVar(&f.programs, "bin", "/usr/lib/postgresql/15/bin", "PostgreSQL's programs")
	flag.StringVar(&l.rates, "rates", "100", "the fleet's writes a second, in steps with commas between")
	flag.DurationVar(&l.step, "step", 20*time.Second, "a step's length")
	flag.Float64Var(&l.faults, "faults", 200, "the fleet's wrong settings a second, in the second half of each step")
	startAt := flag.Int64("start-at", time.Now().Unix()+5, "when the load starts, in Unix seconds")
	flag.Usage = func() {
		fmt.Fprint(os.Stderr, help)
		flag.PrintDefaults()
	}
	flag.Parse()
	f.machines, l.start = strings.Split(*names, ","), time.Unix(*startAt, 0)
	var err error
	switch flag.Arg(0) {
	case "up":
		err = f.up()
	case "load":
		cpu.GoFirst() // as a drill's clients do
		err = l.offer(context.Background(), f)
	case "down":
		err = f.down()
	case "sum":
		err = sum(os.Stdin, os.Stdout)
	default:
		err = errors.New("give up, load, down or sum; -h explains them")
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "plainfleet:", err)
		os.Exit(1)
	}
}
