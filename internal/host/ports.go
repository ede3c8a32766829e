package host

import (
	"net"
	"strconv"

	"cellmend/api"
	"cellmend/internal/config"
)

// ports hands out a machine's addresses, so that no database port ever serves a
// second shard. config.PortRange says which ports a shard owns.
type ports struct {
	config.PortRange
	machine string
	// bindable reports whether no other program listens at an address. It may yield.
	bindable func(addr string) bool
	taken    map[int]bool
	// served is the shard that each database port was last given to, as far as this disk knows.
	served map[int]string
}

func newPorts(hostAddr string, r config.PortRange, bindable func(string) bool) *ports {
	machine, _, err := net.SplitHostPort(hostAddr)
	if err != nil {
		machine = hostAddr
	}
	return &ports{PortRange: r, machine: machine, bindable: bindable, taken: map[int]bool{}, served: map[int]string{}}
}

// take reserves one of a shard's own pairs of addresses for a new replica, if one is free.
func (p *ports) take(shard string) (addr, dbAddr string, ok bool) {
	for _, pair := range p.OwnedPairs(shard) {
		if first := p.Pair(pair); p.reserve(shard, first+1, first) {
			return p.addr(first + 1), p.addr(first), true
		}
	}
	return "", "", false
}

// borrow reserves any free pair. The shard serves clients on its second port, which no shard
// owns, and only the memory in served keeps that port from another borrower.
func (p *ports) borrow(shard string) (addr, dbAddr string, ok bool) {
	// One that it has borrowed before comes first, so that replacements don't use the range up.
	for _, last := range []string{shard, ""} {
		for i := range p.Pairs() {
			if first := p.Pair(p.Pairs() - (config.ShardNumber(shard)+i)%p.Pairs()); p.served[first+1] == last && p.reserve(shard, first, first+1) {
				return p.addr(first), p.addr(first + 1), true
			}
		}
	}
	return "", "", false
}

func (p *ports) reserve(shard string, apiPort, dbPort int) bool {
	if last := p.served[dbPort]; p.taken[apiPort] || p.taken[dbPort] || last != "" && last != shard {
		return false
	}
	p.taken[apiPort], p.taken[dbPort] = true, true
	free := p.bindable(p.addr(apiPort)) && p.bindable(p.addr(dbPort))
	p.taken[apiPort], p.taken[dbPort] = free, free
	return free
}

func (p *ports) addr(port int) string { return net.JoinHostPort(p.machine, strconv.Itoa(port)) }

// mark takes or frees the pairs that a member's addresses are in.
func (p *ports) mark(member *api.Member, taken bool) {
	for _, addr := range []string{member.GetAddr(), member.GetDbAddr()} {
		if offset := portOf(addr) - int(p.First); offset >= 0 && offset < 2*p.Pairs() {
			first := p.Pair(offset/2 + 1)
			p.taken[first], p.taken[first+1] = taken, taken
		}
	}
}

// remember keeps a replica's database port for its shard.
func (p *ports) remember(replica *api.Registration) {
	p.served[portOf(replica.GetMember().GetDbAddr())] = replica.GetShard()
}

func portOf(addr string) int {
	_, port, _ := net.SplitHostPort(addr)
	number, _ := strconv.Atoi(port) // the host wrote it
	return number
}
