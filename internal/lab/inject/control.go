package inject

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"cellmend/internal/sched"
)

// Verb is what an Order asks for.
type Verb string

// The verbs. Freeze, Thaw, Hang and Crash are for a guard, which may have no process of its own to signal.
const (
	Reload Verb = "reload"
	Report Verb = "report"
	Freeze Verb = "freeze"
	Thaw   Verb = "thaw"
	Hang   Verb = "hang"
	Crash  Verb = "crash"
	Count  Verb = "count"
)

// Order is the lab's request to a process, or to one replica of a node.
type Order struct {
	Verb Verb `json:"verb"`
	// Target is the name of the socket again, which an earlier release needs.
	Target string `json:"target"`
	// Rule is the rule whose Outcome is wanted.
	Rule uint64 `json:"rule,omitempty"`
}

// Reply answers an Order.
type Reply struct {
	Error   string  `json:"error,omitempty"`
	Outcome Outcome `json:"outcome"`
	// Goroutines answers Count.
	Goroutines int `json:"goroutines,omitempty"`
}

const (
	// orderTimeout covers the delivery of the requests that a rule kept.
	orderTimeout  = 20 * time.Second
	countTimeout  = 500 * time.Millisecond
	maxOrderBytes = 4 << 10
)

// Control is a control directory, as the lab and its processes both see it.
type Control string

func (c Control) socket(process string) string { return filepath.Join(string(c), process+".sock") }
func (c Control) rules(target string) string   { return filepath.Join(string(c), target+".rules") }

// SetRules replaces a target's rules. A running one must then be sent Reload.
func (c Control) SetRules(target string, rules []Rule) error {
	data, err := json.Marshal(rules)
	if err != nil {
		return err
	}
	next := c.rules(target) + ".next"
	if err := os.WriteFile(next, data, 0o600); err != nil {
		return err
	}
	return os.Rename(next, c.rules(target))
}

// ErrDeaf means that a process does not listen for orders.
var ErrDeaf = errors.New("it takes no orders from the lab")

// Goroutines returns how many a process has, or 0 if it does not say so soon.
func (c Control) Goroutines(process string) int {
	reply, _ := c.send(process, Order{Verb: Count}, countTimeout) // it may have just been killed or frozen
	return reply.Goroutines
}

// Send gives a process an order, and waits for the reply.
func (c Control) Send(process string, order Order) (Reply, error) {
	return c.send(process, order, orderTimeout)
}

func (c Control) send(process string, order Order, timeout time.Duration) (Reply, error) {
	var reply Reply
	conn, err := c.post(process, order, timeout)
	if err != nil {
		return reply, err
	}
	defer conn.Close()
	if err := json.NewDecoder(conn).Decode(&reply); err != nil {
		return reply, fmt.Errorf("%s did not answer the lab: %w", process, err)
	}
	if reply.Error != "" {
		return reply, errors.New(reply.Error)
	}
	return reply, nil
}

// Post leaves an order for a frozen process to find when it is thawed.
func (c Control) Post(process string, order Order) error {
	conn, err := c.post(process, order, orderTimeout)
	if err != nil {
		return err
	}
	return conn.Close()
}

func (c Control) post(process string, order Order, timeout time.Duration) (net.Conn, error) {
	conn, err := net.DialTimeout("unix", c.socket(process), timeout)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", process, ErrDeaf)
	}
	if err := errors.Join(conn.SetDeadline(time.Now().Add(timeout)), json.NewEncoder(conn).Encode(order)); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

// server takes the lab's orders for one process, or for one run of a replica.
type server struct {
	listener net.Listener
	injector *Injector
	// guard is nil unless it is a replica's.
	guard *guard
}

// Listen has a process that obeys no rule answer the lab's questions. It does nothing outside a lab.
func Listen(process string) error {
	_, err := listen(process, nil)
	return err
}

// listen returns nil outside a lab.
func listen(name string, guard *guard) (*server, error) {
	control := Control(os.Getenv(Env))
	if control == "" {
		return nil, nil
	}
	_ = os.Remove(control.socket(name)) // left by the last run, if any
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: control.socket(name)})
	if err != nil {
		return nil, fmt.Errorf("listen for the lab, as %s asks: %w", Env, err)
	}
	listener.SetUnlinkOnClose(false) // the name may be the next run's by then
	s := &server{listener: listener, injector: &Injector{file: control.rules(name), noteFile: control.note(name)}, guard: guard}
	go func() {
		for {
			switch conn, err := listener.Accept(); {
			case errors.Is(err, net.ErrClosed):
				return
			case err != nil:
				time.Sleep(10 * time.Millisecond) // out of files for the moment
			default:
				go s.serve(conn)
			}
		}
	}()
	return s, nil
}

func (s *server) close() { s.listener.Close() }

// awaitStart reads the rules, and returns once they let the run start.
func (i *Injector) awaitStart(ctx context.Context) error {
	for {
		switch _, err := i.reload(); {
		case err != nil:
			return err
		case i.under(FailStart):
			return fmt.Errorf("the lab keeps %s down", strings.TrimSuffix(filepath.Base(i.file), ".rules"))
		case !i.under(DeferStart):
			// Until now the note was the last run's, whose writes a power cut may have been undoing.
			if i.unsynced.note, err = openNote(i.noteFile); err != nil {
				return fmt.Errorf("keep a note for the lab, as %s asks: %w", Env, err)
			}
			return nil
		case !sched.Rest(ctx, poll):
			return ctx.Err()
		}
	}
}

func (s *server) serve(conn net.Conn) {
	defer conn.Close()
	var order Order
	_ = conn.SetDeadline(time.Now().Add(orderTimeout)) // a failure shows in the read
	if json.NewDecoder(io.LimitReader(conn, maxOrderBytes)).Decode(&order) != nil {
		return
	}
	reply, err := s.obey(order)
	if err != nil {
		reply.Error = err.Error()
	}
	_ = json.NewEncoder(conn).Encode(reply) // a posted order has no reader
}

func (s *server) obey(order Order) (reply Reply, err error) {
	switch order.Verb {
	case Reload, Report:
		reply.Outcome, err = s.injector.obey(order)
		return reply, err
	case Count:
		return Reply{Goroutines: runtime.NumGoroutine()}, nil
	case Freeze, Thaw, Hang, Crash:
		if s.guard != nil {
			return reply, s.guard.give(order.Verb)
		}
	}
	return reply, fmt.Errorf("this process does not take the order %q", order.Verb)
}

func (i *Injector) obey(order Order) (outcome Outcome, err error) {
	rules := i.current()
	if order.Verb == Reload {
		rules, err = i.reload()
	}
	for _, rule := range rules {
		if rule.ID != order.Rule {
			continue
		}
		if rule.ended.Load() {
			rule.undelivered.Wait()
		}
		rule.mu.Lock()
		outcome.Caught += rule.outcome.Caught
		outcome.Deliveries = append(outcome.Deliveries, rule.outcome.Deliveries...)
		rule.mu.Unlock()
	}
	return outcome, err
}
