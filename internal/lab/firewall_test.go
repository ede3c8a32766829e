package lab

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"cellmend/internal/config"
)

// TestTheFilterDropsOnlyWhatItIsToldTo runs itself again, on a network of its own.
func TestTheFilterDropsOnlyWhatItIsToldTo(t *testing.T) {
	if !inNamespace() {
		var output bytes.Buffer
		cmd := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$")
		cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = &output, &output, &syscall.SysProcAttr{}
		if err := startInNamespace(cmd); err != nil {
			t.Skip(err)
		}
		if err := cmd.Wait(); err != nil {
			t.Fatalf("%v\n%s", err, &output)
		}
		return
	}
	f := firewall{prefix: "test"}
	if err := errors.Join(raiseLoopback(), f.check()); err != nil {
		t.Skip(err)
	}
	for i, test := range []struct {
		name                 string
		which                packets
		connects, small, big bool
	}{
		{"a blocked port", packets{}, false, false, false},
		{"no new connections", packets{opening: true}, false, true, true},
		{"no large packets", packets{percent: 100, largerThan: 1400}, true, true, false},
		{"a thin link", packets{beyond: 10_000}, true, true, false},
		{"a wide link", packets{beyond: 100_000_000}, true, true, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			const patience = 500 * time.Millisecond
			t.Parallel()
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			must(t, err)
			defer listener.Close()
			addr := listener.Addr().String()
			sender, err := net.Dial("tcp", addr)
			must(t, err)
			defer sender.Close()
			receiver, err := listener.Accept()
			must(t, err)
			defer receiver.Close()

			port := config.PortRange{First: portOf(addr), Last: portOf(addr)}
			commit, err := f.prepare(uint64(i), [][]flow{{{to: end{[]string{"127.0.0.1"}, port}}}}, test.which)
			must(t, err)
			must(t, commit())
			carries := func(size int) bool {
				go sender.Write(make([]byte, size)) //nolint:errcheck // what arrives is the test
				must(t, receiver.SetDeadline(time.Now().Add(patience)))
				_, err := io.ReadFull(receiver, make([]byte, size))
				return err == nil
			}
			fresh, err := net.DialTimeout("tcp", addr, patience)
			if err == nil {
				defer fresh.Close()
			}
			if small, big := carries(100), carries(256<<10); (err == nil) != test.connects || small != test.small || big != test.big {
				t.Errorf("a new connection gives %v; 100 bytes arrive: %t; 256 KiB arrive: %t", err, small, big)
			}
		})
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
