package main

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"cellmend/api"
	"cellmend/internal/pki"
	"cellmend/internal/transport"
	"cellmend/internal/transport/mtls"
)

// faults measures how soon the frames notice a death, and a healed partition.
// It runs in a network namespace of its own.
func faults(_ string, creds *pki.Credentials) {
	check(exec.Command("ip", "link", "set", "lo", "up").Run())
	dialer := mtls.NewDialer(creds, mtls.Options{})
	var dials, deaths []time.Duration
	const kills = 300
	for range kills {
		server, to := startServer()
		began := time.Now()
		check(dialer.Call(to, &api.Chunk{}, new(api.Chunk), time.Minute))
		dials = append(dials, time.Since(began))
		result := make(chan error)
		go func() { result <- dialer.Call(to, &api.StatusRequest{}, new(api.Status), time.Minute) }()
		time.Sleep(5 * time.Millisecond)
		began = time.Now()
		check(server.Process.Kill())
		if errors.Is(<-result, transport.ErrDown) {
			deaths = append(deaths, time.Since(began))
		}
		_ = server.Wait() // it was killed
	}
	report("first call, with its handshake", dials)
	report(fmt.Sprintf("ErrDown, of %d kills", kills), deaths)

	server, to := startServer()
	defer runtime.KeepAlive(server) // it ends when its input is closed
	var heals []time.Duration
	for _, seconds := range []float64{0.5, 1.3, 2.1, 3.6, 4.5, 7, 14} {
		check(dialer.Call(to, &api.Chunk{}, new(api.Chunk), time.Minute))
		nft("add table ip cut; add chain ip cut in { type filter hook input priority 0; policy drop; }")
		healed := make(chan time.Time, 1)
		time.AfterFunc(time.Duration(seconds*float64(time.Second)), func() { healed <- time.Now(); nft("delete table ip cut") })
		for answered := false; !answered; {
			answered = dialer.Call(to, &api.Chunk{}, new(api.Chunk), 950*time.Millisecond) == nil
		}
		heals = append(heals, time.Since(<-healed))
	}
	report("first answer after a partition", heals)
}

func startServer() (*exec.Cmd, transport.Endpoint) {
	server := exec.Command(os.Args[0], "serve", "frames", os.Args[3])
	server.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(server.StdinPipe())
	output := bufio.NewReader(must(server.StdoutPipe()))
	check(server.Start())
	return server, transport.Endpoint{Name: "echo", Host: "h", Addr: strings.TrimSpace(must(output.ReadString('\n')))}
}

func nft(rules string) { check(exec.Command("nft", rules).Run()) }

func report(what string, times []time.Duration) {
	slices.Sort(times)
	fmt.Printf("%-32s n=%-4d p50 %v  max %v\n", what, len(times), times[len(times)/2].Round(10*time.Microsecond), times[len(times)-1].Round(10*time.Microsecond))
}
