package hba

import (
	"fmt"
	"net/netip"
	"slices"

	"cellmend/internal/hbaline"
)

// Unhonoured returns an error that names the first rule which the port can't apply, if there is one.
// That goes for a rule that rejects too, since it then rejects more clients than it names.
func (rules Rules) Unhonoured() error {
	for _, r := range rules {
		if why := r.Unsupported(); why != "" {
			return fmt.Errorf("pg_hba.conf line %d refuses every client that it might match, since cellmend does not support %s", r.Line, why)
		}
	}
	return nil
}

// AdmitsNobody reports whether every ordinary client is sure to be refused: each rule that would
// admit some comes after one that refuses them all. It may miss rules that only do that together.
func (rules Rules) AdmitsNobody() bool {
	var refusing []Rule
	for _, r := range rules {
		for _, part := range r.parts() {
			switch {
			case r.Method == "reject" || r.Unsupported() != "":
				refusing = append(refusing, part)
			case !slices.ContainsFunc(refusing, part.isWithin):
				return false
			}
		}
	}
	return true
}

// parts divides what a rule says of ordinary clients into rules of one kind of connection, one database, one user and one family of addresses.
func (r Rule) parts() (parts []Rule) {
	types, networks := []string{r.Type}, [][2]string{{r.Address, r.Netmask}}
	if r.Type == "host" {
		types = []string{"hostssl", "hostnossl"}
	}
	if r.Netmask == "" && r.Address != "samehost" && r.Address != "samenet" { // a host name might match any address
		networks = [][2]string{{"0.0.0.0", "0.0.0.0"}, {"::", "::"}}
	}
	for _, kind := range types {
		for _, network := range networks {
			for _, database := range slices.DeleteFunc(slices.Clone(r.Databases), func(name string) bool { return name == "replication" }) {
				for _, user := range r.Users {
					parts = append(parts, Rule{Type: kind, Address: network[0], Netmask: network[1], Databases: []string{database}, Users: []string{user}})
				}
			}
		}
	}
	return parts
}

// isWithin reports whether another part matches every client that this one does.
func (r Rule) isWithin(other Rule) bool {
	includes := func(wide, narrow []string) bool {
		return wide[0] == "all" || hbaline.IsPattern(wide[0]) || wide[0] == narrow[0]
	}
	return r.Type == other.Type && includes(other.Databases, r.Databases) && includes(other.Users, r.Users) && r.networkIsWithin(other)
}

func (r Rule) networkIsWithin(other Rule) bool {
	if r.Netmask == "" || other.Netmask == "" {
		return r.Address == other.Address
	}
	address, _ := netip.ParseAddr(r.Address) // the server has printed all three
	mask, _ := netip.ParseAddr(r.Netmask)
	wider, _ := netip.ParseAddr(other.Netmask)
	return other.covers(address) && within(mask, wider, wider.AsSlice())
}
