package config

import (
	"fmt"
	"maps"
	"net"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"cellmend/internal/engine/kind"
)

const maxName = 63

// CheckName refuses a name that is unsafe in a path, a key or a certificate.
func CheckName(name string) error {
	const inner = "abcdefghijklmnopqrstuvwxyz0123456789-"
	if name == "" {
		return fmt.Errorf("a name is missing")
	}
	if len(name) > maxName || strings.Trim(name, inner) != "" || strings.Trim(name, "-") != name {
		return fmt.Errorf("%.80q is not a name: use up to %d letters, digits and inner hyphens", name, maxName)
	}
	return nil
}

// Validate checks a configuration that was built in memory.
func (c *Config) Validate() error { return c.check(nil) }

// checker keeps the first error.
type checker struct {
	source *Source
	err    error
	names  map[string]string
	ports  map[string][]claim // by machine
}

type claim struct {
	PortRange
	by string
}

func (c *Config) check(source *Source) error {
	k := &checker{source: source, ports: map[string][]claim{}, names: map[string]string{
		"fleet": "the scope of the whole fleet", "global": "the global store", "ca": "the authority's files",
		"operator": "a certificate", "viewer": "a certificate", "client": "a certificate",
	}}
	if err := CheckName(c.Fleet); err != nil {
		k.fail("fleet", "fleet: %v", err)
	}
	if len(c.Cells) == 0 {
		k.fail("cells", "a fleet needs at least one cell")
	}
	k.store("global-store", c.Global)
	k.copyLimits(c)
	for i, member := range c.Global.Members {
		if _, err := c.Cell(member.Cell); member.Cell != "" && err != nil {
			k.fail(fmt.Sprintf("global-store.members[%d].cell", i), "%v", err)
		}
	}
	for i, cell := range c.Cells {
		k.cell(fmt.Sprintf("cells[%d]", i), cell)
		k.joinsFrom(fmt.Sprintf("cells[%d]", i), cell)
	}
	k.regions(c.Cells)
	for _, name := range slices.Sorted(maps.Keys(c.Engines)) {
		k.engine(name, c.Engines[name])
	}
	for i, hook := range c.Webhooks {
		path := fmt.Sprintf("webhooks[%d]", i)
		k.url(path+".url", hook.URL)
		if hook.SecretFile == "" {
			k.fail(path, "a webhook needs a secret-file to sign with")
		}
	}
	for i, gateway := range c.Gateways {
		path := fmt.Sprintf("gateways[%d]", i)
		k.name(path, gateway.Name, "a gateway")
		k.addr(path, "addr", gateway.Addr, gateway.Name)
		if _, err := c.Cell(gateway.Cell); gateway.Cell != "" && err != nil {
			k.fail(path+".cell", "%v", err)
		}
		for j, alias := range gateway.Aliases {
			if domain, wild := strings.CutPrefix(alias, wildcard); !isMachine(domain) || wild && net.ParseIP(domain) != nil {
				k.fail(fmt.Sprintf("%s.aliases[%d]", path, j), "%.80q is neither a DNS name nor an IP address", alias)
			}
		}
	}
	for i, name := range c.Operators {
		k.name(fmt.Sprintf("operators[%d]", i), string(name), "an operator")
	}
	return k.err
}

func (k *checker) fail(path, format string, args ...any) {
	if k.err == nil {
		k.err = k.source.Errorf(path, format, args...)
	}
}

func (k *checker) cell(path string, cell Cell) {
	k.name(path, cell.Name, "a cell")
	k.store(path+".store", cell.Store)
	if len(cell.Agents) == 0 {
		k.fail(path+".agents", "cell %s needs at least one agent", cell.Name)
	}
	for i, agent := range cell.Agents {
		path := fmt.Sprintf("%s.agents[%d]", path, i)
		k.name(path, agent.Name, "an agent")
		k.addr(path, "addr", agent.Addr, agent.Name)
		k.addr(path, "http", agent.HTTP, agent.Name)
	}
	for i, host := range cell.Hosts {
		path := fmt.Sprintf("%s.hosts[%d]", path, i)
		k.name(path, host.Name, "a host")
		machine := k.addr(path, "addr", host.Addr, host.Name)
		if host.Ports.First == 0 || host.Ports.Last <= host.Ports.First {
			k.fail(path+".ports", "host %s needs at least two ports, such as {first: 7500, last: 7999}", host.Name)
		}
		k.claim(path+".ports", machine, claim{host.Ports, "the replicas of " + host.Name})
	}
}

func (k *checker) store(path string, store Store) {
	if (len(store.Members) == 0) == (store.External == nil) {
		k.fail(path, "a store needs either members or external")
	}
	for i, member := range store.Members {
		path := fmt.Sprintf("%s.members[%d]", path, i)
		k.name(path, member.Name, "a store member")
		k.addr(path, "addr", member.Addr, member.Name)
		k.addr(path, "peer", member.Peer, member.Name)
	}
	if e := store.External; e != nil {
		if len(e.Endpoints) == 0 {
			k.fail(path+".external", "an external store needs endpoints")
		}
		for i, endpoint := range e.Endpoints {
			k.url(fmt.Sprintf("%s.external.endpoints[%d]", path, i), endpoint)
		}
		if (e.CertFile == "") != (e.KeyFile == "") {
			k.fail(path+".external", "cert-file and key-file go together")
		}
	}
}

func (k *checker) name(path, name, kind string) {
	if err := CheckName(name); err != nil {
		k.fail(path+".name", "%v", err)
	}
	if other, taken := k.names[name]; taken {
		k.fail(path+".name", "the name %q is already that of %s", name, other)
	}
	k.names[name] = kind
}

// addr claims an address, and returns its machine.
func (k *checker) addr(path, key, addr, owner string) string {
	path += "." + key
	machine, portText, err := net.SplitHostPort(addr)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	if err != nil || portErr != nil || port == 0 || !isMachine(machine) {
		k.fail(path, "%s of %s is %q, and must be an address such as 10.0.0.1:7400", key, owner, addr)
	}
	if ip := net.ParseIP(machine); ip.IsUnspecified() && key != "http" {
		k.fail(path, "%s of %s is %q, and must be an address that other machines can dial", key, owner, addr)
	}
	if ip := net.ParseIP(machine); !ip.IsUnspecified() {
		k.claim(path, machine, claim{PortRange{uint16(port), uint16(port)}, owner})
	}
	return machine
}

func isMachine(name string) bool {
	return net.ParseIP(name) != nil || !slices.ContainsFunc(strings.Split(strings.ToLower(name), "."), func(label string) bool {
		return CheckName(label) != nil
	})
}

func (k *checker) claim(path, machine string, c claim) {
	machine = strings.ToLower(machine)
	for _, other := range k.ports[machine] {
		if c.First <= other.Last && other.First <= c.Last {
			k.fail(path, "port %d of %s is given to both %s and %s", max(c.First, other.First), machine, other.by, c.by)
		}
	}
	k.ports[machine] = append(k.ports[machine], c)
}

// url leaves the value out of its message, since a URL can hold a secret.
func (k *checker) url(path, text string) {
	if u, err := url.Parse(text); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		k.fail(path, "expected a URL that begins with https:// or http://")
	}
}

func (k *checker) engine(name string, e Engine) {
	path := "engines." + name
	if err := CheckName(name); err != nil {
		k.fail(path, "%v", err)
	}
	if len(e.Command) == 0 || e.Command[0] == "" {
		k.fail(path, "engine %s has no command", name)
	}
	switch stated, running := kind.Named(string(e.Kind)), kind.Running(e.Command); {
	case e.Kind == "":
	case !stated.Known():
		var names []string
		for _, known := range kind.All() {
			names = append(names, known.Name)
		}
		k.fail(path+".kind", "the kind is one of %s, not %q: leave it out for any other engine", strings.Join(names, ", "), e.Kind)
	case running.Known() && running != stated:
		k.fail(path+".kind", "engine %s runs %s, so its kind is %s", name, running.Program, running.Name)
	}
}
