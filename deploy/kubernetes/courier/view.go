package courier

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"net/http"
	"os/exec"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"cellmend/api"
	"cellmend/deploy/kubernetes/parcel"
	"cellmend/internal/config"
	"cellmend/internal/console/operator"
	"cellmend/internal/console/upkeep"
	"cellmend/internal/pki"
	"cellmend/internal/roster"
)

// view is the fleet and its nodes at one moment. It is not changed once it has been made.
type view struct {
	config *config.Config
	// places are the enrolled nodes whose objects exist, by name.
	places []*place
	// placement and overview are nil if no agent has answered.
	placement *api.Placement
	overview  *api.Overview
	// departed are the hosts whose node is forgotten, or has become another host.
	departed []string
}

// reports are those of a node's supervisors. Each is nil if its supervisor has not answered.
type reports struct{ control, hosting *parcel.Report }

// place is an enrolled node.
type place struct {
	*node
	reports
	// hostName is empty if no host has joined at the node's address, and host is nil if agents don't list that one.
	hostName string
	host     *api.PlacedHost
	// seated says that the node has a store's member or an agent.
	seated bool
}

// both tells whether both of a node's supervisors have answered, and pass a test.
func (r reports) both(test func(*parcel.Report) bool) bool {
	return r.control != nil && r.hosting != nil && test(r.control) && test(r.hosting)
}

// running reports whether the node has all its parts.
func (p *place) running() bool {
	return p.both(func(r *parcel.Report) bool { return r.Delivery != "" }) && p.host.GetAlive()
}

// settled reports whether nothing is missing, so that a part may be restarted.
func (v *view) settled() bool {
	counts := v.overview.GetCounts()
	return v.storesWhole() && counts.GetHealthy() == counts.GetTotal() && len(v.placement.GetStaleCells()) == 0 &&
		!slices.ContainsFunc(v.places, func(p *place) bool { return !p.running() })
}

func (v *view) storesWhole() bool {
	return v.overview != nil && !slices.ContainsFunc(v.overview.GetStores(), func(s *api.StoreLine) bool {
		return s.GetReach() != api.Reach_REACH_UP || len(s.GetMembersDown())+len(s.GetMembersUnknown()) > 0
	})
}

// askNodes returns the nodes' reports, by address.
func askNodes(ctx context.Context, nodes map[string]*node) map[string]*reports {
	const atOnce = 32
	var asking errgroup.Group
	asking.SetLimit(atOnce)
	heard := map[string]*reports{}
	for _, n := range nodes {
		if r := new(reports); n.address != "" {
			heard[n.address] = r
			asking.Go(func() error { r.control = askSupervisor(ctx, n.address, parcel.Control); return nil })
			asking.Go(func() error { r.hosting = askSupervisor(ctx, n.address, parcel.Host); return nil })
		}
	}
	_ = asking.Wait() // none fails
	return heard
}

// look asks the agents. It sets s.orders, which serve until done is called.
func (s *shift) look(ctx context.Context, heard map[string]*reports) (v *view, done func(), err error) {
	v = new(view)
	nodes := s.cluster.list()
	for _, name := range slices.Sorted(maps.Keys(s.vault.Nodes)) {
		if n := nodes[name]; n != nil && n.address == s.vault.Nodes[name].Address {
			p := &place{node: n}
			if r := heard[n.address]; r != nil {
				p.reports = *r
			}
			v.places = append(v.places, p)
		}
	}
	for _, p := range v.places {
		var silent error
		if p.control == nil || p.hosting == nil {
			silent = fmt.Errorf("check its pod, and that the courier may reach the ports %s and %s of %s", parcel.Control.Port(), parcel.Host.Port(), p.address)
		}
		s.said.Log("no report from "+p.name, silent)
	}
	known, err := roster.Load(ctx, s.configPath(), pki.Operator)
	if err != nil {
		return nil, nil, err
	}
	client, err := operator.DialAs(known.Config, pki.Operator)
	if err != nil {
		return nil, nil, err
	}
	v.config, s.orders = known.Config, agents{client}
	placement, err := client.Placement(ctx)
	if err == nil {
		if v.overview, err = client.Overview(ctx, false); err == nil {
			v.placement = placement
		} else {
			v.overview = nil
		}
	}
	s.said.Log("no agent gives a report", err)
	v.match(s.vault.Nodes)
	return v, client.Close, nil
}

// match pairs hosts with nodes by their addresses. A node's report, which anyone could forge, only chooses among the hosts at its address.
func (v *view) match(enrolled map[string]*enrolment) {
	hosts := map[string][]string{}
	for _, h := range v.config.Hosts() {
		machine, _, _ := net.SplitHostPort(h.GetAddr()) // the configuration has been checked
		hosts[machine] = append(hosts[machine], h.GetName())
	}
	seats := seatsOf(v.config)
	for _, p := range v.places {
		p.seated = slices.ContainsFunc(seats, func(s seat) bool { return s.machine() == p.address })
		for _, name := range hosts[p.address] {
			if host := upkeep.FindHost(v.placement, name); p.hostName == "" || host.GetAlive() {
				p.hostName, p.host = name, host
			}
		}
		if p.host.GetAlive() && p.hosting != nil && p.hosting.Host == p.hostName {
			v.departed = append(v.departed, slices.DeleteFunc(hosts[p.address], func(name string) bool { return name == p.hostName })...)
		}
	}
	for _, e := range enrolled {
		delete(hosts, e.Address)
	}
	for _, names := range hosts {
		v.departed = append(v.departed, names...)
	}
	slices.Sort(v.departed)
}

func askSupervisor(ctx context.Context, address string, role parcel.Role) *parcel.Report {
	const maxBytes = 4 << 10
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+net.JoinHostPort(address, role.Port()), nil)
	if err != nil {
		return nil
	}
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil
	}
	defer answer.Body.Close()
	report := new(parcel.Report)
	if json.NewDecoder(http.MaxBytesReader(nil, answer.Body, maxBytes)).Decode(report) != nil {
		return nil
	}
	return report
}

// cellmend runs one of the operator's commands, and returns its output.
func (c *Courier) cellmend(ctx context.Context, args ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, "cellmend", args...)
	var said bytes.Buffer
	command.Env, command.Stderr = append(command.Environ(), "CELLMEND_CONFIG="+c.configPath()), &said
	out, err := command.Output()
	if err != nil {
		// Its error comes after any lines of progress.
		if _, last, found := bytes.Cut(said.Bytes(), []byte("cellmend: ")); found {
			return nil, fmt.Errorf("cellmend %s: %s", args[0], bytes.TrimSpace(last))
		}
		return nil, fmt.Errorf("cellmend %s: %w", args[0], err)
	}
	return bytes.TrimSpace(out), nil
}
