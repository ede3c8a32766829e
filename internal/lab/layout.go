package lab

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/google/renameio/v2"

	"cellmend/internal/config"
	"cellmend/internal/plan"
)

// Ports stay below the range that the kernel gives to outgoing connections, and
// low enough for machines behind a narrow firewall.
const (
	firstPort = 7000
	lastPort  = 16383
)

// The files that Prepare writes.
const (
	configFile = "cellmend.yaml"
	layoutFile = "layout.json"
)

const layoutVersion = 1

// layout is a topology with every part given a machine and an address.
type layout struct {
	Version int
	// ID is new each time that a lab is prepared.
	ID       string
	Topology Topology
	// Machines is empty on one machine, where each part has a loopback address of its own.
	Machines []string
	Fleet    plan.File
	Parts    []placement
}

// placement is where a part other than a replica runs.
type placement struct {
	Name    string
	Kind    Kind
	Cell    string
	Machine int
	Address string
	// Ports are all that it listens on, a host's replicas' too.
	Ports config.PortRange
	// New is as in Process, and key is that host's until the layout is saved.
	New bool `json:",omitempty"`
	key *ecdsa.PrivateKey
}

func (p placement) addr(offset uint16) string {
	return net.JoinHostPort(p.Address, strconv.Itoa(int(p.Ports.First+offset)))
}

// newLayout places a topology on machines or, with none, in 127.subnet.0.0/16.
func newLayout(t Topology, machines []string, subnet int) (*layout, error) {
	if err := t.check(); err != nil {
		return nil, err
	}
	if len(slices.Compact(slices.Sorted(slices.Values(machines)))) != len(machines) || slices.Contains(machines, "") {
		return nil, errors.New("each machine needs an address of its own")
	}
	t.Engine = cmp.Or(t.Engine, Simdb)
	if len(t.Global) == 0 {
		for i := range 3 {
			t.Global = append(t.Global, t.Cells[i%len(t.Cells)].Name)
		}
	}
	l := &layout{Version: layoutVersion, ID: rand.Text(), Topology: t, Machines: machines}
	for _, group := range t.Groups {
		group.Engine = config.Word(t.Engine)
		l.Fleet.Groups = append(l.Fleet.Groups, group)
	}
	for i := range t.Cells {
		l.placeCell(i, subnet)
	}
	if err := l.sharePorts(); err != nil {
		return nil, err
	}
	cfg := l.config()
	if err := cfg.Validate(); err != nil {
		return nil, err
	}
	return l, plan.Check(l.Fleet, cfg)
}

// machinesOf returns a cell's block of the machines, which follows its share of
// the hosts if every cell gives that. With too few, cells share machines.
func (l *layout) machinesOf(index int) (first, count int) {
	cells, n := l.Topology.Cells, len(l.Machines)
	if n <= len(cells) {
		return index % max(n, 1), 1
	}
	even := slices.ContainsFunc(cells, func(c Cell) bool { return c.Hosts == 0 })
	upTo := func(end int) int {
		if even {
			return end
		}
		hosts := 0
		for _, c := range cells[:end] {
			hosts += c.Hosts + c.SpareHosts
		}
		return hosts
	}
	start := func(i int) int { return i + (n-len(cells))*upTo(i)/upTo(len(cells)) }
	return start(index), start(index+1) - start(index)
}

func (l *layout) placeCell(index, subnet int) {
	t := l.Topology
	cell := t.Cells[index]
	first, machines := l.machinesOf(index)
	hosts := cmp.Or(cell.Hosts, t.defaultHosts(cell.Name))
	if cell.Hosts == 0 && machines-cell.SpareHosts > 1 {
		hosts = max(machines-cell.SpareHosts, Topology{Cells: t.Cells, Groups: t.Groups, Packed: true}.defaultHosts(cell.Name))
	}
	// Hosts fill the cell's machines from the first. The other parts take those
	// that are left over, or else share with hosts from the last.
	free := machines - hosts - cell.SpareHosts
	if free <= 0 {
		free = machines
	}
	var placed, others int
	add := func(name string, kind Kind) *placement {
		p := placement{Name: name, Kind: kind, Cell: cell.Name, Machine: first + placed%machines}
		if kind != Host {
			p.Machine = first + machines - 1 - others%free
			others++
		}
		p.Address = fmt.Sprintf("127.%d.%d.%d", subnet, 1+index*8+placed/250, 1+placed%250)
		if len(l.Machines) > 0 {
			p.Address = l.Machines[p.Machine]
		}
		placed++
		l.Parts = append(l.Parts, p)
		return &l.Parts[len(l.Parts)-1]
	}
	for n := 1; n <= hosts+cell.SpareHosts; n++ {
		name := fmt.Sprintf("%s-host%d", cell.Name, n)
		add(name, Host)
		if n > hosts {
			l.Fleet.SpareHosts = append(l.Fleet.SpareHosts, config.Word(name))
		}
	}
	for n := range cell.NewHosts {
		name, key := newMachine(cell.Name, n+1)
		p := add(name, Host)
		p.New, p.key = true, key
	}
	for n, home := range t.Global {
		if home == cell.Name {
			add(fmt.Sprintf("global-%d", n+1), GlobalStore)
		}
	}
	for n := range cmp.Or(cell.StoreMembers, 3) {
		add(fmt.Sprintf("%s-store%d", cell.Name, n+1), CellStore)
	}
	for n := range cmp.Or(cell.Agents, 2) {
		add(fmt.Sprintf("%s-agent%d", cell.Name, n+1), Agent)
	}
	if t.Engine == Simdb {
		add(cell.Name+"-gateway", Gateway)
	}
	for n := range cell.Gateways {
		// A drill's clients run beside the hosts, so the gateways do too.
		p := add(fmt.Sprintf("%s-gateway%d", cell.Name, n+1), Gateway)
		if p.Machine = first + n%min(hosts, machines); len(l.Machines) > 0 {
			p.Address = l.Machines[p.Machine]
		}
	}
	if len(l.Machines) == 0 {
		add(cell.Name+"-client", Client)
	}
}

// sharePorts gives two ports to each part at an address, and splits the rest among its hosts.
func (l *layout) sharePorts() error {
	next, hosts := map[string]int{}, map[string]int{}
	for _, p := range l.Parts {
		next[p.Address] = firstPort
		if p.Kind == Host {
			hosts[p.Address]++
		}
	}
	for _, wantHosts := range []bool{false, true} {
		for i := range l.Parts {
			p := &l.Parts[i]
			if (p.Kind == Host) != wantHosts {
				continue
			}
			count := 2
			if wantHosts {
				count = max((lastPort+1-next[p.Address])/hosts[p.Address], 3)
				hosts[p.Address]--
			}
			if next[p.Address]+count-1 > lastPort {
				return fmt.Errorf("%s has too few ports for its share of the fleet: add machines", p.Address)
			}
			p.Ports = config.PortRange{First: uint16(next[p.Address]), Last: uint16(next[p.Address] + count - 1)}
			next[p.Address] += count
		}
	}
	return nil
}

func (l *layout) config() *config.Config {
	command := []string{"simdb", "replica"}
	if l.Topology.Packed {
		command = append(command, "--small")
	}
	switch l.Topology.Engine {
	case MySQL:
		command = mysqlCommand()
	case Postgres:
		// A killed server would leave its shared memory behind, outside the lab's directories.
		command = []string{"cellmend-postgres", "replica", "--set", "dynamic_shared_memory_type=mmap"}
	}
	cfg := &config.Config{
		Fleet: "lab", Certs: "certs", PasswordFile: "password", ViewerTokenFile: "viewer-token",
		Engines: map[string]config.Engine{l.Topology.Engine: {Command: command}},
	}
	for _, p := range l.Parts {
		if p.New {
			allowJoin(&cfg.Cells[len(cfg.Cells)-1], p.Address)
			continue
		}
		if len(cfg.Cells) == 0 || p.Kind == Host && p.Name == p.Cell+"-host1" {
			cfg.Cells = append(cfg.Cells, config.Cell{Name: p.Cell, Region: l.Topology.RegionOf(p.Cell)})
		}
		cell := &cfg.Cells[len(cfg.Cells)-1]
		switch p.Kind {
		case GlobalStore:
			cfg.Global.Members = append(cfg.Global.Members, config.StoreMember{Name: p.Name, Cell: p.Cell, Addr: p.addr(0), Peer: p.addr(1)})
		case CellStore:
			cell.Store.Members = append(cell.Store.Members, config.StoreMember{Name: p.Name, Addr: p.addr(0), Peer: p.addr(1)})
		case Agent:
			cell.Agents = append(cell.Agents, config.Agent{Name: p.Name, HTTP: p.addr(0), Addr: p.addr(1)})
		case Gateway:
			if l.Topology.Engine == Postgres {
				cfg.Gateways = append(cfg.Gateways, config.Gateway{Name: p.Name, Cell: p.Cell, Addr: p.addr(0)})
			}
		case Host:
			cell.Hosts = append(cell.Hosts, config.Host{Name: p.Name, Addr: p.addr(0), Ports: config.PortRange{First: p.Ports.First + l.hostsOwnPorts(), Last: p.Ports.Last}})
		}
	}
	return cfg
}

// Prepare writes into dir the configuration, certificates and secrets of a lab
// on several machines, given by name or IPv4 address. Each machine then needs
// a copy, to pass to Up.
func Prepare(dir string, t Topology, machines []string) error {
	if len(machines) == 0 {
		return errors.New("name at least one machine")
	}
	l, err := newLayout(t, machines, 0)
	if err != nil {
		return err
	}
	if err := clearStopped(dir); err != nil {
		return err
	}
	return l.save(dir)
}

func (l *layout) save(dir string) error {
	if err := errors.Join(writeJSON(filepath.Join(dir, layoutFile), l), l.saveKeys(dir)); err != nil {
		return err
	}
	return plan.Init(l.config(), filepath.Join(dir, configFile))
}

// PreparedMachines counts the machines that a directory was prepared for. It is 1 if there is no such directory.
func PreparedMachines(dir string) int {
	l := new(layout)
	_ = readJSON(filepath.Join(dir, layoutFile), l) // Up reports what is wrong with it
	return max(len(l.Machines), 1)
}

func loadLayout(dir string) (*layout, *config.Config, error) {
	l := new(layout)
	if err := readJSON(filepath.Join(dir, layoutFile), l); err != nil {
		return nil, nil, err
	}
	if l.Version != layoutVersion {
		return nil, nil, fmt.Errorf("%s has a lab of version %d, and this program reads version %d: prepare it again", dir, l.Version, layoutVersion)
	}
	cfg, err := config.Load(filepath.Join(dir, configFile))
	return l, cfg, err
}

func writeJSON(path string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, data, 0o644)
}

func readJSON(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, value); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// hostsOwnPorts counts those that a host does not hand out: its own, and the one that its replicas share if they are packed.
func (l *layout) hostsOwnPorts() uint16 {
	if l.Topology.Packed {
		return 2
	}
	return 1
}
