package shard

import (
	"net"

	"cellmend/api"
)

// OnMachineOf returns a member with its ports on the machine of a host's address. It is the member itself if that changes nothing.
func OnMachineOf(m *api.Member, hostAddr string) *api.Member {
	machine, _, err := net.SplitHostPort(hostAddr)
	move := func(addr string) string {
		_, port, bad := net.SplitHostPort(addr)
		if err != nil || bad != nil {
			return addr
		}
		return net.JoinHostPort(machine, port)
	}
	return at(m, move(m.GetAddr()), move(m.GetDbAddr()))
}

// Located returns a member at the addresses that its status gives. It is the member itself if that changes nothing, or the status is nil.
func Located(m *api.Member, status *api.Status) *api.Member {
	if status.GetMember() == nil {
		return m
	}
	return at(m, status.GetMember().GetAddr(), status.GetMember().GetDbAddr())
}

func at(m *api.Member, addr, dbAddr string) *api.Member {
	if m.GetAddr() == addr && m.GetDbAddr() == dbAddr {
		return m
	}
	moved := m.CloneVT()
	moved.Addr, moved.DbAddr = addr, dbAddr
	return moved
}
