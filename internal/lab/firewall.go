package lab

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"cellmend/internal/config"
)

// end is one end of some TCP connections. Zero ports are any, and so is the zero end.
type end struct {
	addresses []string
	ports     config.PortRange
}

// flow is the packets from one end to another.
type flow struct{ from, to end }

// firewall drops packets in the kernel, with one table for each fault. It drops
// them as they arrive, since a sender is told of a drop on the way out.
type firewall struct {
	// prefix begins the names of this lab's tables.
	prefix string
}

func (f firewall) table(id uint64) *nftables.Table {
	return &nftables.Table{Family: nftables.TableFamilyIPv4, Name: fmt.Sprintf("%s-%d", f.prefix, id)}
}

// check fails if the kernel would refuse a partition.
func (f firewall) check() error {
	if _, err := new(nftables.Conn).ListTables(); err != nil {
		return fmt.Errorf("%w: its packet filter can't be used: %w", ErrNoNamespace, err)
	}
	return nil
}

// Where an address and a port lie in their headers.
const (
	sourceAddress, destinationAddress = 12, 16
	sourcePort, destinationPort       = 0, 2
)

// maxRulesAtOnce keeps a transaction, and the answers to it, within a netlink socket's buffers.
const maxRulesAtOnce = 32

// maxPacket is above the size of any packet, even on a loopback.
const maxPacket = 1 << 16

// packets says which of a flow's packets to drop. A zero field spares none.
type packets struct {
	percent, largerThan int
	// opening is those that open a connection.
	opening bool
	// beyond is those that exceed so many bytes a second.
	beyond uint64
}

func (p packets) tests() (tests []expr.Any) {
	if p.opening {
		const flagsAt, syn, ack = 13, 0x02, 0x10
		tests = append(tests, &expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Offset: flagsAt, Len: 1},
			&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: 1, Mask: []byte{syn | ack}, Xor: []byte{0}},
			&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: []byte{syn}})
	}
	if p.largerThan > 0 {
		const lengthAt = 2
		tests = append(tests, &expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: lengthAt, Len: 2},
			&expr.Cmp{Op: expr.CmpOpGt, Register: 1, Data: binary.BigEndian.AppendUint16(nil, uint16(p.largerThan))})
	}
	if p.percent > 0 && p.percent < 100 {
		tests = append(tests, &expr.Meta{Key: expr.MetaKeyPRANDOM, Register: 1},
			&expr.Cmp{Op: expr.CmpOpLt, Register: 1, Data: binary.BigEndian.AppendUint32(nil, uint32(math.MaxUint32/100*p.percent))})
	}
	if p.beyond > 0 {
		// With no burst, a packet larger than a second's worth could never pass.
		tests = append(tests, &expr.Limit{Type: expr.LimitTypePktBytes, Rate: p.beyond, Unit: expr.LimitTimeSecond, Burst: maxPacket, Over: true})
	}
	return tests
}

// prepare builds a fault's table, and returns the quick step that puts it in force.
// The flows of one group share a limit on their rate.
func (f firewall) prepare(id uint64, groups [][]flow, which packets) (commit func() error, err error) {
	conn, table := new(nftables.Conn), f.table(id)
	conn.AddTable(table)
	drops := conn.AddChain(&nftables.Chain{Name: "drops", Table: table})
	sets := map[string]*nftables.Set{}
	for i, flows := range groups {
		group := conn.AddChain(&nftables.Chain{Name: fmt.Sprint("group", i), Table: table})
		conn.AddRule(&nftables.Rule{Table: table, Chain: group, Exprs: append(which.tests(), &expr.Verdict{Kind: expr.VerdictDrop})})
		for batch := range slices.Chunk(flows, maxRulesAtOnce) {
			for _, flow := range batch {
				from, err := match(conn, table, sets, flow.from, sourceAddress, sourcePort)
				if err != nil {
					return nil, err
				}
				to, err := match(conn, table, sets, flow.to, destinationAddress, destinationPort)
				if err != nil {
					return nil, err
				}
				conn.AddRule(&nftables.Rule{Table: table, Chain: drops, Exprs: append(slices.Concat(from, to), &expr.Verdict{Kind: expr.VerdictGoto, Chain: group.Name})})
			}
			if err := conn.Flush(); err != nil {
				return nil, fmt.Errorf("write to the packet filter: %w", err)
			}
		}
	}
	input := conn.AddChain(&nftables.Chain{
		Name: "input", Table: table, Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookInput, Priority: nftables.ChainPriorityFilter,
	})
	conn.AddRule(&nftables.Rule{Table: table, Chain: input, Exprs: []expr.Any{
		&expr.Meta{Key: expr.MetaKeyL4PROTO, Register: 1},
		&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: []byte{unix.IPPROTO_TCP}},
		&expr.Verdict{Kind: expr.VerdictJump, Chain: drops.Name},
	}})
	return conn.Flush, nil
}

// match returns the test for one end of a packet. Ends with the same addresses share a set.
func match(conn *nftables.Conn, table *nftables.Table, sets map[string]*nftables.Set, e end, addressAt, portAt uint32) ([]expr.Any, error) {
	if len(e.addresses) == 0 {
		return nil, nil
	}
	key := strings.Join(e.addresses, " ")
	if sets[key] == nil {
		elements, err := resolve(e.addresses)
		if err != nil {
			return nil, err
		}
		// With no ID the library takes one from a counter that is not safe for concurrent faults.
		sets[key] = &nftables.Set{Table: table, ID: uint32(len(sets) + 1), Name: fmt.Sprint("addresses", len(sets)), KeyType: nftables.TypeIPAddr}
		if err := conn.AddSet(sets[key], elements); err != nil {
			return nil, err
		}
	}
	var tests []expr.Any
	if e.ports != (config.PortRange{}) {
		tests = append(tests,
			&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Offset: portAt, Len: 2},
			&expr.Cmp{Op: expr.CmpOpGte, Register: 1, Data: binary.BigEndian.AppendUint16(nil, e.ports.First)},
			&expr.Cmp{Op: expr.CmpOpLte, Register: 1, Data: binary.BigEndian.AppendUint16(nil, e.ports.Last)})
	}
	return append(tests,
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: addressAt, Len: 4},
		&expr.Lookup{SourceRegister: 1, SetName: sets[key].Name, SetID: sets[key].ID}), nil
}

func resolve(addresses []string) ([]nftables.SetElement, error) {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	var ips []netip.Addr
	for _, address := range distinct(addresses) {
		found, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", address)
		if err != nil {
			return nil, err
		}
		ips = append(ips, found...)
	}
	var elements []nftables.SetElement
	for _, ip := range distinct(ips) {
		elements = append(elements, nftables.SetElement{Key: ip.Unmap().AsSlice()})
	}
	return elements, nil
}

func (f firewall) remove(id uint64) error {
	conn := new(nftables.Conn)
	conn.DelTable(f.table(id))
	return conn.Flush()
}

// clear removes every table of this lab's.
func (f firewall) clear() error {
	conn := new(nftables.Conn)
	tables, err := conn.ListTables()
	if err != nil {
		return nil //nolint:nilerr // a lab can have put nothing in a packet filter that it can't read
	}
	for _, table := range tables {
		if strings.HasPrefix(table.Name, f.prefix+"-") {
			conn.DelTable(table)
		}
	}
	return conn.Flush()
}
