package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"cellmend/internal/cpu"
	"cellmend/internal/sched"
)

// order is a host's request to a node. A node of one release may be given it by a host of the next, so fields may only be added.
type order struct {
	// Key is the content of the node's key file. Landlock keeps a server from that file, but not from the socket.
	Key string `json:"key"`
	// Launch is the replica's launch file, and Began is its Seat's, so that a late order can't reach a later run.
	Launch string        `json:"launch"`
	Began  time.Duration `json:"began"`
	Kill   bool          `json:"kill,omitempty"`
	// Guards is the most replicas that the host will put in the node, or 0 if it does not say.
	Guards int `json:"guards,omitempty"`
}

// reply is sent once as a greeting, and once for the order.
type reply struct {
	Error string `json:"error,omitempty"`
}

const maxOrderBytes = 16 << 10

// ErrAbsent means that a node has ended, is stopped, or did not answer in time.
var ErrAbsent = errors.New("the node does not answer")

// greetingTimeout is how long a node may take to accept a connection, before its host turns to another.
const greetingTimeout, stoppedLook = 2 * time.Second, 100 * time.Millisecond

// Start has the Seat's node run a replica, and returns once that holds its lock. If it gives up first, so does the node.
func (s Seat) Start(launchFile string, guards int, timeout time.Duration) error {
	return s.send(order{Launch: launchFile, Began: s.Began, Guards: guards}, timeout)
}

// Kill has the Seat's node end the run. It returns as that begins, and the replica's lock shows when it is done.
func (s Seat) Kill(launchFile string) error {
	return s.send(order{Launch: launchFile, Began: s.Began, Kill: true}, greetingTimeout)
}

func (s Seat) send(o order, timeout time.Duration) error {
	conn, err := s.Node.dial()
	if err != nil {
		return fmt.Errorf("%w: %w", ErrAbsent, err)
	}
	defer conn.Close()
	sending, sent := context.WithCancel(context.Background())
	defer sent()
	go func() { // A node that a signal has stopped is not waited for.
		for sched.Rest(sending, stoppedLook) {
			if cpu.State(s.PID) == "T" {
				conn.Close()
			}
		}
	}()
	var answer reply
	replies := json.NewDecoder(conn)
	key, err := os.ReadFile(s.Node.keyFile())
	if err = errors.Join(err, conn.SetDeadline(time.Now().Add(greetingTimeout)), replies.Decode(&answer)); err != nil {
		return fmt.Errorf("%w: %w", ErrAbsent, err)
	}
	o.Key = string(key)
	if err := errors.Join(conn.SetDeadline(time.Now().Add(timeout)), json.NewEncoder(conn).Encode(o), replies.Decode(&answer)); err != nil {
		return fmt.Errorf("%w: %w", ErrAbsent, err)
	}
	if answer.Error != "" {
		return errors.New(answer.Error)
	}
	return nil
}

// Holder returns the process that listens for the node's orders, or 0.
func (p Path) Holder() (pid int) {
	conn, err := p.dial()
	if err != nil {
		return 0
	}
	defer conn.Close()
	if raw, err := conn.(*net.UnixConn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // It is open.
			if peer, err := syscall.GetsockoptUcred(int(fd), syscall.SOL_SOCKET, syscall.SO_PEERCRED); err == nil {
				pid = int(peer.Pid)
			}
		})
	}
	return pid
}

func (p Path) refuses() bool {
	conn, err := p.dial()
	if err == nil {
		_ = conn.Close() // Nothing was written.
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}

func (p Path) dial() (conn net.Conn, err error) {
	err = p.withSocket(func(name string) (err error) {
		conn, err = net.DialTimeout("unix", name, greetingTimeout)
		return err
	})
	return conn, err
}

// withSocket gives the socket a name that stays within the kernel's 107 bytes.
func (p Path) withSocket(use func(name string) error) error {
	dir, err := os.Open(filepath.Dir(p.socket()))
	if err != nil {
		return err
	}
	defer dir.Close()
	return use(fmt.Sprintf("/proc/self/fd/%d/%s", dir.Fd(), filepath.Base(p.socket())))
}
