// Command transport compares the product's frames with gRPC, as a stream and as
// single calls, between two processes on loopback with the same mutual TLS.
//
//	experiments/run transport
//	experiments/run transport faults    # needs nft and user namespaces
package main

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"cellmend/api"
	"cellmend/internal/pki"
	"cellmend/internal/sched"
	"cellmend/internal/transport"
	"cellmend/internal/transport/mtls"
)

const (
	runTime = 3 * time.Second
	// peers is about how many connections a primary serves.
	peers = 6
)

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func main() {
	if len(os.Args) == 4 { // this program, started by itself
		creds := must(pki.Load(os.Args[3], "bench", "h"))
		map[string]func(string, *pki.Credentials){"serve": serve, "call": call, "faults": faults}[os.Args[1]](os.Args[2], creds)
		return
	}
	dir := must(os.MkdirTemp("", "transport"))
	defer os.RemoveAll(dir)
	check(must(pki.OpenAuthority(dir, "bench")).Issue(pki.Subject{Peer: transport.Peer{Name: "h", Role: transport.RoleHost}}))
	if len(os.Args) == 2 {
		inside := exec.Command("unshare", "--map-root-user", "--net", os.Args[0], "faults", "frames", dir)
		inside.Stdout, inside.Stderr = os.Stdout, os.Stderr
		check(inside.Run())
		return
	}
	fmt.Println("design       load            calls/s  p50 us  p99 us  CPU us/call  server MB")
	for _, design := range []string{"frames", "grpc-stream", "grpc-unary"} {
		caller := exec.Command(os.Args[0], "call", design, dir)
		caller.Env, caller.Stdout, caller.Stderr = append([]string{"GOMAXPROCS=2"}, os.Environ()...), os.Stdout, os.Stderr
		check(caller.Run())
	}
}

// usage is this process's CPU time and private memory.
func usage() (cpu time.Duration, kilobytes int) {
	var used syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &used))
	private := regexp.MustCompile(`RssAnon:\s*(\d+)`).FindSubmatch(must(os.ReadFile("/proc/self/status")))
	return time.Duration(used.Utime.Nano() + used.Stime.Nano()), must(strconv.Atoi(string(private[1])))
}

// serve prints its address, and then its usage for each line of input.
func serve(design string, creds *pki.Credentials) {
	turns, mux := sched.NewReal(), new(transport.Mux)
	transport.Handle(mux, func(_ transport.Peer, c *api.Chunk) (*api.Chunk, error) { return c, nil }, transport.RoleHost)
	transport.Handle(mux, func(transport.Peer, *api.StatusRequest) (*api.Status, error) {
		turns.Sleep(sched.Forever)
		return nil, nil
	}, transport.RoleHost)
	if design == "frames" {
		server := must(mtls.Listen("127.0.0.1:0", creds))
		server.Add("echo", turns, mux)
		fmt.Println(server.Addr())
	} else {
		fmt.Println(serveGRPC(creds, turns, mux))
	}
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		cpu, kilobytes := usage()
		fmt.Println(int64(cpu), kilobytes)
	}
}

func connect(design string, creds *pki.Credentials, addr string) transport.Network {
	switch design {
	case "frames":
		return mtls.NewDialer(creds, mtls.Options{})
	case "grpc-stream":
		return newStreamed(dialGRPC(creds, addr))
	}
	return unary{dialGRPC(creds, addr)}
}

func call(design string, creds *pki.Credentials) {
	server := exec.Command(os.Args[0], "serve", design, os.Args[3])
	ask, answers := must(server.StdinPipe()), bufio.NewReader(must(server.StdoutPipe()))
	check(server.Start())
	defer ask.Close()
	to := transport.Endpoint{Name: "echo", Host: "h", Addr: strings.TrimSpace(must(answers.ReadString('\n')))}
	both := func() (cpu time.Duration, kilobytes int) {
		must(fmt.Fprintln(ask))
		must(fmt.Fscanln(answers, &cpu, &kilobytes))
		own, _ := usage()
		return cpu + own, kilobytes
	}
	request := &api.Chunk{After: 1 << 20, Data: make([]byte, 200)}
	var network transport.Network
	for range peers {
		network = connect(design, creds, to.Addr)
		check(network.Call(to, request, new(api.Chunk), time.Minute))
	}
	for _, load := range []struct {
		name    string
		callers int
		pause   time.Duration
	}{{"paced", 1, 8 * time.Millisecond}, {"back to back", 1, 0}, {"64 in flight", 64, 0}} {
		before, _ := both()
		times := drive(load.callers, load.pause, func() { check(network.Call(to, request, new(api.Chunk), time.Minute)) })
		after, kilobytes := both()
		n := len(times)
		fmt.Printf("%-12s %-14s %8.0f %7d %7d %12.1f %10.1f\n", design, load.name, float64(n)/runTime.Seconds(),
			times[n/2].Microseconds(), times[n*99/100].Microseconds(), float64(after-before)/1e3/float64(n), float64(kilobytes)/1e3)
	}
}

// drive returns the sorted time of every call.
func drive(callers int, pause time.Duration, call func()) []time.Duration {
	var running sync.WaitGroup
	times, end := make([][]time.Duration, callers), time.Now().Add(runTime)
	for i := range times {
		running.Go(func() {
			for began := time.Now(); began.Before(end); began = time.Now() {
				call()
				times[i] = append(times[i], time.Since(began))
				time.Sleep(pause)
			}
		})
	}
	running.Wait()
	return slices.Sorted(slices.Values(slices.Concat(times...)))
}
