// Command longlink puts a long link between one loopback network and all other addresses, until it is stopped.
//
// It delays, limits and drops real packets, so TCP behaves as it would between regions, on a kernel with no netem.
// It changes the loopback device, so run it as root in a network namespace of its own:
//
//	unshare -n sh -c 'ip link set lo up mtu 1500; longlink -beyond 127.1.0.0/16 -round-trip 60ms -mbit 400 -loss 0.1'
package main

import (
	"cmp"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sys/unix"
)

type link struct {
	beyond     string
	roundTrip  time.Duration
	mbit, loss float64
}

func main() {
	var l link
	flag.StringVar(&l.beyond, "beyond", "", "the addresses at the far end, with their prefix length")
	flag.DurationVar(&l.roundTrip, "round-trip", 60*time.Millisecond, "the delay both ways together. A queue of the same length comes before the link")
	flag.Float64Var(&l.mbit, "mbit", 400, "megabits a second, each way")
	flag.Float64Var(&l.loss, "loss", 0, "the percentage of packets that are lost, each way")
	flag.Parse()
	failed := make(chan error)
	for _, end := range []string{"src", "dst"} {
		device, err := l.divert(end)
		if err != nil {
			log.Fatal(err)
		}
		go func() { failed <- l.carry(device) }()
	}
	fmt.Println("ready")
	log.Fatal(<-failed)
}

// diversion sends a direction's packets to a device, and takes them back from it.
const diversion = `set -e
ip link set "$0" up txqueuelen 20000
for setting in route_localnet accept_local; do echo 1 > "/proc/sys/net/ipv4/conf/$0/$setting"; done
tc qdisc replace dev lo clsact
tc filter add dev lo egress protocol ip u32 match ip "$1" "$2" action mirred egress redirect dev "$0"`

// divert returns the descriptor of a device that gets the packets which have a far address at one end.
func (l link) divert(end string) (int, error) {
	request, unnamed := unix.NewIfreq("far-" + end)
	device, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err = cmp.Or(unnamed, err); err != nil {
		return 0, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(device, unix.TUNSETIFF, request); err != nil {
		return 0, err
	}
	shell := exec.Command("sh", "-c", diversion, request.Name(), end, l.beyond)
	shell.Stderr = os.Stderr
	return device, shell.Run()
}

type packet struct {
	data []byte
	due  time.Time
}

// carry gives each of a device's packets back to it once it would have crossed.
func (l link) carry(device int) error {
	crossing := make(chan packet, 1<<18)
	defer close(crossing)
	go func() {
		for p := range crossing {
			time.Sleep(time.Until(p.due))
			_, _ = unix.Write(device, p.data) // that is one more loss
		}
	}()
	buffer, free := make([]byte, 1<<16), time.Now()
	for {
		n, err := unix.Read(device, buffer)
		if err != nil {
			return err
		}
		queued := max(time.Until(free), 0)
		if queued <= l.roundTrip && 100*rand.Float64() >= l.loss {
			if queued == 0 {
				free = time.Now()
			}
			free = free.Add(time.Duration(float64(8000*n) / l.mbit))
			crossing <- packet{append([]byte(nil), buffer[:n]...), free.Add(l.roundTrip / 2)}
		}
	}
}
