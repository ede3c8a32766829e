package hba

import (
	"net"
	"net/netip"
	"slices"
)

func (r Rule) covers(ip netip.Addr) bool {
	switch {
	case r.Netmask != "":
		address, _ := netip.ParseAddr(r.Address) // the server has printed both
		mask, _ := netip.ParseAddr(r.Netmask)
		return within(ip, address, mask.AsSlice())
	case r.Ambiguous:
	case r.Address == "samehost":
		return slices.ContainsFunc(ownNetworks(), func(own network) bool { return own.address == ip.WithZone("") })
	case r.Address == "samenet":
		return slices.ContainsFunc(ownNetworks(), func(own network) bool { return within(ip, own.address, own.mask) })
	}
	return true
}

// within matches as the server does. A mask may have any bits set, and no IPv6 line
// matches an IPv4 client, not even one for ::/0 or for IPv4-mapped addresses.
func within(ip, address netip.Addr, mask []byte) bool {
	a, b := ip.AsSlice(), address.AsSlice()
	if len(a) != len(b) || len(a) != len(mask) {
		return false
	}
	for i := range a {
		if (a[i]^b[i])&mask[i] != 0 {
			return false
		}
	}
	return true
}

// SameHost reports whether a client is on this machine.
func SameHost(ip netip.Addr) bool {
	return ip.IsLoopback() || Rule{Address: "samehost"}.covers(ip.Unmap())
}

type network struct {
	address netip.Addr
	mask    []byte
}

func ownNetworks() (own []network) {
	addrs, _ := net.InterfaceAddrs() // with none, nothing is the same
	for _, addr := range addrs {
		if n, ok := addr.(*net.IPNet); ok {
			address, _ := netip.AddrFromSlice(n.IP)
			own = append(own, network{address.Unmap(), n.Mask})
		}
	}
	return own
}
