package inject

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"
)

// Verb is what an Order asks for.
type Verb string

// The verbs. Kill, Freeze and Thaw are for packed replicas, which have no
// process of their own to signal.
const (
	Reload Verb = "reload"
	Report Verb = "report"
	// CutPower blocks the disk for good, and undoes what was not synced.
	CutPower Verb = "cut-power"
	Start    Verb = "start"
	Kill     Verb = "kill"
	Freeze   Verb = "freeze"
	Thaw     Verb = "thaw"
	List     Verb = "list"
	Count    Verb = "count"
)

// Order is the lab's request to a process, about one name that it serves.
type Order struct {
	Verb   Verb   `json:"verb"`
	Target string `json:"target"`
	// Rule is the rule whose Outcome is wanted.
	Rule uint64 `json:"rule,omitempty"`
}

// Reply answers an Order.
type Reply struct {
	Error   string  `json:"error,omitempty"`
	Outcome Outcome `json:"outcome"`
	// Running answers List.
	Running []string `json:"running,omitempty"`
	// Goroutines answers Count.
	Goroutines int `json:"goroutines,omitempty"`
}

// Pack is the replicas that share a process.
type Pack interface {
	// Obey carries out Start, Kill, Freeze or Thaw.
	Obey(verb Verb, replica string) error
	Running() []string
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

// Server takes the lab's orders for one process, for as long as that lives.
type Server struct {
	control Control
	pack    Pack

	mu        sync.Mutex
	injectors map[string]*Injector
}

// Listen starts a process's Server, or returns nil outside a lab. Pack may be nil.
func Listen(process string, pack Pack) (*Server, error) {
	control := Control(os.Getenv(Env))
	if control == "" {
		return nil, nil
	}
	_ = os.Remove(control.socket(process)) // left by the last run, if any
	listener, err := net.Listen("unix", control.socket(process))
	if err != nil {
		return nil, fmt.Errorf("listen for the lab, as %s asks: %w", Env, err)
	}
	s := &Server{control: control, pack: pack, injectors: map[string]*Injector{}}
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				time.Sleep(10 * time.Millisecond) // out of files for the moment
				continue
			}
			go s.serve(conn)
		}
	}()
	return s, nil
}

// Injector returns a new injector for a run of the named target, once it may start.
func (s *Server) Injector(target string) (*Injector, error) {
	injector := &Injector{file: s.control.rules(target)}
	s.mu.Lock()
	s.injectors[target] = injector
	s.mu.Unlock()
	for ; ; time.Sleep(poll) {
		if _, err := injector.reload(); err != nil {
			return nil, err
		}
		if injector.under(FailStart) {
			return nil, fmt.Errorf("the lab keeps %s down", target)
		}
		if !injector.under(DeferStart) {
			return injector, nil
		}
	}
}

func (s *Server) serve(conn net.Conn) {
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

func (s *Server) obey(order Order) (reply Reply, err error) {
	switch order.Verb {
	case Reload, Report, CutPower:
		s.mu.Lock()
		injector := s.injectors[order.Target]
		s.mu.Unlock()
		if injector != nil { // else it has never run, and will read its rules when it does
			reply.Outcome, err = injector.obey(order)
		}
		return reply, err
	case Count:
		return Reply{Goroutines: runtime.NumGoroutine()}, nil
	case List:
		if s.pack != nil {
			return Reply{Running: s.pack.Running()}, nil
		}
	case Start, Kill, Freeze, Thaw:
		if s.pack != nil {
			return reply, s.pack.Obey(order.Verb, order.Target)
		}
	}
	return reply, fmt.Errorf("this process does not take the order %q", order.Verb)
}

func (i *Injector) obey(order Order) (outcome Outcome, err error) {
	rules := i.current()
	switch order.Verb {
	case CutPower:
		return outcome, i.unsynced.cutPower()
	case Reload:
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
